package io.rangelog.broker.archive;

import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.runtime.UnreadableObjectException;
import java.io.IOException;
import java.util.List;

/**
 * Keeps a request from changing, or concluding anything from, another store than the cluster's. A
 * mount can vanish at any time, so the guard runs both before and after such a call.
 */
final class GuardedObjectStore implements ObjectStore {
  enum Operation {
    PUT,
    LIST,
    DELETE,
    /** A read that has failed because its object is missing or unreadable. */
    FAILED_READ
  }

  /** Throws unless the store is proven well enough for an operation. */
  interface Guard {
    void checkStore(ObjectStore store, Operation operation) throws IOException;
  }

  private final ObjectStore store;
  private final Guard guard;
  private boolean hasDeleted;

  private GuardedObjectStore(ObjectStore store, Guard guard) {
    this.store = store;
    this.guard = guard;
  }

  /** Blocks. The many deletions of one request share their two checks. */
  static <T> T runRequest(ObjectStoreQueue.Request<T> request, ObjectStore store, Guard guard)
      throws IOException {
    GuardedObjectStore guarded = new GuardedObjectStore(store, guard);
    T result = request.run(guarded);
    if (guarded.hasDeleted) {
      guard.checkStore(store, Operation.DELETE);
    }
    return result;
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    guard.checkStore(store, Operation.PUT);
    store.putObject(key, content);
    guard.checkStore(store, Operation.PUT);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return readBytes(objects -> objects.getObject(key));
  }

  @Override
  public byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException {
    return readBytes(objects -> objects.getRange(key, offsetBytes, sizeBytes));
  }

  @Override
  public List<String> listKeys(String prefix) throws IOException {
    guard.checkStore(store, Operation.LIST);
    List<String> keys = store.listKeys(prefix);
    guard.checkStore(store, Operation.LIST);
    return keys;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    if (!hasDeleted) {
      guard.checkStore(store, Operation.DELETE);
      hasDeleted = true;
    }
    store.deleteObject(key);
  }

  /** An object is at fault only if its read fails both before and after the guard has passed. */
  private byte[] readBytes(ObjectStoreQueue.Request<byte[]> read) throws IOException {
    try {
      return read.run(store);
    } catch (MissingObjectException | UnreadableObjectException _) {
      guard.checkStore(store, Operation.FAILED_READ);
      return read.run(store);
    }
  }
}
