package io.rangelog.broker.dataplane.producerstate.table;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Maps 32-bit hashes to row numbers, by open addressing with linear probing. A slot holds a row in
 * its low bits and the hash's other bits as a tag, so a lookup rarely reads a row with another key.
 *
 * <p>Rows are from 1 to below the slot count. The owner compares the keys, and keeps a slot empty.
 */
public final class RowIndex {
  /** The row of an empty slot. */
  public static final int NO_ROW = 0;

  private final int[] slots;
  private final int slotMask;

  /** {@code slotCount} must be a power of two. */
  public RowIndex(int slotCount) {
    slots = new int[slotCount];
    slotMask = slotCount - 1;
  }

  public int getSlotCount() {
    return slots.length;
  }

  /** Returns the first slot that is empty or may belong to {@code hash}. */
  public int findSlot(int hash) {
    return findSlotFrom(hash, hash);
  }

  /** Continues {@link #findSlot} after {@code slot}, whose row has another key. */
  public int findNextSlot(int hash, int slot) {
    return findSlotFrom(hash, slot + 1);
  }

  public int getRow(int slot) {
    return slots[slot] & slotMask;
  }

  /** Fills or replaces a slot that was found for {@code hash}. */
  public void setRow(int slot, int hash, int row) {
    slots[slot] = (hash & ~slotMask) | row;
  }

  public void clear() {
    Arrays.fill(slots, 0);
  }

  /** Loads the first slot of {@code hash} into the CPU cache, without a branch on its content. */
  public int loadHomeSlot(int hash) {
    return slots[hash & slotMask];
  }

  /** Adds a row whose key is not in the index. */
  void addRow(int hash, int row) {
    setRow(findSlotOfRow(hash, NO_ROW), hash, row);
  }

  void renumberRow(int hash, int row, int newRow) {
    setRow(findSlotOfRow(hash, row), hash, newRow);
  }

  /** Removes {@code row}, and moves back the later slots that a lookup would otherwise miss. */
  void removeRow(int row, IntUnaryOperator computeRowHash) {
    int emptySlot = findSlotOfRow(computeRowHash.applyAsInt(row), row);
    for (int slot = (emptySlot + 1) & slotMask; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      int probeLength = (slot - computeRowHash.applyAsInt(getRow(slot))) & slotMask;
      if (probeLength >= ((slot - emptySlot) & slotMask)) {
        slots[emptySlot] = slots[slot];
        emptySlot = slot;
      }
    }
    slots[emptySlot] = 0;
  }

  private int findSlotOfRow(int hash, int row) {
    int slot = findSlot(hash);
    while (getRow(slot) != row) {
      slot = findNextSlot(hash, slot);
    }
    return slot;
  }

  private int findSlotFrom(int hash, int firstSlot) {
    int slot = firstSlot & slotMask;
    while (((slots[slot] ^ hash) & ~slotMask) != 0 && slots[slot] != 0) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }
}
