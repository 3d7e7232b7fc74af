package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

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
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Deletes the local copies of archived streams that are past their topic's local retention. */
final class ReleaseDriver {
  private static final int MAX_CANDIDATES_PER_TOPIC = 1024;

  private record Candidate(long closeElapsedNanos, long streamId) {}

  private static final Comparator<Candidate> OLDEST_FIRST =
      Comparator.comparingLong(Candidate::closeElapsedNanos).thenComparingLong(Candidate::streamId);

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final ArchiveVerifier verifier;
  private final Map<Long, TreeSet<Candidate>> candidatesByTopicId = new LinkedHashMap<>();

  ReleaseDriver(CoordinatorContext services) {
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.verifier = new ArchiveVerifier(services, this::releaseIfDue);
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
    candidatesByTopicId.keySet().forEach(this::checkDueStreams);
  }

  /**
   * Takes the status of a copy of an archived stream. It may be a released copy that has missed its
   * Delete, or a listed one whose blocks a lost log entry has released.
   */
  void onReplicaStatus(ClosedStream stream, ReplicaId sender, ReplicaStatus status) {
    if (stream.replicas().contains(sender)) {
      if (status.getState() == ReplicaStatus.State.INCOMPLETE
          && services.brokers().listHolderIds(stream).isEmpty()) {
        replaceReplicas(
            stream, stream.replicas().stream().filter(replica -> !replica.equals(sender)).toList());
      }
    } else if (stream.isReleased() && verifier.isDamaged(stream)) {
      if (status.getState() == ReplicaStatus.State.COMPLETE) {
        replaceReplicas(stream, List.of(sender));
      }
    } else if (stream.isReleased() && brokers.isWorking(sender.brokerId())) {
      services
          .proposer()
          .confirmLeadership(() -> deleteReleasedCopies(stream.streamId(), List.of(sender)));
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
      } else if (isDue(topic, stream)) {
        dueStreams.add(stream);
      } else {
        break;
      }
    }
    for (ClosedStream stream : Retention.removeSourcesOfOpens(topic, dueStreams)) {
      if (!verifier.requestCheck(stream)) {
        return;
      }
    }
  }

  private boolean isDue(Topic topic, ClosedStream stream) {
    return services.getElapsedNanos() - stream.closeElapsedNanos()
        >= topic.getLocalRetentionNanos();
  }

  private void releaseIfDue(ClosedStream stream) {
    Topic topic = requireNonNull(services.metadata().findTopic(stream.topicId()));
    if (!stream.isReleased()
        && isDue(topic, stream)
        && !Retention.removeSourcesOfOpens(topic, List.of(stream)).isEmpty()) {
      replaceReplicas(stream, List.of());
    }
  }

  private void replaceReplicas(ClosedStream stream, List<ReplicaId> replicas) {
    services
        .proposer()
        .propose(
            ChangeFactory.createReplaceReplicas(stream, replicas),
            () -> deleteReleasedCopies(stream.streamId(), stream.replicas()));
  }

  private void deleteReleasedCopies(long streamId, List<ReplicaId> copies) {
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    if (stream != null && stream.isReleased()) {
      copies.forEach(copy -> services.sender().sendRedundantCopyDelete(copy.brokerId(), stream));
    }
  }
}
