package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.RangeLoad;
import io.rangelog.broker.proto.ShardReport;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.List;

/** Summarizes a topic's ranges as slices, so that the planner's work does not grow with them. */
final class TopicReports {
  /** A leader's load is then adjustable in steps of 3%. */
  private static final int SLICES_PER_LEADER = 32;

  private TopicReports() {}

  /**
   * Returns a report that lacks only the topic's state and flags.
   *
   * @param ranges in hash order
   */
  static ShardReport.Topic.Builder createReport(
      Topic topic,
      List<RangeLoad> ranges,
      IntervalSet pinnedKeys,
      PlacementConfig config,
      int candidateCount) {
    double load = ranges.stream().mapToDouble(RangeLoad::getLoad).sum();
    double leaderCount =
        Math.max(
            Math.max(topic.getOpenStreams().size(), 1),
            Math.min(
                candidateCount,
                Math.max(
                    config.getMinLeaderCount(topic.getCreatedRangeCount()),
                    load / config.recordsPerSecondPerLeader())));
    double maxSliceFraction = 1 / (leaderCount * SLICES_PER_LEADER);
    IntervalMap<OpenStream> targets = findPendingTargets(topic);
    ShardReport.Topic.Builder report =
        ShardReport.Topic.newBuilder()
            .setTopicId(topic.getTopicId())
            .setName(topic.getName())
            .setCreatedRangeCount(topic.getCreatedRangeCount());
    ShardReport.Run.Builder run = null;
    double peakLoad = 0;
    double sliceLoad = 0;
    double sliceFraction = 0;
    for (RangeLoad range : ranges) {
      HashInterval interval = range.interval();
      OpenStream target = targets.get(interval.first());
      long streamId = target == null ? range.streamId() : target.getStreamId();
      boolean isPinned = pinnedKeys.contains(interval.first());
      // The width divides keys without load, which may get some later.
      double fraction =
          Math.max(load == 0 ? 0 : range.getLoad() / load, Math.scalb(1.0, -interval.getDepth()));
      if (run == null || !continuesRun(run, streamId, isPinned, interval)) {
        OpenStream stream = target == null ? topic.getOwner(interval.first()) : target;
        run =
            report
                .addRunsBuilder()
                .setStreamId(streamId)
                .addAllBrokerIds(stream.getBrokerIds())
                .setPinned(isPinned)
                .setFirstHash(interval.first());
      }
      if (run.getSliceLoadsCount() == 0
          || (!isPinned && sliceFraction + fraction / 2 > maxSliceFraction)) {
        run.addSliceLastHashes(0).addSliceLoads(0);
        sliceLoad = 0;
        sliceFraction = 0;
      }
      sliceLoad += range.getLoad();
      sliceFraction += fraction;
      int sliceIndex = run.getSliceLoadsCount() - 1;
      run.setSliceLastHashes(sliceIndex, interval.last())
          .setSliceLoads(sliceIndex, (float) sliceLoad)
          .setHottestKeyLoad(Math.max(run.getHottestKeyLoad(), (float) range.getHottestKeyLoad()));
      peakLoad += isPinned ? 0 : range.getPeakLoad();
    }
    return report.setPeakLoad(peakLoad);
  }

  private static boolean continuesRun(
      ShardReport.Run.Builder run, long streamId, boolean isPinned, HashInterval interval) {
    return run.getStreamId() == streamId
        && run.getPinned() == isPinned
        && run.getSliceLastHashes(run.getSliceLoadsCount() - 1) + 1 == interval.first();
  }

  /** Returns the streams that are about to take keys from another leader. */
  private static IntervalMap<OpenStream> findPendingTargets(Topic topic) {
    IntervalMap<OpenStream> targets = new IntervalMap<>();
    for (OpenStream stream : topic.getOpenStreams()) {
      for (PendingOperation operation : stream.getOperations()) {
        if (PlanSubmitter.changesLeader(stream, operation)) {
          targets.put(HashInterval.fromProto(operation.getInterval()), stream);
        }
      }
    }
    return targets;
  }
}
