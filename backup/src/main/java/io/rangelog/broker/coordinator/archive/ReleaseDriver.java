package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.ChangeFactory;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Retention;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Deletes the local copies of archived streams that are past their topic's local retention, and
 * drops the lost ones instead of repairing them. Each such step follows a check of the objects, and
 * two brokers make that check if no running copy remains.
 */
final class ReleaseDriver {
  private static final int MAX_CANDIDATES_PER_TOPIC = 1024;

  private record Candidate(long closeElapsedNanos, long streamId) {}

  /**
   * The copies of one stream that wait for a check, besides the retired ones.
   *
   * @param incompleteReplicas listed copies that no running broker can complete
   * @param unlistedCopies of a released stream
   */
  private record Pruning(Set<ReplicaId> incompleteReplicas, Set<ReplicaId> unlistedCopies) {}

  private static final Comparator<Candidate> OLDEST_FIRST =
      Comparator.comparingLong(Candidate::closeElapsedNanos).thenComparingLong(Candidate::streamId);

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final ArchiveVerifier verifier;
  private final Map<Long, TreeSet<Candidate>> candidatesByTopicId = new LinkedHashMap<>();
  private final Map<Long, Pruning> pruningsByStreamId = new LinkedHashMap<>();

  ReleaseDriver(
      CoordinatorContext services, CheckJobs checks, Consumer<ClosedStream> damageListener) {
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.verifier = new ArchiveVerifier(services, checks, this::onVerified, damageListener);
  }

  ArchiveVerifier getVerifier() {
    return verifier;
  }

  void addIfReleasable(ClosedStream stream) {
    if (stream.isArchived() && !stream.isReleased()) {
      candidatesByTopicId
          .computeIfAbsent(stream.topicId(), _ -> new TreeSet<>(OLDEST_FIRST))
          .add(new Candidate(stream.closeElapsedNanos(), stream.streamId()));
    }
  }

  void onInterval() {
    candidatesByTopicId
        .keySet()
        .removeIf(topicId -> services.metadata().findTopic(topicId) == null);
    pruningsByStreamId.keySet().removeIf(streamId -> !isArchived(streamId));
    if (brokers.hasUnconfirmedStore()) {
      return;
    }
    for (ClosedStream stream : listPrunedStreams()) {
      verifier.requestCheck(stream);
      if (verifier.isDamaged(stream)) {
        pruneIfUnrepairable(stream);
      }
    }
    candidatesByTopicId.keySet().forEach(this::checkDueStreams);
  }

  /**
   * Takes an archived stream that lists a lost or leaving copy. Returns false if it needs a repair
   * as if it had no archive: to save its last running copy, or because the store fails.
   */
  boolean replaceRepair(ClosedStream stream) {
    if (brokers.listWorkingIds().isEmpty()
        || (!services.brokers().listHolderIds(stream).isEmpty() && !hasStayingHolder(stream))) {
      return false;
    }
    if (!listRetainedReplicas(stream).equals(stream.replicas())) {
      getPruning(stream);
    }
    return true;
  }

  /** Returns the streams that have lost a copy, and whose objects have not passed a check since. */
  List<ClosedStream> listUncheckedStreams() {
    return listPrunedStreams().stream()
        .filter(stream -> stream.replicas().stream().anyMatch(this::isRetired))
        .toList();
  }

  /**
   * Takes the status of a copy of an archived stream. It may be a released copy that has missed its
   * Delete, or a listed one whose blocks a lost log entry has released.
   */
  void onReplicaStatus(ClosedStream stream, ReplicaId sender, ReplicaStatus status) {
    if (stream.replicas().contains(sender)) {
      if (status.getState() == ReplicaStatus.State.INCOMPLETE
          && services.brokers().listHolderIds(stream).isEmpty()) {
        getPruning(stream).incompleteReplicas().add(sender);
      }
    } else if (stream.isReleased() && status.getState() != ReplicaStatus.State.ABSENT) {
      boolean isNeeded =
          verifier.isDamaged(stream)
              || (!isDue(stream) && !services.brokers().getView().isLeaving(sender.brokerId()));
      if (isNeeded && status.getState() == ReplicaStatus.State.COMPLETE) {
        services.proposer().propose(ChangeFactory.createReplaceReplicas(stream, List.of(sender)));
      } else {
        getPruning(stream).unlistedCopies().add(sender);
      }
    }
  }

  private void checkDueStreams(long topicId) {
    Topic topic = services.metadata().findTopic(topicId);
    TreeSet<Candidate> candidates = candidatesByTopicId.get(topicId);
    if (topic == null || candidates == null) {
      return;
    }
    List<ClosedStream> dueStreams = new ArrayList<>();
    for (Iterator<Candidate> iterator = candidates.iterator();
        iterator.hasNext() && dueStreams.size() < MAX_CANDIDATES_PER_TOPIC; ) {
      ClosedStream stream = services.metadata().findClosedStream(iterator.next().streamId());
      if (stream == null || !stream.isArchived() || stream.isReleased()) {
        iterator.remove();
      } else if (isDue(stream)) {
        dueStreams.add(stream);
      } else {
        break;
      }
    }
    Retention.removeSourcesOfOpens(topic, dueStreams).forEach(verifier::requestCheck);
  }

