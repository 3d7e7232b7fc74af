package io.rangelog.storage;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.proto.StoredLineages;
import io.rangelog.storage.proto.WriteLoss;
import java.util.Comparator;
import java.util.List;

/**
 * The lineages whose processes have written to a data directory, and the loss with which each
 * began. It is in the directory itself, so a reboot keeps it and a restore turns it back.
 */
record LineageHistory(StoredLineages stored) {
  static final String LOG_NAME = "incarnation";

  /** An older lineage counts as forgotten, which at worst demands a needless acceptance. */
  private static final int MAX_LINEAGE_COUNT = 1024;

  /**
   * Reads the state log. Its first entry is the last incarnation, and its second is the history.
   * Version 2 of the disk format has no second entry, and version 1 has none at all.
   */
  static LineageHistory parseEntries(List<byte[]> entries, long syncCounter) {
    if (entries.size() > 1) {
      return new LineageHistory(Messages.parse(StoredLineages.parser(), entries.getLast()));
    }
    StoredLineages.Builder history = StoredLineages.newBuilder();
    if (syncCounter > 0) {
      long incarnation = entries.isEmpty() ? 0 : new WireReader(entries.getFirst()).readLong();
      history
          .setOmitsEarlierLineages(true)
          .addLineagesBuilder()
          .setFirstIncarnation(incarnation - Lineage.MAX_PROCESS_COUNT)
          .setLastIncarnation(incarnation);
    }
    return new LineageHistory(history.build());
  }

  List<ByteString> encodeEntries() {
    return List.of(
        ByteString.copyFrom(new WireWriter().writeLong(getLastIncarnation()).toByteArray()),
        stored.toByteString());
  }

  /** Returns the last process that wrote to the directory, or 0. */
  long getLastIncarnation() {
    return stored.getLineagesCount() == 0
        ? 0
        : stored.getLineagesList().getLast().getLastIncarnation();
  }

  LineageHistory addProcess(
      long lineageId, long incarnation, WriteLoss loss, long machineId, long startNumber) {
    StoredLineages.Builder next =
        stored.toBuilder().setMachineId(machineId).setStartNumber(startNumber).clearStopped();
    int lastIndex = stored.getLineagesCount() - 1;
    if (lastIndex >= 0 && stored.getLineages(lastIndex).getFirstIncarnation() == lineageId) {
      next.removeLineages(lastIndex);
    } else if (lastIndex >= 0) {
      next.getLineagesBuilder(lastIndex).setStopped(stored.getStopped());
    }
    if (next.getLineagesCount() == MAX_LINEAGE_COUNT) {
      next.removeLineages(0).clearOmitsEarlierLineages();
    }
    next.addLineagesBuilder()
        .setFirstIncarnation(lineageId)
        .setLastIncarnation(incarnation)
        .setLoss(loss);
    return new LineageHistory(next.build());
  }

  LineageHistory addStop() {
    return new LineageHistory(stored.toBuilder().setStopped(true).build());
  }

  /** See {@link Lineage#getLossSince}. */
  WriteLoss getLossSince(long incarnation) {
    int index = findLineageIndex(incarnation);
    if (index >= 0) {
      return getWorstLoss(index + 1);
    }
    WriteLoss loss = getWorstLoss(0);
    return incarnation == 0 || mayPrecedeHistory() || loss.compareTo(WriteLoss.FORGOTTEN) > 0
        ? loss
        : WriteLoss.FORGOTTEN;
  }

  /** See {@link Lineage#containsStopAfter}. */
  boolean containsStopAfter(long incarnation) {
    int index = findLineageIndex(incarnation);
    return index >= 0
        && stored.getLineages(index).getStopped()
        && getWorstLoss(index + 1).compareTo(WriteLoss.RESTORED) <= 0;
  }

  boolean hasLineageAfter(long incarnation) {
    int index = findLineageIndex(incarnation);
    return incarnation != 0 && index >= 0 && index < stored.getLineagesCount() - 1;
  }

  /** Returns the index of the last lineage that contains {@code incarnation}, or -1. */
  private int findLineageIndex(long incarnation) {
    for (int index = stored.getLineagesCount() - 1; index >= 0; index--) {
      StoredLineages.Entry lineage = stored.getLineages(index);
      if (lineage.getFirstIncarnation() <= incarnation
          && incarnation <= lineage.getLastIncarnation()) {
        return index;
      }
    }
    return -1;
  }

  /** An unknown incarnation is forgotten unless it may have run before the history began. */
  private boolean mayPrecedeHistory() {
    if (!stored.getOmitsEarlierLineages()) {
      return false;
    }
    // A backup of format version 1 names no incarnation, so its restore proves none forgotten.
    int firstIndex = stored.getLineages(0).getLastIncarnation() == 0 ? 2 : 1;
    return getWorstLoss(firstIndex).compareTo(WriteLoss.RESTORED) < 0;
  }

  private WriteLoss getWorstLoss(int firstIndex) {
    return stored.getLineagesList().stream()
        .skip(firstIndex)
        .map(StoredLineages.Entry::getLoss)
        .max(Comparator.naturalOrder())
        .orElse(WriteLoss.NO_KNOWN_LOSS);
  }
}
