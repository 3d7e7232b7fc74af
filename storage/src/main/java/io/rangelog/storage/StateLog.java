package io.rangelog.storage;

import java.util.List;
import java.util.function.Consumer;

/**
 * A named durable list of opaque entries of any size, for Raft state and producer state. Writes
 * become durable in call order, and callbacks run in call order on the log's event loop. The log
 * takes ownership of the arrays passed to it.
 */
public interface StateLog {
  /** A list of entries that need not fit the heap. */
  interface Entries {
    /** Passes the entries in write order. It may block the calling thread to read them. */
    void readEntries(Consumer<byte[]> consumer);
  }

  /** Returns the entries that were on disk at start-up. Later calls return an empty list. */
  List<byte[]> takeRecoveredEntries();

  /** Like {@link #takeRecoveredEntries}. The result is valid until the log is next written. */
  default Entries takeRecoveredEntriesLazily() {
    return takeRecoveredEntries()::forEach;
  }

  /**
   * Returns the intact entries that damage has separated from the log, in write order, with unknown
   * gaps before and between them. They stay on disk until the log is replaced or deleted. Later
   * calls return an empty list.
   */
  default List<byte[]> takeSalvagedEntries() {
    return List.of();
  }

  /** Appends one entry, which after a crash is present whole or not at all. */
  void append(byte[] entry, Runnable onDurable);

  /**
   * Atomically replaces all earlier entries. It does not delay the writes of other logs or streams:
   * until a large replacement is durable, those writes and {@link Storage#sync} may overtake it and
   * the later writes of this log. Only this log's own callbacks report those durable.
   */
  void replace(List<byte[]> entries, Runnable onDurable);

  /**
   * Like {@link #replace}, for entries that are equivalent to the present ones. If the disk has no
   * space for a second copy, it keeps the present entries, and uses none of the reserve.
   */
  default void compact(List<byte[]> entries, Runnable onFinished) {
    replace(entries, onFinished);
  }

  /** Returns the total size of the current entries, for deciding when to call replace. */
  long getSizeBytes();

  /** Deletes the log. Its name may be opened again afterwards. */
  void delete();
}
