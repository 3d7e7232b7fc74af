package io.rangelog.simulator.checker;

import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.protocol.ShardIds;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.HashSet;
import java.util.Set;

/** Promise 1 on the disks: a majority of a stream's replicas holds what the stream must keep. */
final class DiskChecker implements ClusterListener {
  private final ClusterModel model;

  /** A declared loss has left one copy of each, and repair has not completed a second yet. */
  private final Set<StreamModel> singleCopyStreams = new HashSet<>();

  DiskChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onDurableSuffixLost(int brokerId, StreamModel stream, long recoveredPosition) {
    throw new Violation(
        Property.P1,
        "broker %d recovered %s through %d, but had synced it through %d",
        brokerId,
        stream,
        recoveredPosition,
        stream.getDurablePosition(brokerId));
  }

  @Override
  public void onStreamChange(StreamModel stream, TopicView.Stream previous) {
    if (previous.endPosition() == Tile.OPEN_END
        && isRecoveredWithLoss(stream)
        && stream.isCopyingBlockedByDamage()) {
      // As in a rebuild, this one closure keeps the blocks behind the damaged one.
      singleCopyStreams.add(stream);
    }
    checkClosedStream(stream);
  }

  @Override
  public void onDelete(int brokerId, StreamModel stream) {
    if (!stream.isRemoved()
        && stream.getMetadata().brokerIds().contains(brokerId)
        && stream.getDurablePosition(brokerId) > 0
        && !isUncountedSurplus(brokerId, stream)) {
      throw new Violation(Property.P1, "broker %d deleted its listed copy of %s", brokerId, stream);
    }
  }

  /** A Delete may be in flight when a broker is listed again. Nothing may rely on its copy yet. */
  private static boolean isUncountedSurplus(int brokerId, StreamModel stream) {
    return stream.wasUnlisted(brokerId)
        && !stream.getMetadata().completeBrokerIds().contains(brokerId)
        && stream.getMetadata().brokerIds().stream()
                .filter(other -> other != brokerId && stream.isCompleteOrLost(other))
                .count()
            >= stream.getMajoritySize();
  }

  void checkReplicas() {
    model.getStreams().forEach(this::checkClosedStream);
    checkRefusals();
  }

  private void checkRefusals() {
    if (model.getHistory().getImpairments().stream()
        .anyMatch(impairment -> impairment.description().endsWith("FULL_DISK"))) {
      return;
    }
    for (SentRecord record : model.getHistory().getRecords()) {
      if (record.isRefusedForSpace()) {
        throw new Violation(
            Property.P5, "%s was refused for lack of space, but no disk was filled", record);
      }
    }
  }

  /** A declaration about a broker that still exists spares its present disk. */
  private boolean isDeclaredLost(ReplicaId replica) {
    String host = Hosts.formatBrokerHost(replica.brokerId());
    return model.getHistory().hasDeclarationRequest(host)
        && (replica.diskId() != model.getDiskId(replica.brokerId())
            || model.getHistory().getUndeclaredLosses().stream()
                .anyMatch(destruction -> destruction.hosts().contains(host)));
  }

  private boolean isRebuilding(StreamModel stream) {
    return model.getHistory().isLossAccepted()
        && model.isReconciling(ShardIds.getShard(stream.getStreamId()));
  }

  /** Returns whether the closure of {@code stream} reports a possible loss above its end. */
  private boolean isRecoveredWithLoss(StreamModel stream) {
    return model.getHistory().isLossAccepted()
        && stream.getMetadata().tiles().stream()
            .anyMatch(tile -> tile.lost() && tile.endPosition() > stream.getEndPosition());
  }

  private void checkClosedStream(StreamModel stream) {
    if (!stream.isClosed() || stream.isRemoved()) {
      return;
    }
    for (int brokerId : stream.getMetadata().completeBrokerIds()) {
      if (!stream.isCompleteOrLost(brokerId)) {
        throw new Violation(
            Property.P1, "broker %d is marked complete, but lacks the end of %s", brokerId, stream);
      }
    }
    if (stream.getMetadata().isArchived()) {
      // ArchiveFaults checks its objects.
      return;
    }
    long holderCount = stream.countCompleteOrLostReplicas();
    long undeclaredCount =
        stream.getMetadata().replicas().stream()
            .filter(replica -> !isDeclaredLost(replica))
            .count();
    if (holderCount >= stream.getMajoritySize()) {
      singleCopyStreams.remove(stream);
    } else if (undeclaredCount < stream.getMajoritySize()) {
      singleCopyStreams.add(stream);
    } else if (isRebuilding(stream) && stream.isCopyingBlockedByDamage()) {
      // A rebuild keeps the blocks behind the damaged one, since a lost disk may have held them
      // too.
      singleCopyStreams.add(stream);
    }
    if (holderCount < (singleCopyStreams.contains(stream) ? 1 : stream.getMajoritySize())) {
      throw new Violation(
          Property.P1,
          "%s is closed at %d, which only %d replicas hold",
          stream,
          stream.getEndPosition(),
          holderCount);
    }
  }
}
