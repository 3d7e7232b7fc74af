package io.rangelog.simulator.observation;

import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Copies a shard's mutable metadata into {@link TopicView}s. */
final class TopicViews {
  /** A closed stream is immutable. Reusing its view also makes the comparison of views cheap. */
  private final IdentityHashMap<ClosedStream, TopicView.Stream> closedStreamViews =
      new IdentityHashMap<>();

  List<TopicView> copyTopics(TopicShard shard) {
    return shard.getMetadata().getTopics().stream().map(this::copyTopic).toList();
  }

  private TopicView copyTopic(Topic topic) {
    List<TopicView.Stream> streams = new ArrayList<>();
    for (ClosedStream stream : topic.getClosedStreams()) {
      streams.add(closedStreamViews.computeIfAbsent(stream, TopicViews::copyClosedStream));
    }
    for (OpenStream stream : topic.getOpenStreams()) {
      List<Tile> tiles = copyRuns(stream.getSealedRuns());
      for (IntervalMap.Entry<Long> start : stream.getOwnershipStarts()) {
        tiles.add(new Tile(stream.getStreamId(), start.interval(), start.value(), Tile.OPEN_END));
      }
      streams.add(
          new TopicView.Stream(
              stream.getStreamId(), stream.getReplicas(), List.of(), Tile.OPEN_END, tiles));
    }
    return new TopicView(
        topic.getTopicId(),
        topic.getName(),
        topic.getRetentionNanos(),
        topic.getRanges().stream().map(Range::interval).toList(),
        streams,
        topic.getPendingOperations().size()
            + topic.getProducerScopes().listPendingIntervals().size());
  }

  private static TopicView.Stream copyClosedStream(ClosedStream stream) {
    return new TopicView.Stream(
        stream.streamId(),
        stream.replicas(),
        ReplicaId.getBrokerIds(stream.completeReplicas()),
        stream.endPosition(),
        copyRuns(stream.runs()),
        stream.archiveId());
  }

  private static List<Tile> copyRuns(List<Run> runs) {
    List<Tile> tiles = new ArrayList<>();
    for (Run run : runs) {
      tiles.add(
          new Tile(
              run.streamId(), run.interval(), run.startPosition(), run.endPosition(), run.lost()));
    }
    return tiles;
  }
}
