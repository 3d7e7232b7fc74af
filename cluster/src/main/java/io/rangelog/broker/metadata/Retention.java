package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Decides which closed streams are past their topic's retention. */
public final class Retention {
  /** The default roll age. It bounds how far a search looks beyond the order of closing. */
  private static final long MAX_IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  private Retention() {}

  /**
   * Returns at most {@code maxCount} streams to delete, without visiting the whole history.
   *
   * @param openSizes gives a lower bound of the bytes of an open stream's records
   */
  public static List<ClosedStream> findExpiredStreams(
      Topic topic,
      long elapsedNanos,
      long wallClockNanos,
      ToLongFunction<OpenStream> openSizes,
      int maxCount) {
    if (topic.isRebuildUnacknowledged()) {
      return List.of();
    }
    Set<ClosedStream> expired = new LinkedHashSet<>();
    boolean isSurplus = true;
    for (ClosedStream stream : topic.getClosedStreams()) {
      isSurplus =
          isSurplus && isSizeRetained(topic, computeNewerSizeBytes(topic, stream, openSizes));
      long maxAgeNanos = elapsedNanos - stream.closeElapsedNanos() + MAX_IDLE_NANOS;
      if (expired.size() == maxCount || !(isSurplus || maxAgeNanos > topic.getRetentionNanos())) {
        break;
      }
      if (isSurplus || isExpired(topic, stream, elapsedNanos, wallClockNanos)) {
        expired.add(stream);
      }
    }
    for (ClosedStream stream : topic.getClosedStreams().reversed()) {
      if (expired.size() == maxCount
          || topic.getSettings().getRetentionBytes() == 0
          || elapsedNanos - stream.closeElapsedNanos() > MAX_IDLE_NANOS) {
        break;
      }
      if (isDisposable(topic, stream)) {
        expired.add(stream);
      }
    }
    return removeSourcesOfOpens(topic, expired);
  }

  /**
   * Returns those of {@code streams} whose copies may be deleted. Until an Open is confirmed, the
   * producer state that it needs may exist only as the blocks of its closed ancestors.
   */
  public static List<ClosedStream> removeSourcesOfOpens(
      Topic topic, Collection<ClosedStream> streams) {
    if (streams.isEmpty()) {
      return List.of();
    }
    IntervalSet opening =
        IntervalSet.fromProto(
            topic.getPendingOperations().stream()
                .filter(PendingOperation::hasOpen)
                .map(PendingOperation::getInterval)
                .toList());
    return streams.stream()
        .filter(stream -> getIntervals(stream).intersect(opening).isEmpty())
        .toList();
  }

  /**
   * Returns a lower bound of the bytes of the records that were appended after all of {@code
   * stream}'s. It stops counting at the retention size. A stream that was open beside this one does
   * not count even if it closed later, because its records may be the older ones.
   */
  public static long computeNewerSizeBytes(
      Topic topic, ClosedStream stream, ToLongFunction<OpenStream> openSizes) {
    long retentionBytes = topic.getSettings().getRetentionBytes();
    long openSizeBytes = topic.getOpenStreams().stream().mapToLong(openSizes).sum();
    if (!isSizeRetained(topic, topic.getClosedSizeBytes() + openSizeBytes - stream.sizeBytes())) {
      return 0;
    }
    long sizeBytes = 0;
    for (OpenStream other : topic.getOpenStreams()) {
      if (other.getOpenElapsedNanos() >= stream.closeElapsedNanos()
          || (areSuccessors(other.getSealedRuns(), stream)
              && other.getOwnershipStarts().stream()
                  .allMatch(start -> isSuccessor(start.interval(), start.value(), stream)))) {
        sizeBytes += openSizes.applyAsLong(other);
      }
    }
    for (ClosedStream other : topic.getClosedStreams().reversed()) {
      if (other.streamId() == stream.streamId() || sizeBytes >= retentionBytes) {
        break;
      }
      if (other.openElapsedNanos() >= stream.closeElapsedNanos()
          || areSuccessors(other.runs(), stream)) {
        sizeBytes += other.sizeBytes();
      }
    }
    return sizeBytes;
  }

  /** A stream without records only takes disk space, of which a size limit allows no waste. */
  static boolean isDisposable(Topic topic, ClosedStream stream) {
    return topic.getSettings().getRetentionBytes() > 0 && stream.computeLastRecordPosition() == 0;
  }

  /** Returns whether the topic has a retention size, and {@code remainingBytes} reach it. */
  static boolean isSizeRetained(Topic topic, long remainingBytes) {
    long retentionBytes = topic.getSettings().getRetentionBytes();
    return retentionBytes > 0 && remainingBytes >= retentionBytes;
  }

  /** Both clocks must agree, so that a wall clock step deletes nothing early. */
  static boolean isExpired(
      Topic topic, ClosedStream stream, long elapsedNanos, long wallClockNanos) {
    return hasRetentionElapsed(topic, stream, elapsedNanos)
        && wallClockNanos - stream.closeWallClockNanos() + stream.idleNanos()
            > topic.getRetentionNanos();
  }

  private static boolean hasRetentionElapsed(Topic topic, ClosedStream stream, long elapsedNanos) {
    return elapsedNanos - stream.closeElapsedNanos() + stream.idleNanos()
        > topic.getRetentionNanos();
  }

  private static boolean areSuccessors(List<Run> runs, ClosedStream stream) {
    return runs.stream().allMatch(run -> isSuccessor(run.interval(), run.startPosition(), stream));
  }

  /**
   * Returns whether the keys left {@code stream} after its last record, and at or before {@code
   * startPosition}. Positions are compared only within a key or a stream, so no clock matters.
   */
  private static boolean isSuccessor(
      HashInterval interval, long startPosition, ClosedStream stream) {
    long lastRecordPosition = stream.computeLastRecordPosition();
    return IntervalSet.copyOf(
            stream.runs().stream()
                .filter(
                    run ->
                        lastRecordPosition <= run.endPosition()
                            && run.endPosition() <= startPosition)
                .map(Run::interval)
                .toList())
        .containsAll(IntervalSet.of(interval));
  }

  private static IntervalSet getIntervals(ClosedStream stream) {
    List<HashInterval> intervals = stream.runs().stream().map(Run::interval).toList();
    return IntervalSet.copyOf(intervals);
  }
}
