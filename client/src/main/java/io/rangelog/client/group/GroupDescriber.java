package io.rangelog.client.group;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupDescription.FailingBatch;
import io.rangelog.client.GroupDescription.Lag;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.group.LagProbe.Measurement;
import io.rangelog.client.group.LagProbe.TopicEnd;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.outbox.OutputId;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.TopicState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds the lag to the group summaries of one topic, for one admin call. Used on the loop. */
final class GroupDescriber {
  private static final int MAX_CONCURRENT_PROBES = 16;

  private final GroupContext context;
  private final TopicState topic;
  private final long minProbedAgeNanos;

  /** Each lane runs one probe at a time; this is the completion of its last one. */
  private final List<CompletableFuture<?>> lanes =
      new ArrayList<>(
          Collections.nCopies(MAX_CONCURRENT_PROBES, CompletableFuture.completedFuture(null)));

  private int probeCount;
  private @Nullable CompletableFuture<Optional<TopicEnd>> endPositions;

  /** A group with workers whose cursor is younger than {@code minProbedAgeNanos} is not probed. */
  GroupDescriber(GroupContext context, TopicState topic, long minProbedAgeNanos) {
    this.context = context;
    this.topic = topic;
    this.minProbedAgeNanos = minProbedAgeNanos;
  }

  GroupDescriber withTopic(TopicState otherTopic) {
    return new GroupDescriber(context, otherTopic, minProbedAgeNanos);
  }

  List<CompletableFuture<GroupDescription>> describeGroups(GroupResponse response) {
    return response.getGroupsList().stream()
        .map(this::removeCancelledSkips)
        .map(
            summary ->
                measureLag(summary, response.getWallClockNanos())
                    .thenCombine(
                        findFailingBatch(summary),
                        (measurement, failingBatch) ->
                            createDescription(
                                summary, measurement, failingBatch, response.getWallClockNanos())))
        .toList();
  }

  /** The group keeps the skips of an abandoned timeline until it commits in the present one. */
  private GroupSummary removeCancelledSkips(GroupSummary summary) {
    Timeline timeline = Timeline.fromBytes(topic.getTimeline());
    return summary.toBuilder()
        .clearPendingSkips()
        .addAllPendingSkips(
            summary.getPendingSkipsList().stream()
                .filter(
                    skip ->
                        !skip.hasTimeline()
                            || Timeline.fromBytes(skip.getTimeline()).equals(timeline))
                .toList())
        .build();
  }

  private CompletableFuture<Optional<FailingBatch>> findFailingBatch(GroupSummary summary) {
    CompletableFuture<Optional<FailingBatch>> none =
        CompletableFuture.completedFuture(Optional.empty());
    return summary.getFailingKeysCount() == 0
        ? none
        : resolveEndPositions()
            .thenCompose(
                end ->
                    end.isEmpty() || end.get().positionsOnly()
                        ? none
                        : new FailingBatchProbe(
                                context,
                                topic.getName(),
                                summary,
                                decodeCursor(summary),
                                end.get().positionMap())
                            .findBatch());
  }

  private TopicCursor decodeCursor(GroupSummary summary) {
    return CursorCodec.decode(summary.getCursor().toByteArray())
        .rebaseOnto(Timeline.fromBytes(topic.getTimeline()));
  }

  private CompletableFuture<Measurement> measureLag(GroupSummary summary, long nowNanos) {
    TopicCursor cursor = decodeCursor(summary);
    IntervalMap<Long> positionMap = cursor.positions();
    long minPosition = PositionMaps.findMinPosition(positionMap);
    CompletableFuture<Measurement> upperBound =
        CompletableFuture.completedFuture(
            new Measurement(
                LagProbe.createLag(minPosition, nowNanos, topic.getSettings(), /* exact= */ false),
                positionMap));
    Duration cursorAge = LagProbe.computeAge(minPosition, nowNanos, topic.getSettings());
    if (summary.getWorkersCount() > 0
        && cursorAge.compareTo(Duration.ofNanos(minProbedAgeNanos)) < 0) {
      return upperBound;
    }
    GroupId group = new GroupId(topic.getName(), topic.getTopicId(), summary.getName());
    List<IntervalSet> slices =
        summary.getWorkersList().stream().map(GroupDescriber::toSlice).toList();
    int lane = probeCount++ % MAX_CONCURRENT_PROBES;
    CompletableFuture<Measurement> lag =
        lanes
            .get(lane)
            .thenCombine(resolveEndPositions(), (previous, end) -> end)
            .thenCompose(
                end ->
                    end.isEmpty()
                        ? upperBound
                        : probeLag(
                            toFilter(summary),
                            end.get(),
                            filter ->
                                new LagProbe(
                                    context,
                                    group,
                                    cursor,
                                    end.get(),
                                    filter,
                                    slices,
                                    nowNanos,
                                    topic.getSettings())));
    lanes.set(lane, lag);
    return lag;
  }

  /** A cursor expires with any record after it, but only the matching records are a lag. */
  private static CompletableFuture<Measurement> probeLag(
      HeaderFilter filter, TopicEnd end, Function<HeaderFilter, LagProbe> startProbe) {
    return startProbe
        .apply(HeaderFilter.MATCH_ALL)
        .measureLag()
        .thenCompose(
            unfiltered -> {
              Lag bound = unfiltered.lag();
              if (filter.matchesAll() || bound.expired() || bound.timeUntilExpiry().isEmpty()) {
                return CompletableFuture.completedFuture(unfiltered);
              }
              // A filter would reveal headers to a token without the consume right.
              return end.positionsOnly()
                  ? CompletableFuture.completedFuture(
                      combineLags(unfiltered, /* exact= */ false, bound))
                  : startProbe
                      .apply(filter)
                      .measureLag()
                      .thenApply(filtered -> combineLags(filtered, filtered.lag().exact(), bound));
            });
  }

