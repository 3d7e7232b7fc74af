package io.rangelog.consensus.raft;

import java.util.List;

/**
 * A durable list of opaque entries, which takes ownership of the arrays passed to it. Raft has one
 * write in flight at a time. Callbacks run on the member's thread, never inline.
 *
 * <p>The store of a member must never be deleted or reset, even after its removal from the group: a
 * member that has forgotten its log could help a candidate with an old membership win an election.
 * If the store is lost or damaged, the broker must take a new disk ID. If it may have returned to
 * an earlier state, the broker must take a new disk generation ID.
 */
public interface RaftStore {
  /** Returns the entries that were durable at start-up. Called once. */
  List<byte[]> takeRecoveredEntries();

  /**
   * Returns the intact entries that damage has separated from the store, in write order and with
   * unknown gaps. The store keeps them until {@link #replace}. Called once.
   */
  default List<byte[]> takeSalvagedEntries() {
    return List.of();
  }

  /** Appends one entry, which after a crash is present whole or not at all. */
  void append(byte[] entry, Runnable onDurable);

  /** Atomically replaces all earlier entries. */
  void replace(List<byte[]> entries, Runnable onDurable);
}
