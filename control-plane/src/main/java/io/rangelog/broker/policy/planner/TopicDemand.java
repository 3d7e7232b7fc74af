package io.rangelog.broker.policy.planner;

import io.rangelog.broker.proto.ShardReport;
import io.rangelog.broker.proto.ShardReport.Topic.State;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The load of one topic's keys. {@link ShardReport.Topic} describes the other components.
 *
 * @param slices the keys that the planner may divide, in hash order
 * @param pinnedSlices the keys that leave only a leader which cannot carry them
 */
public record TopicDemand(
    long topicId,
    State state,
    int createdRangeCount,
    double peakLoad,
    boolean mayShrink,
    boolean hadBacklog,
    List<Slice> slices,
    List<Slice> pinnedSlices) {
  public static TopicDemand fromProto(ShardReport.Topic topic) {
    List<Slice> slices = new ArrayList<>();
    List<Slice> pinnedSlices = new ArrayList<>();
    for (ShardReport.Run run : topic.getRunsList()) {
      List<Integer> brokerIds = List.copyOf(run.getBrokerIdsList());
      long firstHash = run.getFirstHash();
      for (int index = 0; index < run.getSliceLoadsCount(); index++) {
        HashInterval interval = new HashInterval(firstHash, run.getSliceLastHashes(index));
        (run.getPinned() ? pinnedSlices : slices)
            .add(new Slice(interval, run.getStreamId(), brokerIds, run.getSliceLoads(index)));
        firstHash = interval.last() + 1;
      }
    }
    return new TopicDemand(
        topic.getTopicId(),
        topic.getState(),
        topic.getCreatedRangeCount(),
        topic.getPeakLoad(),
        topic.getMayShrink(),
        topic.getHadBacklog(),
        slices,
        pinnedSlices);
  }

  /** Returns the topic as it is while the shard has yet to report on its latest moves. */
  public TopicDemand markMoving() {
    return new TopicDemand(
        topicId,
        State.MOVING,
        createdRangeCount,
        peakLoad,
        mayShrink,
        hadBacklog,
        slices,
        pinnedSlices);
  }

  TopicDemand mapSlices(UnaryOperator<Slice> function) {
    return new TopicDemand(
        topicId,
        state,
        createdRangeCount,
        peakLoad,
        mayShrink,
        hadBacklog,
        slices.stream().map(function).toList(),
        pinnedSlices.stream().map(function).toList());
  }
}
