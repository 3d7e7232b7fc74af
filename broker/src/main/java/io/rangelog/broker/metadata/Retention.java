package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.List;

/** Decides which closed streams are past their topic's retention. */
public final class Retention {
  private Retention() {}

  /**
   * Returns at most {@code maxCount} streams to delete, without visiting younger ones.
   *
   * @param openSizeBytes a lower bound of the bytes in the topic's open streams
   */
  public static List<ClosedStream> findExpiredStreams(
      Topic topic, long elapsedNanos, long wallClockNanos, long openSizeBytes, int maxCount) {
    List<ClosedStream> expired = new ArrayList<>();
    long newerBytes = topic.getClosedSizeBytes() + openSizeBytes;
    for (ClosedStream stream : topic.getClosedStreams()) {
      newerBytes -= stream.sizeBytes();
      boolean isSurplus = isSizeRetained(topic, newerBytes);
      if (expired.size() == maxCount
          || !(isSurplus || hasRetentionElapsed(topic, stream, elapsedNanos))) {
        break;
      }
      if (isSurplus || isExpired(topic, stream, elapsedNanos, wallClockNanos)) {
        expired.add(stream);
      }
    }
    if (expired.isEmpty()) {
      return expired;
    }
    // Until an Open is confirmed, the producer state that it needs may exist only as the blocks of
    // its closed ancestors.
    IntervalSet opening =
        IntervalSet.fromProto(
            topic.getPendingOperations().stream()
                .filter(PendingOperation::hasOpen)
                .map(PendingOperation::getInterval)
                .toList());
    return expired.stream()
        .filter(stream -> getIntervals(stream).intersect(opening).isEmpty())
        .toList();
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
        && wallClockNanos - stream.closeWallClockNanos() > topic.getRetentionNanos();
  }

  private static boolean hasRetentionElapsed(Topic topic, ClosedStream stream, long elapsedNanos) {
    return elapsedNanos - stream.closeElapsedNanos() > topic.getRetentionNanos();
  }

  private static IntervalSet getIntervals(ClosedStream stream) {
    List<HashInterval> intervals = stream.runs().stream().map(Run::interval).toList();
    return IntervalSet.copyOf(intervals);
  }
}
