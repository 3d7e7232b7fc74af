package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks the invariants of a topic's metadata through its public accessors. */
public final class MetadataAssertions {
  private MetadataAssertions() {}

  /** Checks I1 over the topic's runs and {@code deletedRuns}, and the rules for operations. */
  public static void assertConsistent(Topic topic, List<Run> deletedRuns) {
    assertRangesCoverHashSpace(topic);
    List<Run> runs = new ArrayList<>(topic.getSealedRuns());
    runs.addAll(deletedRuns);
    runs.sort(Comparator.comparingLong(Run::startPosition).thenComparingLong(Run::endPosition));
    IntervalMap<Long> sealedEnds = new IntervalMap<>();
    sealedEnds.put(HashInterval.ALL, 0L);
    for (Run run : runs) {
      assertThat(run.endPosition()).isGreaterThanOrEqualTo(run.startPosition());
      assertThat(sealedEnds.getEntries(run.interval()))
          .containsExactly(new IntervalMap.Entry<>(run.interval(), run.startPosition()));
      sealedEnds.put(run.interval(), run.endPosition());
    }
    IntervalMap<Long> activeStarts = new IntervalMap<>();
    IntervalMap<Long> operationIds = new IntervalMap<>();
    for (OpenStream stream : topic.getOpenStreams()) {
      assertThat(stream.getOwnedIntervals().size() + stream.getOperations().size()).isPositive();
      for (IntervalMap.Entry<Long> start : stream.getOwnershipStarts()) {
        assertThat(activeStarts.getEntries(start.interval())).isEmpty();
        assertThat(topic.getOwner(start.interval().first())).isSameAs(stream);
        activeStarts.put(start.interval(), start.value());
      }
      for (PendingOperation operation : stream.getOperations()) {
        HashInterval interval = HashInterval.fromProto(operation.getInterval());
        if (!operation.getPrepare().getEnding() && operation.getEnd().getSealedPosition() == 0) {
          assertThat(operationIds.getEntries(interval)).isEmpty();
          operationIds.put(interval, operation.getOperationId());
        }
      }
    }
    assertThat(activeStarts).isEqualTo(sealedEnds);
    assertThat(topic.getRanges())
        .allMatch(
            range ->
                topic.hasPendingOperation(range.interval())
                        == (operationIds.get(range.interval().first()) != null)
                    && range.segmentStartPosition() >= activeStarts.get(range.interval().first()));
  }

  private static void assertRangesCoverHashSpace(Topic topic) {
    long expectedFirst = 0;
    for (Range range : topic.getRanges()) {
      long mask = range.interval().last() - range.interval().first();
      if (range.interval().first() != expectedFirst
          || (mask & (mask + 1)) != 0
          || (range.interval().first() & mask) != 0) {
        throw new AssertionError(range + " is not the next buddy interval");
      }
      expectedFirst = range.interval().last() + 1;
    }
    assertThat(expectedFirst).isZero();
  }
}