  private static Measurement combineLags(Measurement measured, boolean exact, Lag unfiltered) {
    Lag lag = measured.lag();
    return new Measurement(
        new Lag(lag.duration(), exact, unfiltered.timeUntilExpiry(), lag.expired()),
        measured.unreadPositions());
  }

  /** The position map is empty if some keys are unavailable, which must not hide the groups. */
  private CompletableFuture<Optional<TopicEnd>> resolveEndPositions() {
    if (endPositions == null) {
      CompletableFuture<Optional<TopicEnd>> future = new CompletableFuture<>();
      endPositions = future;
      context.getLoop().schedule(LagProbe.TIMEOUT_NANOS, () -> future.complete(Optional.empty()));
      context.resolveEnd(
          topic.getName(),
          ConsumerOptions.createDefault(),
          end ->
              future.complete(
                  Optional.of(new TopicEnd(end.cursor().positions(), /* positionsOnly= */ false))),
          error -> {
            if (error.getCode() == ErrorCode.PERMISSION_DENIED) {
              resolveEndPositionsAsAdmin(future);
            } else {
              future.complete(Optional.empty());
            }
          });
    }
    return endPositions;
  }

  private void resolveEndPositionsAsAdmin(CompletableFuture<Optional<TopicEnd>> future) {
    context
        .barriers()
        .resolvePartialPositionsForLag(
            topic.getTopicId(),
            LagProbe.TIMEOUT_NANOS,
            positionMap ->
                future.complete(
                    PositionMaps.getKeys(positionMap).equals(IntervalSet.ALL)
                        ? Optional.of(new TopicEnd(positionMap, /* positionsOnly= */ true))
                        : Optional.empty()),
            error -> future.complete(Optional.empty()));
  }

  private GroupDescription createDescription(
      GroupSummary summary,
      Measurement measurement,
      Optional<FailingBatch> failingBatch,
      long nowNanos) {
    return new GroupDescription(
        topic.getName(),
        summary.getName(),
        Cursor.parse(summary.getCursor().toByteArray()),
        summary.getUsesCheckpointStore(),
        summary.getRebalancing(),
        summary.getWorkersList().stream()
            .map(
                worker ->
                    new GroupDescription.Worker(
                        worker.getName(),
                        worker.getGeneration(),
                        worker.getKeyShare(),
                        computeCursorAge(worker, measurement.unreadPositions(), nowNanos)))
            .toList(),
        measurement.lag(),
        toFilter(summary),
        failingBatch,
        summary.getPendingSkipsCount(),
        summary.getBlockedOutboxesList().stream().map(GroupDescriber::toBlockedOutput).toList(),
        List.of());
  }

  /** Adds the description of the group's cursor in another of its topics. */
  static GroupDescription addInput(GroupDescription group, GroupDescription input) {
    List<GroupDescription.Input> inputs = new ArrayList<>(group.furtherInputs());
    inputs.add(
        new GroupDescription.Input(input.topic(), input.cursor(), input.lag(), input.filter()));
    Comparator<GroupDescription.Worker> byAge =
        Comparator.comparing(GroupDescription.Worker::cursorAge);
    List<Lag> lags = List.of(group.lag(), input.lag());
    return new GroupDescription(
        group.topic(),
        group.name(),
        group.cursor(),
        group.usesCheckpointStore(),
        group.rebalancing(),
        IntStream.range(0, group.workers().size())
            .mapToObj(
                index ->
                    Collections.max(
                        List.of(group.workers().get(index), input.workers().get(index)), byAge))
            .toList(),
        new Lag(
            Collections.max(lags, Comparator.comparing(Lag::duration)).duration(),
            lags.stream().allMatch(Lag::exact),
            lags.stream()
                .flatMap(lag -> lag.timeUntilExpiry().stream())
                .min(Comparator.naturalOrder()),
            lags.stream().anyMatch(Lag::expired)),
        group.filter(),
        group.failingBatch(),
        group.pendingSkipCount(),
        group.blockedOutputs(),
        inputs);
  }

  private static GroupDescription.BlockedOutput toBlockedOutput(GroupSummary.BlockedOutbox outbox) {
    OutboxProgress progress = outbox.getProgress();
    return new GroupDescription.BlockedOutput(
        OutputId.findFirstUnpublished(progress).toString(),
        progress.getCommittedCount() - progress.getPublishedCount(),
        outbox.getError());
  }

  private Duration computeCursorAge(
      GroupSummary.Worker worker, IntervalMap<Long> unreadPositions, long nowNanos) {
    IntervalMap<Long> positionMap =
        PositionMaps.restrictPositions(unreadPositions, toSlice(worker));
    return positionMap.isEmpty()
        ? Duration.ZERO
        : LagProbe.computeAge(
            PositionMaps.findMinPosition(positionMap), nowNanos, topic.getSettings());
  }

  static HeaderFilter toFilter(GroupSummary summary) {
    return HeaderFilter.parseConditions(
        io.rangelog.protocol.HeaderFilter.fromProto(summary.getFilter()).formatConditions());
  }

  private static IntervalSet toSlice(GroupSummary.Worker worker) {
    return IntervalSet.fromProto(worker.getOwnedKeysList());
  }
}
