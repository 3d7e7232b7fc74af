package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.backup.BackupAge;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Health;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Adds the state of the archive to one shard's {@code health}. */
record ArchiveFindings(CoordinatorContext services, Health.Builder health) {
  /** Further damaged streams are reported once these are repaired or given up. */
  private static final int MAX_DAMAGE_FINDING_COUNT = 256;

  static boolean isLossAccepted(CoordinatorContext services, ClosedStream damagedStream) {
    return damagedStream.isReleased() && isDamageAccepted(services, damagedStream);
  }

  static boolean isDamageAccepted(CoordinatorContext services, ClosedStream damagedStream) {
    return services.brokers().getLosses().isKnownDamage(computeDamageId(damagedStream));
  }

  /** One shard reports what concerns the whole cluster. */
  void addBrokerErrors() {
    ArchiveBrokers brokers = new ArchiveBrokers(services);
    List<Integer> failingIds =
        brokers.listAliveIds().stream().filter(id -> !brokers.getError(id).isEmpty()).toList();
    if (!failingIds.isEmpty() && services.metadata().getShard() == 0) {
      addFinding(Health.Finding.Kind.ARCHIVE_FAILING, brokers.getError(failingIds.getFirst()))
          .addAllMissingBrokerIds(failingIds);
    }
  }

  void addSourceErrors(SourceReaders readers) {
    readers
        .findError()
        .ifPresent(
            error ->
                addFinding(Health.Finding.Kind.ARCHIVE_FAILING, error)
                    .addAllMissingBrokerIds(readers.listFailingIds()));
  }

  void addRestorePointAge(BackupAge age) {
    health
        .getShardsBuilder(0)
        .setRestorePointAgeMillis(TimeUnit.NANOSECONDS.toMillis(age.getAgeNanos()));
    if (age.isStalled() && !services.metadata().getTopics().isEmpty()) {
      addJobError("the shard's latest restore point is older than a minute");
    }
  }

  void addJobError(String error) {
    addFinding(Health.Finding.Kind.ARCHIVE_FAILING, error);
  }

  void addDamage(ArchiveVerifier verifier) {
    ArchiveBrokers brokers = new ArchiveBrokers(services);
    for (ClosedStream stream :
        verifier.listDamagedStreams().stream().limit(MAX_DAMAGE_FINDING_COUNT).toList()) {
      boolean isReadable = !services.brokers().listHolderIds(stream).isEmpty();
      Health.Finding.Builder finding =
          addHistoryFinding(
              isReadable
                  ? Health.Finding.Kind.ARCHIVE_FAILING
                  : Health.Finding.Kind.HISTORY_UNAVAILABLE,
              verifier.getError(stream),
              List.of(stream));
      if (isLossAccepted(services, stream)) {
        health.getShardsBuilder(0).getLossProgressBuilder().setPending(true);
      } else if (!isReadable) {
        // The acceptance names a broker. Without listed copies, any running one serves.
        finding
            .getWaitBuilder()
            .addAllBrokerIds(
                stream.isReleased()
                    ? brokers.listAliveIds().stream().limit(1).toList()
                    : ReplicaId.getBrokerIds(stream.replicas()))
            .setNeedsDataLoss(true)
            .addDamageIds(computeDamageId(stream));
      }
    }
  }

  /**
   * Keeps an acceptance from reporting that resending is safe. A finding that needs a further
   * acceptance does that too, and lets the command end at once.
   */
  void delayAcceptances() {
    if (health.getFindingsList().stream().noneMatch(each -> each.getWait().getNeedsDataLoss())) {
      health.getShardsBuilder(0).getLossProgressBuilder().setPending(true);
    }
  }

  /** The health is ok only once the archive is known to replace the lost copies. */
  void addUncheckedStreams(List<ClosedStream> streams) {
    streams.stream()
        .collect(Collectors.groupingBy(ClosedStream::topicId, TreeMap::new, Collectors.toList()))
        .forEach(
            (_, topicStreams) ->
                addHistoryFinding(
                    Health.Finding.Kind.HISTORY_UNDER_REPLICATED,
                    "local copies are lost, and their archived objects have not passed a check yet",
                    topicStreams));
  }

  /**
   * Adds the archived streams that no broker could serve without {@code stoppedIds}. They also keep
   * a decommission waiting.
   */
  void addStopFindings(ArchiveVerifier verifier, List<Integer> stoppedIds) {
    StopFindings findings = new StopFindings(services, verifier, stoppedIds);
    for (Topic topic : services.metadata().getTopics()) {
      List<ClosedStream> streams = findings.listDependentStreams(topic);
      if (!streams.isEmpty()) {
        // In the check of a stop, an error would mean that the shard has not answered.
        addHistoryFinding(Health.Finding.Kind.HISTORY_UNAVAILABLE, /* error= */ "", streams)
            .addAllMissingBrokerIds(stoppedIds);
        Health.Roles.Builder roles = health.getShardsBuilder(0).getRolesBuilder();
        roles.setClosedStreamCount(Math.max(roles.getClosedStreamCount(), streams.size()));
      }
    }
  }

  /** {@code streams} belong to one topic. */
  private Health.Finding.Builder addHistoryFinding(
      Health.Finding.Kind kind, String error, List<ClosedStream> streams) {
    List<Run> runs = streams.stream().flatMap(stream -> stream.runs().stream()).toList();
    return addFinding(kind, error)
        .setTopicName(
            requireNonNull(services.metadata().findTopic(streams.getFirst().topicId())).getName())
        .setStreamCount(streams.size())
        .addAllIntervals(IntervalSet.copyOf(runs.stream().map(Run::interval).toList()).toProto())
        .setStartPosition(runs.stream().mapToLong(Run::startPosition).min().orElse(0))
        .setEndPosition(streams.stream().mapToLong(ClosedStream::endPosition).max().orElse(0));
  }

  private Health.Finding.Builder addFinding(Health.Finding.Kind kind, String error) {
    return (kind == Health.Finding.Kind.ARCHIVE_FAILING
            ? health.addAdvisoriesBuilder()
            : health.addFindingsBuilder())
        .setKind(kind)
        .setShard(services.metadata().getShard())
        .setError(error);
  }

  private static long computeDamageId(ClosedStream stream) {
    return DeclaredLosses.computeDamageId(stream.streamId(), stream.archiveId());
  }
}
