package io.rangelog.simulator.observation;

import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.protocol.HashInterval;
import java.util.List;

/**
 * An immutable copy of one topic's committed metadata.
 *
 * @param ranges in hash order
 * @param pendingOperationCount includes the changes of producer scope that have not started
 */
public record TopicView(
    long topicId,
    String name,
    long retentionNanos,
    List<HashInterval> ranges,
    List<Stream> streams,
    int pendingOperationCount) {

  /**
   * A stream that metadata still lists.
   *
   * @param completeBrokerIds the replicas that metadata counts on to hold the end
   * @param endPosition {@link Tile#OPEN_END} until the stream is closed
   */
  public record Stream(
      long streamId,
      List<ReplicaId> replicas,
      List<Integer> completeBrokerIds,
      long endPosition,
      List<Tile> tiles,
      long archiveId) {
    public Stream(
        long streamId,
        List<ReplicaId> replicas,
        List<Integer> completeBrokerIds,
        long endPosition,
        List<Tile> tiles) {
      this(streamId, replicas, completeBrokerIds, endPosition, tiles, /* archiveId= */ 0);
    }

    public boolean isArchived() {
      return archiveId != 0;
    }

    public List<Integer> brokerIds() {
      return ReplicaId.getBrokerIds(replicas);
    }
  }
}
