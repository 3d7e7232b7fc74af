package io.rangelog.broker.coordinator.request;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.coordinator.history.ClosureDriver;
import io.rangelog.broker.coordinator.history.RetentionDriver;
import io.rangelog.broker.coordinator.placement.PlanSubmitter;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.LossSpans;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.SealLog;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicList;
import io.rangelog.protocol.proto.TopicState;
import java.util.Collection;
import java.util.List;

/** Builds the operator's view of a topic. */
public final class TopicDescriber {
  /** A week of history does not fit in a frame, so only the latest closed streams are listed. */
  private static final int MAX_CLOSED_STREAM_COUNT = 10_000;

  /** Leaves room for the envelope of a forwarded response. */
  private static final int MAX_RESPONSE_BYTES = Limits.MAX_FRAME_BYTES - 1024;

  private final CoordinatorContext services;
  private final PlanSubmitter planner;

  private final RetentionDriver retention;
  private final ClosureDriver closures;

  public TopicDescriber(
      CoordinatorContext services,
      PlanSubmitter planner,
      RetentionDriver retention,
      ClosureDriver closures) {
    this.services = services;
    this.planner = planner;
    this.retention = retention;
    this.closures = closures;
  }

  static TopicState.Run describeLostRun(LossSpans spans, Run run) {
    TopicState.Run.Builder description = describeRun(run).toBuilder();
    if (spans.getStartPosition(run) < run.startPosition()) {
      description.setLossStartPosition(spans.getStartPosition(run));
    }
    return description.build();
  }

  private static TopicState.Run describeRun(Run run) {
    return TopicState.Run.newBuilder()
        .setInterval(run.interval().toProto())
        .setStartPosition(run.startPosition())
        .setEndPosition(run.endPosition())
        .build();
  }

  static TopicList.Builder listTopics(Collection<Topic> topics) {
    TopicList.Builder list = TopicList.newBuilder();
    topics.forEach(topic -> list.addNames(topic.getName()));
    return list;
  }

  ControlResponse describeTopic(Topic topic, boolean includeRanges) {
    SealLog seals = topic.getSealLog();
    TopicState.Builder state =
        TopicState.newBuilder()
            .setName(topic.getName())
            .setTopicId(topic.getTopicId())
            .setSettings(topic.getSettings())
            .setTimeline(services.metadata().getTimeline(topic).toBytes())
            .setRangeCount(topic.getRangeCount())
            .setCreationWallClockNanos(seals.getStartWallClockNanos())
            .setSplitCount(seals.getSplitCount())
            .setMergeCount(seals.getMergeCount())
            .setHandoffCount(seals.getHandoffCount())
            .setRecoveryCount(seals.getRecoveryCount())
            .setPendingOperationCount(topic.getPendingOperations().size())
            .setOpenStreamCount(topic.getOpenStreams().size())
            .setArchivedSizeBytes(topic.getArchivedSizeBytes())
            .setReleasedSizeBytes(topic.getReleasedSizeBytes())
            .setSizeBytes(getSizeBytes(topic));
    List<Run> lostRuns = topic.getLostRuns();
    LossSpans spans = new LossSpans(topic);
    lostRuns.stream()
        .skip(Math.max(0, lostRuns.size() - MAX_CLOSED_STREAM_COUNT))
        .filter(
            run -> !topic.getProducerScopes().isLossPending(run.interval(), run.startPosition()))
        .forEach(run -> state.addLostRuns(describeLostRun(spans, run)));
    if (includeRanges) {
      long sizeBytes = 0;
      for (Range range : topic.getRanges()) {
        TopicState.Range description = describeRange(topic, range);
        sizeBytes += description.getSerializedSize();
        if (sizeBytes > MAX_RESPONSE_BYTES) {
          return createSizeFailure(topic);
        }
        state.addRanges(description);
      }
      addStreams(topic, state);
      state.setRatesPending(planner.isLoadPending(topic));
    }
    ControlResponse response = ControlResponse.newBuilder().setTopicState(state).build();
    return response.getSerializedSize() > MAX_RESPONSE_BYTES ? createSizeFailure(topic) : response;
  }

  private long getSizeBytes(Topic topic) {
    return topic.getClosedSizeBytes()
        + closures.getUncommittedSizeBytes(topic)
        + retention.getOpenSizeBytes(topic);
  }

  private static ControlResponse createSizeFailure(Topic topic) {
    return Responses.createFailure(
        StatusCode.INVALID_ARGUMENT,
        "the %d ranges of topic '%s' exceed the response limit of %d bytes; omit include_ranges"
            .formatted(topic.getRangeCount(), topic.getName(), MAX_RESPONSE_BYTES));
  }

  private TopicState.Range describeRange(Topic topic, Range range) {
    return TopicState.Range.newBuilder()
        .setInterval(range.interval().toProto())
        .addAllParents(range.parents().stream().map(HashInterval::toProto).toList())
        .setSegmentStartPosition(range.segmentStartPosition())
        .setStreamId(topic.getOwner(range.interval().first()).getStreamId())
        .setRecordsPerSecond(planner.getObservedRate(topic, range))
        .build();
  }

  private static void addStreams(Topic topic, TopicState.Builder state) {
    List<ClosedStream> latestClosed =
        topic.getClosedStreams().reversed().stream().limit(MAX_CLOSED_STREAM_COUNT).toList();
    for (ClosedStream stream : latestClosed.reversed()) {
      state.addStreams(
          describeStream(stream.streamId(), stream.replicas(), stream.runs()).setClosed(true));
    }
    for (OpenStream stream : topic.getOpenStreams()) {
      state.addStreams(
          describeStream(stream.getStreamId(), stream.getReplicas(), stream.getSealedRuns()));
    }
  }

  private static TopicState.Stream.Builder describeStream(
      long streamId, List<ReplicaId> replicas, List<Run> sealedRuns) {
    TopicState.Stream.Builder stream =
        TopicState.Stream.newBuilder()
            .setStreamId(streamId)
            .addAllReplicaBrokerIds(ReplicaId.getBrokerIds(replicas));
    sealedRuns.forEach(run -> stream.addSealedRuns(describeRun(run)));
    return stream;
  }
}
