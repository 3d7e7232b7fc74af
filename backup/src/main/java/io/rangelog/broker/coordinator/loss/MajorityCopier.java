package io.rangelog.broker.coordinator.loss;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.SurvivingCopies;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Copies each forgotten stream that no copy knows to be closed to a majority of its remaining
 * brokers. Its last blocks may be uncommitted, and must not be served from a single disk.
 */
public final class MajorityCopier {
  private record Target(StreamDescriptor descriptor, SurvivingCopies copies) {}

  private final CoordinatorContext services;
  private final Map<Long, Target> targetsByStreamId = new TreeMap<>();

  /** {@code inventory} must be complete for {@code brokerIds}, the remaining brokers. */
  public MajorityCopier(
      CoordinatorContext services, CopyInventory inventory, List<Integer> brokerIds) {
    this.services = services;
    List<CopyList> pages =
        brokerIds.stream().flatMap(id -> inventory.getPages(id).stream()).toList();
    Set<Long> endedStreamIds = new HashSet<>();
    Set<Long> deletedTopicIds = new HashSet<>();
    for (CopyList page : pages) {
      endedStreamIds.addAll(page.getDeletedStreamIdsList());
      deletedTopicIds.addAll(page.getDeletedTopicIdsList());
      for (CopyList.Copy copy : page.getCopiesList()) {
        StreamDescriptor stream = copy.getStream();
        if (copy.hasClosure()) {
          endedStreamIds.add(stream.getStreamId());
        } else if (stream.hasTopic()
            && stream.getStreamId() >= services.metadata().getFirstForgottenStreamId()) {
          targetsByStreamId.computeIfAbsent(
              stream.getStreamId(), _ -> createTarget(stream, brokerIds));
        }
      }
    }
    targetsByStreamId.keySet().removeAll(endedStreamIds);
    targetsByStreamId
        .values()
        .removeIf(target -> deletedTopicIds.contains(target.descriptor().getTopicId()));
  }

  public void onReplicaStatus(ReplicaId sender, ReplicaStatus status) {
    Target target = targetsByStreamId.get(status.getStreamId());
    if (target != null && status.getState() != ReplicaStatus.State.LEADER_SUSPECTED) {
      target.copies().putStatus(sender, status);
    }
  }

  public boolean isFinished() {
    return listCopies().allMatch(SurvivingCopies::isHeldByMajority);
  }

  /** Asks for the missing statuses, and then has the lagging copies fetch. */
  public void sendCommands() {
    for (Target target : targetsByStreamId.values()) {
      StreamCommand.Builder command = StreamCommand.newBuilder().setStream(target.descriptor());
      List<Integer> brokerIds = target.copies().getAwaitedBrokerIds();
      if (brokerIds.isEmpty()) {
        brokerIds = target.copies().getLaggingBrokerIds();
        command.getCopyBuilder().setThroughPosition(target.copies().getEndPosition());
      } else {
        command.setFence(StreamCommand.Fence.getDefaultInstance());
      }
      brokerIds.forEach(brokerId -> services.sender().sendCommand(brokerId, command.build()));
    }
  }

  public Stream<SurvivingCopies> listCopies() {
    return targetsByStreamId.values().stream().map(Target::copies);
  }

  private Target createTarget(StreamDescriptor stream, List<Integer> brokerIds) {
    List<ReplicaId> disks =
        stream.getReplicasList().stream()
            .map(replica -> replica.getEndpoint().getBrokerId())
            .filter(brokerIds::contains)
            .map(services.brokers()::getReplicaId)
            .toList();
    return new Target(stream, new SurvivingCopies(services.brokers(), disks));
  }
}
