package io.rangelog.storage;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.proto.StoredDiskGenerations;
import io.rangelog.storage.proto.WriteLoss;
import java.util.Comparator;
import java.util.List;

/**
 * The disk generations whose processes have written to a data directory, and the loss with which
 * each began. It is in the directory itself, so a reboot keeps it and a restore turns it back.
 */
public record DiskGenerationHistory(StoredDiskGenerations stored) {
  public static final String LOG_NAME = "incarnation";

  /** An older disk generation counts as forgotten, which at worst demands a needless acceptance. */
  private static final int MAX_DISK_GENERATION_COUNT = 1024;

  /**
   * Reads the state log. Its first entry is the last incarnation, and its second is the history.
   * Version 2 of the disk format has no second entry, and version 1 has none at all.
   */
  public static DiskGenerationHistory parseEntries(List<byte[]> entries, long syncCounter) {
    if (entries.size() > 1) {
      return new DiskGenerationHistory(
          Messages.parse(StoredDiskGenerations.parser(), entries.getLast()));
    }
    StoredDiskGenerations.Builder history = StoredDiskGenerations.newBuilder();
    if (syncCounter > 0) {
      long incarnation = entries.isEmpty() ? 0 : new WireReader(entries.getFirst()).readLong();
      history
          .setOmitsEarlierDiskGenerations(true)
          .addDiskGenerationsBuilder()
          .setFirstIncarnation(incarnation - DiskGeneration.MAX_PROCESS_COUNT)
          .setLastIncarnation(incarnation);
    }
    return new DiskGenerationHistory(history.build());
  }

  public List<ByteString> encodeEntries() {
    return List.of(
        ByteString.copyFrom(new WireWriter().writeLong(getLastIncarnation()).toByteArray()),
        stored.toByteString());
  }

  /** Returns the last process that wrote to the directory, or 0. */
  public long getLastIncarnation() {
    return stored.getDiskGenerationsCount() == 0
        ? 0
        : stored.getDiskGenerationsList().getLast().getLastIncarnation();
  }

  DiskGenerationHistory addProcess(
      long diskGenerationId, long incarnation, WriteLoss loss, long machineId, long startNumber) {
    StoredDiskGenerations.Builder next =
        stored.toBuilder().setMachineId(machineId).setStartNumber(startNumber).clearStopped();
    int lastIndex = stored.getDiskGenerationsCount() - 1;
    if (lastIndex >= 0
        && stored.getDiskGenerations(lastIndex).getFirstIncarnation() == diskGenerationId) {
      next.removeDiskGenerations(lastIndex);
    } else if (lastIndex >= 0) {
      next.getDiskGenerationsBuilder(lastIndex).setStopped(stored.getStopped());
    }
    if (next.getDiskGenerationsCount() == MAX_DISK_GENERATION_COUNT) {
      next.removeDiskGenerations(0).clearOmitsEarlierDiskGenerations();
    }
    next.addDiskGenerationsBuilder()
        .setFirstIncarnation(diskGenerationId)
        .setLastIncarnation(incarnation)
        .setLoss(loss);
    return new DiskGenerationHistory(next.build());
  }

  public DiskGenerationHistory addStop() {
    return new DiskGenerationHistory(stored.toBuilder().setStopped(true).build());
  }

  /** See {@link DiskGeneration#getLossSince}. */
  WriteLoss getLossSince(long incarnation) {
    int index = findDiskGenerationIndex(incarnation);
    if (index >= 0) {
      return getWorstLoss(index + 1);
    }
    WriteLoss loss = getWorstLoss(0);
    return incarnation == 0 || mayPrecedeHistory() || loss.compareTo(WriteLoss.FORGOTTEN) > 0
        ? loss
        : WriteLoss.FORGOTTEN;
  }

  /** See {@link DiskGeneration#containsStopAfter}. */
  public boolean containsStopAfter(long incarnation) {
    int index = findDiskGenerationIndex(incarnation);
    return index >= 0
        && stored.getDiskGenerations(index).getStopped()
        && getWorstLoss(index + 1).compareTo(WriteLoss.RESTORED) <= 0;
  }

  boolean hasDiskGenerationAfter(long incarnation) {
    int index = findDiskGenerationIndex(incarnation);
    return incarnation != 0 && index >= 0 && index < stored.getDiskGenerationsCount() - 1;
  }

  /** Returns the index of the last disk generation that contains {@code incarnation}, or -1. */
  private int findDiskGenerationIndex(long incarnation) {
    for (int index = stored.getDiskGenerationsCount() - 1; index >= 0; index--) {
      StoredDiskGenerations.Entry diskGeneration = stored.getDiskGenerations(index);
      if (diskGeneration.getFirstIncarnation() <= incarnation
          && incarnation <= diskGeneration.getLastIncarnation()) {
        return index;
      }
    }
    return -1;
  }

  /** An unknown incarnation is forgotten unless it may have run before the history began. */
  private boolean mayPrecedeHistory() {
    if (!stored.getOmitsEarlierDiskGenerations()) {
      return false;
    }
    // A backup of format version 1 names no incarnation, so its restore proves none forgotten.
    int firstIndex = stored.getDiskGenerations(0).getLastIncarnation() == 0 ? 2 : 1;
    return getWorstLoss(firstIndex).compareTo(WriteLoss.RESTORED) < 0;
  }

  private WriteLoss getWorstLoss(int firstIndex) {
    return stored.getDiskGenerationsList().stream()
        .skip(firstIndex)
        .map(StoredDiskGenerations.Entry::getLoss)
        .max(Comparator.naturalOrder())
        .orElse(WriteLoss.NO_KNOWN_LOSS);
  }
}
