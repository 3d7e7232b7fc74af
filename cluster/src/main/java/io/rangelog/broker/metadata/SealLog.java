package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.SealList.Seal;
import java.util.ArrayDeque;
import java.util.List;

/** A topic's seal counters and its latest seals, for operators and benchmarks. */
public final class SealLog {
  private static final int MAX_SEAL_COUNT = 1 << 14;

  /** Encoded, which takes a third of the heap. */
  private ArrayDeque<byte[]> seals = new ArrayDeque<>();

  private final long startWallClockNanos;
  private long lastSealNumber;
  private long splitCount;
  private long mergeCount;
  private long handoffCount;
  private long recoveryCount;

  SealLog(Snapshot.SealLog snapshot) {
    snapshot.getSealsList().forEach(seal -> seals.add(seal.toByteArray()));
    lastSealNumber = snapshot.getLastSealNumber();
    splitCount = snapshot.getSplitCount();
    mergeCount = snapshot.getMergeCount();
    handoffCount = snapshot.getHandoffCount();
    recoveryCount = snapshot.getRecoveryCount();
    startWallClockNanos = snapshot.getStartWallClockNanos();
  }

  /** Returns the topic's creation time, or 0 if it is unknown. */
  public long getStartWallClockNanos() {
    return startWallClockNanos;
  }

  /** Returns the number of binary splits, so a split into 8 ranges counts 7. */
  public long getSplitCount() {
    return splitCount;
  }

  /** Returns the number of binary merges. */
  public long getMergeCount() {
    return mergeCount;
  }

  /** Returns the number of ranges that were handed off. */
  public long getHandoffCount() {
    return handoffCount;
  }

  /** Returns the number of ranges that were sealed by a recovery. */
  public long getRecoveryCount() {
    return recoveryCount;
  }

  public int getSealCount() {
    return seals.size();
  }

  /** Drops the oldest seals. No decision depends on them, so members may keep different counts. */
  public void trimToCount(int maxCount) {
    if (seals.size() > maxCount) {
      seals = new ArrayDeque<>(List.copyOf(seals).subList(seals.size() - maxCount, seals.size()));
    }
  }

  public List<Seal> getSealsAfter(long sealNumber) {
    return seals.reversed().stream()
        .map(SealLog::decodeSeal)
        .takeWhile(seal -> seal.getSealNumber() > sealNumber)
        .toList()
        .reversed();
  }

  void append(Seal.Kind kind, HashInterval interval, long position, int count) {
    append(kind, interval, position, count, List.of());
  }

  /** With the parents of each merge, the current ranges and this log give all earlier ranges. */
  void append(
      Seal.Kind kind,
      HashInterval interval,
      long position,
      int count,
      List<HashInterval> mergedRanges) {
    switch (kind) {
      case SPLIT -> splitCount += count;
      case MERGE -> mergeCount += count;
      case HANDOFF -> handoffCount += count;
      case RECOVERY -> recoveryCount += count;
      case KIND_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalStateException("seal kind " + kind);
    }
    if (seals.size() == MAX_SEAL_COUNT) {
      seals.removeFirst();
    }
    seals.add(
        Seal.newBuilder()
            .setSealNumber(++lastSealNumber)
            .setKind(kind)
            .setInterval(interval.toProto())
            .setPosition(position)
            .addAllParentDepths(mergedRanges.stream().map(HashInterval::getDepth).toList())
            .build()
            .toByteArray());
  }

  /** Drops the oldest seals below {@code position}, so that a quiet topic's log stays short. */
  void trimBefore(long position) {
    long oldCount =
        seals.stream().takeWhile(seal -> decodeSeal(seal).getPosition() < position).count();
    trimToCount(seals.size() - (int) oldCount);
  }

  Snapshot.SealLog toProto() {
    return encodeCounters().addAllSeals(getSealsAfter(0)).build();
  }

  Snapshot.SealLog.Builder encodeCounters() {
    return Snapshot.SealLog.newBuilder()
        .setStartWallClockNanos(startWallClockNanos)
        .setLastSealNumber(lastSealNumber)
        .setSplitCount(splitCount)
        .setMergeCount(mergeCount)
        .setHandoffCount(handoffCount)
        .setRecoveryCount(recoveryCount);
  }

  private static Seal decodeSeal(byte[] bytes) {
    return Messages.parse(Seal.parser(), bytes);
  }
}
