package io.rangelog.runtime;

import java.io.IOException;
import java.util.List;

/**
 * Immutable objects that all brokers of a cluster share. A key is a path with {@code /} as its
 * separator. Every method blocks, so state machines call them through an {@link ObjectStoreQueue}.
 * A call that throws may have taken effect, or may take effect later. Thread-safe.
 */
public interface ObjectStore {
  /** Stores the whole object durably. A key is written again only with the same content. */
  void putObject(String key, byte[] content) throws IOException;

  /**
   * Returns the whole object.
   *
   * @throws MissingObjectException if the store works and has no such object
   * @throws UnreadableObjectException if the store answers with another error
   */
  byte[] getObject(String key) throws IOException;

  /**
   * Returns {@code sizeBytes} bytes, at least 1, or fewer if the object ends before them.
   *
   * @throws MissingObjectException if the store works and has no such object
   * @throws UnreadableObjectException if the store answers with another error
   */
  byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException;

  /** Returns the keys that start with {@code prefix}, in any order. */
  List<String> listKeys(String prefix) throws IOException;

  /** Deletes the object if it exists. */
  void deleteObject(String key) throws IOException;
}
