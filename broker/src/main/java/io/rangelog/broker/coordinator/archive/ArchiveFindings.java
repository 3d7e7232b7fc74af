package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Health;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Adds the state of the archive to one shard's {@code health}. */
record ArchiveFindings(CoordinatorContext services, Health.Builder health) {
  /** Further damaged streams are reported once these are repaired or given up. */
  private static final int MAX_DAMAGE_FINDING_COUNT = 256;

  static boolean isLossAccepted(CoordinatorContext services, ClosedStream damagedStream) {
    return damagedStream.isReleased()
        && services.brokers().getLosses().isKnownDamage(computeDamageId(damagedStream));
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

  void addRestorePointAge(long ageNanos) {
    health.getShardsBuilder(0).setRestorePointAgeMillis(TimeUnit.NANOSECONDS.toMillis(ageNanos));
    if (ageNanos > TimeUnit.MINUTES.toNanos(1) && !services.metadata().getTopics().isEmpty()) {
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
          addFinding(
                  isReadable
                      ? Health.Finding.Kind.ARCHIVE_FAILING
                      : Health.Finding.Kind.HISTORY_UNAVAILABLE,
                  verifier.getError(stream))
              .setTopicName(
                  requireNonNull(services.metadata().findTopic(stream.topicId())).getName())
              .setStreamCount(1)
              .addAllIntervals(
                  IntervalSet.copyOf(stream.runs().stream().map(Run::interval).toList()).toProto())
              .setStartPosition(
                  stream.runs().stream().mapToLong(Run::startPosition).min().orElse(0))
              .setEndPosition(stream.endPosition());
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
