package io.rangelog.runtime;

/**
 * A few values outside the data directory that outlast a process, but not a reboot of its machine.
 * Restoring or damaging the data directory does not change them. All values start at 0.
 */
public interface BootMemory {
  int SLOT_COUNT = 16;

  long getValue(int slotIndex);

  /** Does not block. If the process is killed, a prefix of its calls has taken effect. */
  void setValue(int slotIndex, long value);
}
