package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SkippedRecords;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.RecordSkip;
import java.time.Duration;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Skips records of one key in a group. It reads them first, so the stored skip covers only existing
 * records, and none that is appended later. Used on the loop.
 */
final class SkipCall {
  private final GroupContext context;
  private final GroupId group;
  private final ConsumerOptions options;
  private final ByteString key;
  private final long keyHash;
  private final @Nullable Instant appendTime;
  private final boolean mayBeRepeat;
  private final Function<RecordSkip.Builder, CompletableFuture<GroupSummary>> sender;

  /**
   * Prepares the call.
   *
   * @param options has the key
   * @param appendTime of the only record to skip, or null for all uncommitted ones
   * @param mayBeRepeat whether an earlier call can have had the same idempotency key
   */
  SkipCall(
      GroupContext context,
      GroupId group,
      ConsumerOptions options,
      @Nullable Instant appendTime,
      boolean mayBeRepeat,
      Function<RecordSkip.Builder, CompletableFuture<GroupSummary>> sender) {
    this.context = context;
    this.group = group;
    this.options = options;
    this.key = Objects.requireNonNull(options.key());
    this.keyHash = Hashes.hashKey(key.toByteArray());
    this.appendTime = appendTime;
    this.mayBeRepeat = mayBeRepeat;
    this.sender = sender;
  }

  CompletableFuture<SkippedRecords> skipRecords(GroupSummary summary) {
    CompletableFuture<ResolvedStart> end = new CompletableFuture<>();
    context.resolveEnd(group.topic(), options, end::complete, end::completeExceptionally);
    return end.thenApply(ResolvedStart::cursor)
        .thenCompose(
            keyEnd ->
                findRecords(summary, keyEnd)
                    .thenCompose(
                        positions ->
                            mayBeRepeat && positions.getCount() == 0
                                ? confirmRepeat(summary, keyEnd.timeline())
                                : storeSkip(
                                    requireRecords(positions),
                                    keyEnd,
                                    summary.getUsesCheckpointStore())));
  }

  /**
   * Succeeds without records if an earlier call with this idempotency key has stored its skip. It
   * sends a skip of a committed position, which the coordinator refuses unless it knows the key.
   */
  private CompletableFuture<SkippedRecords> confirmRepeat(GroupSummary summary, Timeline timeline) {
    TopicCursor committed = CursorCodec.decode(summary.getCursor().toByteArray());
    // The coordinator would otherwise store that skip.
    if (Objects.requireNonNull(committed.positions().get(keyHash)) < 1
        || !committed.timeline().equals(committed.timeline().removeCuts())) {
      throw createNoRecordsError();
    }
    RecordSkip.Builder skip =
        RecordSkip.newBuilder()
            .setKey(key)
            .setFirstPosition(1)
            .setLastPosition(1)
            .setTimeline(committed.timeline().toBytes());
    Cursor cursor =
        group.toCursor(createPositions(findCommittedPosition(summary, timeline)), timeline);
    return sender
        .apply(skip)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    error.getCause() instanceof RangelogException failure
                            && failure.getCode() == ErrorCode.INVALID_ARGUMENT
                        ? createNoRecordsError()
                        : error))
        .thenApply(response -> new SkippedRecords(0, cursor, cursor));
  }

  private CompletableFuture<SkippedRecords> storeSkip(
      LongSummaryStatistics positions, TopicCursor keyEnd, boolean usesStore) {
    Timeline timeline = keyEnd.timeline();
    RecordSkip.Builder skip =
        RecordSkip.newBuilder()
            .setKey(key)
            .setFirstPosition(positions.getMin())
            .setLastPosition(positions.getMax())
            .setTimeline(timeline.removeCuts().toBytes());
    return sender
        .apply(skip)
        // The group may have committed some of the records meanwhile.
        .thenCompose(
            summary ->
                findCommittedPosition(summary, timeline) < positions.getMin()
                    ? CompletableFuture.completedFuture(positions)
                    : findRecords(summary, keyEnd).thenApply(this::requireRecords))
        .thenApply(
            skipped ->
                new SkippedRecords(
                    skipped.getCount(),
                    group.toCursor(createPositions(skipped.getMin() - 1), timeline),
                    group.toCursor(createPositions(skipped.getMax()), timeline),
                    /* mayIncludeCommitted= */ usesStore));
  }

  /** Returns the positions of the requested records that are uncommitted. */
  private CompletableFuture<LongSummaryStatistics> findRecords(
      GroupSummary summary, TopicCursor keyEnd) {
    long afterPosition = findCommittedPosition(summary, keyEnd.timeline());
    long endPosition = Objects.requireNonNull(keyEnd.positions().get(keyHash));
    if (appendTime != null) {
      long position = TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, appendTime));
      afterPosition = Math.max(afterPosition, Math.max(1, position) - 1);
      endPosition = Math.min(endPosition, position);
    }
    LongSummaryStatistics positions = new LongSummaryStatistics();
    return new RecordScan(
            context,
            group.topic(),
            group.toTopicCursor(createPositions(afterPosition), keyEnd.timeline()),
            createPositions(endPosition),
            options.withFilter(GroupDescriber.toFilter(summary)),
            context.loopContext().config().requestTimeout().toNanos())
        .countAdvancesAsProgress()
        .visitRecords(
            record -> {
              positions.accept(record.getAppendTimeNanos());
              return true;
            })
        .thenApply(unused -> positions);
  }

  private LongSummaryStatistics requireRecords(LongSummaryStatistics positions) {
    if (positions.getCount() == 0) {
      throw createNoRecordsError();
    }
    return positions;
  }

  private RangelogException createNoRecordsError() {
    return new RangelogException(
        ErrorCode.INVALID_ARGUMENT,
        "%s has no uncommitted record with that key%s, so nothing was skipped"
            .formatted(group, appendTime == null ? "" : " and the append time " + appendTime));
  }

  private long findCommittedPosition(GroupSummary summary, Timeline timeline) {
    TopicCursor cursor = CursorCodec.decode(summary.getCursor().toByteArray());
    return Objects.requireNonNull(cursor.rebaseOnto(timeline).positions().get(keyHash));
  }

  private IntervalMap<Long> createPositions(long position) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(new HashInterval(keyHash, keyHash), position);
    return positions;
  }
}
