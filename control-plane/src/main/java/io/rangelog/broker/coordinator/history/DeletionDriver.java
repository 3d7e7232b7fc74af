package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingDeletion;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Backoff;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a topic's deletion, which frees its name, once none of its streams can commit. Until
 * then a producer behind a partition could get acknowledgements from the deleted topic while a new
 * one has its name. Only replies and declared losses count as evidence.
 */
public final class DeletionDriver {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionDriver.class);
  private static final long MIN_WARNING_DELAY_NANOS = 5_000_000_000L;
  private static final long MAX_WARNING_DELAY_NANOS = 600_000_000_000L;

  private final CoordinatorContext services;
  private final PollTimer pollTimer;
  private final Map<Long, Deletion> deletionsByTopicId = new LinkedHashMap<>();

  private final class Deletion {
    final long startNanos = services.getElapsedNanos();
    final Backoff warningBackoff =
        new Backoff(services.loop(), MIN_WARNING_DELAY_NANOS, MAX_WARNING_DELAY_NANOS);
    final PendingDeletion pending;
    final Set<Copy> stoppedCopies = new HashSet<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long warningNanos = startNanos + warningBackoff.computeNextDelayNanos();
    boolean proposed;

    Deletion(PendingDeletion pending) {
      this.pending = pending;
    }
  }

  private record Copy(long streamId, ReplicaId replica) {}

  public DeletionDriver(CoordinatorContext services) {
    this.services = services;
    this.pollTimer =
        new PollTimer(
            services.loop(),
            services.config().seal().responseTimeoutNanos(),
            this::advanceDeletions);
  }

  /** Starts the pending deletions of the metadata that this coordinator has not seen yet. */
  public void startDeletions() {
    services.metadata().getPendingDeletions().forEach(this::getOrStartDeletion);
  }

  /**
   * Runs {@code callback} once no deletion of {@code name} is pending. If that takes longer than
   * the response timeout, {@code responder} gets a retryable failure instead.
   */
  public void runAfterDeletion(
      String name, Consumer<ControlResponse> responder, Runnable callback) {
    PendingDeletion pending = services.metadata().findPendingDeletion(name);
    if (pending == null) {
      callback.run();
      return;
    }
    Deletion deletion = getOrStartDeletion(pending);
    deletion.callbacks.add(callback);
    services
        .loop()
        .schedule(
            services.config().seal().responseTimeoutNanos(),
            () -> {
              if (deletion.callbacks.remove(callback)) {
                responder.accept(
                    Responses.createFailure(StatusCode.UNAVAILABLE, describeWait(deletion)));
              }
            });
  }

  /** Takes any replica status. A copy that has reported a state other than active stays stopped. */
  public void onReplicaStatus(BrokerIdentity sender, ReplicaStatus status) {
    Deletion deletion = deletionsByTopicId.get(status.getTopicId());
    if (deletion != null && status.getState() != ReplicaStatus.State.LEADER_SUSPECTED) {
      deletion.stoppedCopies.add(new Copy(status.getStreamId(), ReplicaId.fromIdentity(sender)));
      finishIfStopped(deletion);
    }
  }

  /** Adds the deletions that have waited longer than a reply takes to a health report. */
  public ControlResponse addFindings(ControlResponse healthResponse) {
    ControlResponse.Builder response = healthResponse.toBuilder();
    long maxStartNanos =
        services.getElapsedNanos() - services.config().seal().responseTimeoutNanos();
    for (Deletion deletion : deletionsByTopicId.values()) {
      DiskWait wait = createWait(deletion);
      if (deletion.startNanos <= maxStartNanos && wait.getBrokerIdsCount() > 0) {
        response
            .getHealthBuilder()
            .addFindingsBuilder()
            .setKind(Finding.Kind.DELETION_PENDING)
            .setShard(services.metadata().getShard())
            .setTopicName(deletion.pending.getName())
            .setStreamCount(deletion.pending.getStreamsCount())
            .addAllMissingBrokerIds(wait.getBrokerIdsList())
            .setWait(wait);
      }
    }
    return response.build();
  }

  private Deletion getOrStartDeletion(PendingDeletion pending) {
    Deletion deletion = deletionsByTopicId.get(pending.getTopicId());
    if (deletion == null) {
      deletion = new Deletion(pending);
      deletionsByTopicId.put(pending.getTopicId(), deletion);
      sendFences(deletion);
      pollTimer.ensureScheduled();
    }
    return deletion;
  }

  private boolean advanceDeletions() {
    for (Deletion deletion : deletionsByTopicId.values()) {
      sendFences(deletion);
      finishIfStopped(deletion);
      if (!deletion.proposed && services.getElapsedNanos() >= deletion.warningNanos) {
        deletion.warningNanos += deletion.warningBackoff.computeNextDelayNanos();
        LOG.warn(
            "The streams of the deleted topic {} {}",
            deletion.pending.getName(),
            services.brokers().describeWait(createWait(deletion)));
      }
    }
    return !deletionsByTopicId.isEmpty();
  }

  private void sendFences(Deletion deletion) {
    for (PendingDeletion.Stream stream : deletion.pending.getStreamsList()) {
      for (int brokerId : findAwaitedBrokerIds(deletion, stream)) {
        services.sender().sendFence(brokerId, deletion.pending.getTopicId(), stream);
      }
    }
  }

  private void finishIfStopped(Deletion deletion) {
    PendingDeletion pending = deletion.pending;
    if (deletion.proposed
        || !pending.getStreamsList().stream()
            .allMatch(stream -> findAwaitedBrokerIds(deletion, stream).isEmpty())) {
      return;
    }
    deletion.proposed = true;
    Change.FinishDeletion.Builder change =
        Change.FinishDeletion.newBuilder()
            .setName(pending.getName())
            .setTopicId(pending.getTopicId());
    services
        .proposer()
        .propose(
            Change.newBuilder().setFinishDeletion(change),
            () -> {
              deletionsByTopicId.remove(pending.getTopicId());
              List<Runnable> callbacks = List.copyOf(deletion.callbacks);
              deletion.callbacks.clear();
              callbacks.forEach(Runnable::run);
            });
  }

  /** Returns the brokers that could still commit a block together, or none. */
  private List<Integer> findAwaitedBrokerIds(Deletion deletion, PendingDeletion.Stream stream) {
    List<ReplicaId> replicas = ReplicaId.fromProtos(stream.getMembers().getReplicasList());
    List<Long> incarnations = stream.getMembers().getFollowerIncarnationsList();
    List<ReplicaId> active =
        IntStream.range(0, replicas.size())
            .filter(
                index ->
                    index == 0
                        || index > incarnations.size()
                        || incarnations.get(index - 1) != OpenStream.NO_INCARNATION)
            .mapToObj(replicas::get)
            .filter(replica -> !services.brokers().isDeclaredLost(replica))
            .filter(
                replica ->
                    !deletion.stoppedCopies.contains(new Copy(stream.getStreamId(), replica)))
            .toList();
    boolean canCommit = active.contains(replicas.getFirst()) && 2 * active.size() > replicas.size();
    return canCommit ? ReplicaId.getBrokerIds(active) : List.of();
  }

  private DiskWait createWait(Deletion deletion) {
    SortedSet<Integer> brokerIds = new TreeSet<>();
    deletion
        .pending
        .getStreamsList()
        .forEach(stream -> brokerIds.addAll(findAwaitedBrokerIds(deletion, stream)));
    return DiskWait.newBuilder().addAllBrokerIds(brokerIds).build();
  }

  private String describeWait(Deletion deletion) {
    return "the deletion of topic '%s' waits for the brokers that may still accept its records. Its streams %s"
        .formatted(
            deletion.pending.getName(), services.brokers().describeWait(createWait(deletion)));
  }
}
