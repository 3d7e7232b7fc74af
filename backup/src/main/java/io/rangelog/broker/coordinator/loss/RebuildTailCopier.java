package io.rangelog.broker.coordinator.loss;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.backup.RecordedHistory;
import io.rangelog.broker.coordinator.sealing.TailCopyDriver;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Returns to the brokers the blocks that only the latest restore point holds, of the streams that a
 * rebuild closes. The rebuild then lists the copies again.
 */
final class RebuildTailCopier {
  private record Target(
      StreamDescriptor descriptor, BackupTail tail, TailCopyDriver.Copies copies) {}

  private final CoordinatorContext services;
  private final TailCopyDriver driver;
  private final List<Target> targets = new ArrayList<>();
  private final Map<Long, Map<Integer, CopyList.Copy>> copiesByStreamId = new HashMap<>();
  private final Map<Long, Long> committedPositionsByStreamId = new HashMap<>();
  private final Set<Long> excludedStreamIds = new HashSet<>();
  private final Set<Long> deletedTopicIds = new HashSet<>();
  private final Map<String, Set<Long>> topicIdsByName = new HashMap<>();

  /** {@code inventory} must be complete for {@code brokerIds}, the remaining brokers. */
  RebuildTailCopier(
      CoordinatorContext services,
      TailCopyDriver driver,
      RecordedHistory point,
      CopyInventory inventory,
      List<Integer> brokerIds,
      Collection<CopyList.Copy> archivedCopies) {
    this.services = services;
    this.driver = driver;
    services
        .metadata()
        .getTopics()
        .forEach(topic -> addTopicName(topic.getName(), topic.getTopicId()));
    archivedCopies.forEach(copy -> excludedStreamIds.add(copy.getStream().getStreamId()));
    brokerIds.forEach(id -> inventory.getPages(id).forEach(page -> addPage(id, page)));
    for (RecordedHistory.Entry entry : point.getEntries()) {
      BackupTail tail = point.getTail(entry.stream().getStreamId());
      if (isNeeded(entry, tail)) {
        committedPositionsByStreamId.put(
            tail.getStreamId(), tail.getPartsList().getLast().getLastPosition());
        addTarget(point, entry, tail);
      }
    }
  }

  /** Returns whether the backup has blocks that no broker has listed. */
  boolean hasTargets() {
    return !targets.isEmpty();
  }

  /** Returns the end of each usable tail, by stream ID. A backup has only committed blocks. */
  Map<Long, Long> getCommittedPositions() {
    return committedPositionsByStreamId;
  }

  /** Starts or repeats the copies, and returns whether all have ended. */
  boolean advanceCopies() {
    boolean isFinished = true;
    for (Target target : targets) {
      isFinished &=
          driver.advanceCopy(
              target.tail(),
              target.copies(),
              (id, parts) -> services.sender().sendTailCopy(id, target.descriptor(), parts));
    }
    return isFinished;
  }

  void onReplicaStatus(ReplicaId sender, ReplicaStatus status) {
    driver.onReplicaStatus(sender, status);
  }

  private void addPage(int brokerId, CopyList page) {
    excludedStreamIds.addAll(page.getDeletedStreamIdsList());
    deletedTopicIds.addAll(page.getDeletedTopicIdsList());
    for (CopyList.Copy copy : page.getCopiesList()) {
      StreamDescriptor stream = copy.getStream();
      copiesByStreamId
          .computeIfAbsent(stream.getStreamId(), _ -> new TreeMap<>())
          .put(brokerId, copy);
      addTopicName(stream.getTopic().getName(), stream.getTopicId());
      // An earlier loss may have replaced the blocks of the backup with a filler.
      if (copy.getClosure().getRunsList().stream().anyMatch(SealedRun::getLost)) {
        excludedStreamIds.add(stream.getStreamId());
      }
    }
  }

  private void addTopicName(String name, long topicId) {
    topicIdsByName.computeIfAbsent(name, _ -> new HashSet<>()).add(topicId);
  }

  private boolean isNeeded(RecordedHistory.Entry entry, BackupTail tail) {
    ShardMetadata metadata = services.metadata();
    long streamId = tail.getStreamId();
    Set<Long> namesakeIds = topicIdsByName.getOrDefault(entry.topic().getName(), Set.of());
    return tail.getLastRecordPosition() > 0
        && entry.stream().getArchiveId() == 0
        && tail.getLossEpoch() == 0
        && streamId < metadata.getLossFloorId()
        && (streamId >= metadata.getFirstForgottenStreamId()
            || metadata.findOpenStream(streamId) != null)
        && !excludedStreamIds.contains(streamId)
        && !deletedTopicIds.contains(entry.topicId())
        // A topic that only the backup knows must not replace one of the disks.
        && (namesakeIds.contains(entry.topicId()) || deletedTopicIds.containsAll(namesakeIds));
  }

  private void addTarget(RecordedHistory point, RecordedHistory.Entry entry, BackupTail tail) {
    TailCopyDriver.Copies copies =
        describeCopies(copiesByStreamId.getOrDefault(tail.getStreamId(), Map.of()));
    if (!copies.needsTail(tail)) {
      return;
    }
    StreamDescriptor.Builder descriptor =
        StreamDescriptor.newBuilder()
            .setStreamId(tail.getStreamId())
            .setTopicId(entry.topicId())
            .setTopic(entry.topic())
            .addAllArchiveGenerations(point.getGenerations().laterGenerations());
    // The point's recovery log may be older than an open marker, so it excludes no recovery.
    descriptor.getTopicBuilder().getRecoveryLogBuilder().clearCompleteAfterStreamId();
    targets.add(new Target(descriptor.build(), tail, copies));
  }

  /** A copy whose damage hides its markers counts only as far as it has been read. */
  private static TailCopyDriver.Copies describeCopies(Map<Integer, CopyList.Copy> copies) {
    Comparator<CopyList.Copy> order =
        Comparator.comparingLong(CopyList.Copy::getLastPosition)
            .thenComparing(copy -> !copy.hasIntactPrefix());
    List<Map.Entry<Integer, CopyList.Copy>> holders =
        copies.entrySet().stream().sorted(Map.Entry.comparingByValue(order.reversed())).toList();
    return new TailCopyDriver.Copies(
        copies.values().stream()
            .map(StreamCopySummary::trimToIntactPrefix)
            .mapToLong(CopyList.Copy::getLastPosition)
            .max()
            .orElse(0),
        holders.stream().map(Map.Entry::getKey).toList(),
        holders.stream()
            .filter(holder -> holder.getValue().hasIntactPrefix())
            .map(Map.Entry::getKey)
            .toList(),
        !holders.isEmpty() && holders.getFirst().getValue().hasIntactPrefix());
  }
}
