package io.rangelog.simulator.scripted;

import io.rangelog.runtime.ObjectStore;
import java.io.IOException;
import java.util.List;

/** Passes each call to the store that {@code router} selects. */
record RoutedObjectStore(Router router) implements ObjectStore {
  enum Call {
    PUT,
    GET,
    LIST,
    DELETE
  }

  /** Returns the store of a call, or fails that call. */
  interface Router {
    ObjectStore selectStore(Call call, String key) throws IOException;
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    router.selectStore(Call.PUT, key).putObject(key, content);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return router.selectStore(Call.GET, key).getObject(key);
  }

  @Override
  public byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException {
    return router.selectStore(Call.GET, key).getRange(key, offsetBytes, sizeBytes);
  }

  @Override
  public List<String> listKeys(String prefix) throws IOException {
    return router.selectStore(Call.LIST, prefix).listKeys(prefix);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    router.selectStore(Call.DELETE, key).deleteObject(key);
  }
}
