package io.rangelog.runtime;

/**
 * A few values that a machine keeps outside the data directory, and that outlast a process.
 * Restoring or damaging the data directory does not change them. All values start at 0.
 */
public interface MachineMemory {
  int SLOT_COUNT = 16;

  long getValue(int slotIndex);

  /**
   * Does not block. If the process is killed, a prefix of its calls has taken effect. That includes
   * all calls that have returned, unless a copy-on-write file system has had no space for them.
   */
  void setValue(int slotIndex, long value);

  /** Blocks until a power loss would keep the present values. */
  default void forceValues() {}

  /** Runs {@code onDurable}, on any thread, once a power loss would keep the present values. */
  default void sync(Runnable onDurable) {
    onDurable.run();
  }
}