  private boolean isDue(ClosedStream stream) {
    return services.getElapsedNanos() - stream.closeElapsedNanos()
        >= getTopic(stream).getLocalRetentionNanos();
  }

  /** Returns whether another broker must check the stream first. */
  private boolean onVerified(ClosedStream stream, boolean isConfirmed) {
    boolean isReleasable =
        !stream.isReleased()
            && isDue(stream)
            && !Retention.removeSourcesOfOpens(getTopic(stream), List.of(stream)).isEmpty();
    Pruning pruning = pruningsByStreamId.get(stream.streamId());
    if (brokers.hasUnconfirmedStore() || (!isReleasable && pruning == null)) {
      return false;
    }
    if (!isConfirmed && (isReleasable || !hasStayingHolder(stream))) {
      return true;
    }
    List<ReplicaId> replicas = isReleasable ? List.of() : listRetainedReplicas(stream);
    List<ReplicaId> copies = new ArrayList<>(stream.replicas());
    if (pruning != null) {
      copies.addAll(pruning.unlistedCopies());
      pruningsByStreamId.remove(stream.streamId());
    }
    Runnable deleteCopies = () -> deleteReleasedCopies(stream, copies);
    if (replicas.equals(stream.replicas())) {
      services.proposer().confirmLeadership(deleteCopies);
    } else {
      services
          .proposer()
          .propose(ChangeFactory.createReplaceReplicas(stream, replicas), deleteCopies);
    }
    return false;
  }

  /**
   * Only a stream without listed copies can be given up. This deletes no copy, and one that returns
   * complete is listed again. Several incomplete copies may still complete each other.
   */
  private void pruneIfUnrepairable(ClosedStream stream) {
    List<ReplicaId> remaining =
        stream.replicas().stream().filter(replica -> !isRetired(replica)).toList();
    if (remaining.size() <= 1 || ArchiveFindings.isDamageAccepted(services, stream)) {
      remaining = listRetainedReplicas(stream);
    }
    if (remaining.isEmpty() && !stream.isReleased()) {
      services.proposer().propose(ChangeFactory.createReplaceReplicas(stream, remaining));
    }
  }

  /** The copy of a broker that is only down stays listed until its release. */
  private List<ReplicaId> listRetainedReplicas(ClosedStream stream) {
    Pruning pruning = pruningsByStreamId.get(stream.streamId());
    Set<ReplicaId> incomplete =
        pruning != null && services.brokers().listHolderIds(stream).isEmpty()
            ? pruning.incompleteReplicas()
            : Set.of();
    boolean hasStayingHolder = hasStayingHolder(stream);
    return stream.replicas().stream()
        .filter(replica -> !isRetired(replica))
        .filter(
            replica -> !incomplete.contains(replica) || stream.completeReplicas().contains(replica))
        .filter(
            replica ->
                !hasStayingHolder || !services.brokers().getView().isLeaving(replica.brokerId()))
        .toList();
  }

  private boolean hasStayingHolder(ClosedStream stream) {
    BrokerTracker tracker = services.brokers();
    return tracker.listHolderIds(stream).stream()
        .anyMatch(id -> !tracker.getView().isLeaving(id) && !isRetired(tracker.getReplicaId(id)));
  }

  private boolean isRetired(ReplicaId replica) {
    return !services.brokers().getCurrentReplica(replica).equals(replica)
        || services.brokers().isDeclaredLost(replica);
  }

  private Pruning getPruning(ClosedStream stream) {
    return pruningsByStreamId.computeIfAbsent(
        stream.streamId(), _ -> new Pruning(new LinkedHashSet<>(), new LinkedHashSet<>()));
  }

  private List<ClosedStream> listPrunedStreams() {
    return pruningsByStreamId.keySet().stream()
        .map(services.metadata()::findClosedStream)
        .filter(Objects::nonNull)
        .filter(ClosedStream::isArchived)
        .toList();
  }

  private boolean isArchived(long streamId) {
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    return stream != null && stream.isArchived();
  }

  private Topic getTopic(ClosedStream stream) {
    return requireNonNull(services.metadata().findTopic(stream.topicId()));
  }

  private void deleteReleasedCopies(ClosedStream verified, List<ReplicaId> copies) {
    ClosedStream stream = services.metadata().findClosedStream(verified.streamId());
    if (stream != null && stream.isReleased() && stream.archiveId() == verified.archiveId()) {
      copies.forEach(copy -> services.sender().sendRedundantCopyDelete(copy.brokerId(), stream));
    }
  }
}
