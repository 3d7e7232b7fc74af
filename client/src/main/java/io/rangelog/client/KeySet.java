package io.rangelog.client;

/**
 * An immutable set of keys, which selects the same keys in every topic. An {@link
 * AssignmentListener} receives such sets, and {@link ConsumerOptions#withKeys} reads their records.
 * Applications do not implement this interface.
 */
public interface KeySet {
  boolean contains(byte[] key);
}
