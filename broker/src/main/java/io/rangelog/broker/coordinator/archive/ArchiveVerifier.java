package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveChange.SetDamage;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has brokers check the objects of archived streams, and records in Raft which are damaged or
 * missing. An acceptance covers only the damage that the health lists, so no later coordinator may
 * forget it.
 */
final class ArchiveVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveVerifier.class);
  private static final int MAX_CHECKS_PER_BROKER = 4;

  private record Check(int brokerId, long jobId, long replyNanos) {}

  private record Damage(String error, long checkNanos) {}

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final long timeoutNanos;
  private final Consumer<ClosedStream> onVerified;
  private final Map<ArchiveRef, Check> checksByArchive = new LinkedHashMap<>();
  private final Map<ArchiveRef, Damage> damageByArchive = new LinkedHashMap<>();
  private final Set<ArchiveRef> suspectedArchives = new LinkedHashSet<>();

  ArchiveVerifier(CoordinatorContext services, Consumer<ClosedStream> onVerified) {
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.timeoutNanos = services.config().seal().prepareTimeoutNanos();
    this.onVerified = onVerified;
    long outdatedNanos = services.getElapsedNanos() - timeoutNanos;
    getRecordedDamage()
        .forEach(
            (archive, change) ->
                damageByArchive.put(
                    archive, new Damage(change.getSetDamage().getError(), outdatedNanos)));
  }

  /** Has every archived stream checked that can be uploaded again from its local copies. */
  void suspectStreamsWithCopies() {
    services.metadata().getTopics().stream()
        .flatMap(topic -> topic.listStreamsWithCopies().stream())
        .filter(ClosedStream::isArchived)
        .forEach(stream -> suspectedArchives.add(stream.getArchive()));
  }

  /** Returns whether a suspected stream has been neither verified nor uploaded again. */
  boolean hasSuspectedStreams() {
    return !suspectedArchives.isEmpty();
  }

  boolean isDamaged(ClosedStream stream) {
    return damageByArchive.containsKey(stream.getArchive());
  }

  String getError(ClosedStream damagedStream) {
    return requireNonNull(damageByArchive.get(damagedStream.getArchive())).error();
  }

  List<ClosedStream> listDamagedStreams() {
    return damageByArchive.keySet().stream()
        .map(this::findStream)
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Returns false if no broker can take a further check. A recent check of damage is not repeated.
   */
  boolean requestCheck(ClosedStream stream) {
    Damage damage = damageByArchive.get(stream.getArchive());
    if (checksByArchive.containsKey(stream.getArchive())
        || (damage != null && services.getElapsedNanos() - damage.checkNanos() < timeoutNanos)) {
      return true;
    }
    List<Integer> brokerIds = brokers.listWorkingIds();
    if (checksByArchive.size() >= brokerIds.size() * MAX_CHECKS_PER_BROKER) {
      return false;
    }
    Check check =
        new Check(
            brokers.selectRandomId(brokerIds),
            services.loop().getRandom().nextLong(),
            services.getElapsedNanos());
    checksByArchive.put(stream.getArchive(), check);
    sendCommand(stream, check);
    return true;
  }

  void onInterval() {
    long minReplyNanos = services.getElapsedNanos() - timeoutNanos;
    checksByArchive
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().replyNanos() < minReplyNanos
                    || findStream(entry.getKey()).isEmpty());
    checksByArchive.forEach(
        (archive, check) -> sendCommand(findStream(archive).orElseThrow(), check));
    damageByArchive.keySet().removeIf(archive -> findStream(archive).isEmpty());
    suspectedArchives.removeIf(
        archive -> findStream(archive).map(ClosedStream::isReleased).orElse(true));
    for (ArchiveRef archive : suspectedArchives) {
      if (!damageByArchive.containsKey(archive)
          && !requestCheck(findStream(archive).orElseThrow())) {
        break;
      }
    }
    // An operator may have restored the objects.
    listDamagedStreams().forEach(this::requestCheck);
  }

  void onStatus(ClosedStream stream, ArchiveStatus status) {
    ArchiveRef archive = stream.getArchive();
    Check check = checksByArchive.get(archive);
    if (status.getJobId() == 0) {
      requestCheck(stream);
    }
    if (check == null || check.jobId() != status.getJobId()) {
      return;
    }
    checksByArchive.remove(archive);
    switch (status.getState()) {
      case RUNNING ->
          checksByArchive.put(
              archive, new Check(check.brokerId(), check.jobId(), services.getElapsedNanos()));
      case SUCCEEDED -> {
        damageByArchive.remove(archive);
        if (getRecordedDamage().containsKey(archive)) {
          proposeDamage(archive, SetDamage.getDefaultInstance(), () -> {});
        }
        suspectedArchives.remove(archive);
        onVerified.accept(stream);
      }
      case DAMAGED -> recordDamage(archive, status.getError());
      case FAILED, UNRECOGNIZED -> {}
    }
  }

  /** Reports the damage only once it is committed, if the feature version can record it. */
  private void recordDamage(ArchiveRef archive, String error) {
    Runnable reportDamage =
        () -> {
          if (damageByArchive.put(archive, new Damage(error, services.getElapsedNanos())) == null) {
            LOG.warn("Archive {} is damaged: {}", archive, error);
          }
        };
    if (services.metadata().getFeatureVersion().isAtLeast(FeatureVersion.V0_4)
        && !getRecordedDamage().containsKey(archive)) {
      proposeDamage(archive, SetDamage.newBuilder().setError(error).build(), reportDamage);
    } else {
      reportDamage.run();
    }
  }

  private void proposeDamage(ArchiveRef archive, SetDamage damage, Runnable onApplied) {
    services
        .proposer()
        .propose(
            ArchiveProposals.createChange(archive, ArchiveChange.newBuilder().setSetDamage(damage)),
            onApplied);
  }

  private Map<ArchiveRef, ArchiveChange> getRecordedDamage() {
    return services.metadata().getArchiveLedger().getDamage();
  }

  private Optional<ClosedStream> findStream(ArchiveRef archive) {
    return Optional.ofNullable(services.metadata().findClosedStream(archive.streamId()))
        .filter(stream -> stream.archiveId() == archive.archiveId());
  }

  private void sendCommand(ClosedStream stream, Check check) {
    services
        .sender()
        .sendArchiveCommand(
            check.brokerId(),
            stream,
            StreamCommand.Archive.newBuilder()
                .setAction(StreamCommand.Archive.Action.VERIFY)
                .setArchiveId(stream.archiveId())
                .setJobId(check.jobId()));
  }
}
