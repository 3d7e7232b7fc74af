package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupDescription.FailingBatch;
import io.rangelog.client.GroupDescription.RecordId;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.GroupSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads the first records of the keys that have failed most often. Used on the loop. */
final class FailingBatchProbe {
  /** A worker's first batch is no larger. */
  private static final int MAX_RECORD_COUNT = 16;

  /**
   * The keys of a dead worker count as failed even without records, so several counts are tried.
   */
  private static final int MAX_SCAN_COUNT = 4;

  private final GroupContext context;
  private final String topic;
  private final TopicCursor cursor;
  private final ConsumerOptions options;
  private final List<GroupSummary.PendingSkip> skips;
  private final TreeMap<Integer, IntervalMap<Long>> endsByAttemptCount = new TreeMap<>();

  FailingBatchProbe(
      GroupContext context,
      String topic,
      GroupSummary summary,
      TopicCursor cursor,
      IntervalMap<Long> topicEndPositions) {
    this.context = context;
    this.topic = topic;
    this.cursor = cursor;
    this.skips = summary.getPendingSkipsList();
    this.options = LagProbe.OPTIONS.withFilter(GroupDescriber.toFilter(summary));
    for (GroupSummary.FailingKeys keys : summary.getFailingKeysList()) {
      for (IntervalMap.Entry<Long> end :
          topicEndPositions.getEntries(HashInterval.fromProto(keys.getInterval()))) {
        endsByAttemptCount
            .computeIfAbsent(keys.getAttemptCount(), count -> new IntervalMap<>())
            .put(end.interval(), Math.min(end.value(), keys.getEndPosition()));
      }
    }
    while (endsByAttemptCount.size() > MAX_SCAN_COUNT) {
      endsByAttemptCount.pollFirstEntry();
    }
  }

  /** Omits unreadable records, which must not hide the rest of a description. */
  CompletableFuture<Optional<FailingBatch>> findBatch() {
    Map.Entry<Integer, IntervalMap<Long>> next = endsByAttemptCount.pollLastEntry();
    if (next == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    TopicCursor start =
        cursor.withPositions(
            PositionMaps.restrictPositions(
                cursor.positions(), PositionMaps.getKeys(next.getValue())));
    List<RecordId> records = new ArrayList<>();
    return new RecordScan(context, topic, start, next.getValue(), options, LagProbe.TIMEOUT_NANOS)
        .visitRecords(
            record -> {
              if (!isSkipped(record)) {
                records.add(
                    new RecordId(ByteString.copyFrom(record.getKey()), record.getAppendTime()));
              }
              return records.size() < MAX_RECORD_COUNT;
            })
        .exceptionally(error -> null)
        .thenCompose(
            unused ->
                records.isEmpty()
                    ? findBatch()
                    : CompletableFuture.completedFuture(
                        Optional.of(new FailingBatch(next.getKey(), records))));
  }

  private boolean isSkipped(ConsumerRecord record) {
    long keyHash = Hashes.hashKey(record.getKey());
    long position = record.getAppendTimeNanos();
    return skips.stream()
        .anyMatch(
            skip ->
                skip.getKeyHash() == keyHash
                    && skip.getFirstPosition() <= position
                    && position <= skip.getLastPosition());
  }
}
