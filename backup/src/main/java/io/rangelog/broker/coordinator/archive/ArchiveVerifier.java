package io.rangelog.broker.coordinator.archive;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveChange.SetDamage;
import io.rangelog.broker.proto.ArchiveStatus;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has brokers check the objects of archived streams, and records in Raft which are damaged, missing
 * or unreadable. An acceptance covers only the damage that the health lists, so no later
 * coordinator may forget it.
 */
final class ArchiveVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveVerifier.class);

  /** Receives each passed check. */
  interface Listener {
    /**
     * Returns whether another broker must check the stream too.
     *
     * @param isConfirmed whether two brokers have just read the objects, or the cluster's only one.
     *     One of two brokers is not the uploader.
     */
    boolean onVerified(ClosedStream stream, boolean isConfirmed);
  }

  /**
   * A failed check.
   *
   * @param isUnreadable whether the store only refuses an object, whose bytes may be intact
   * @param hadCopies whether local copies had the records at the check
   */
  private record Damage(String error, long checkNanos, boolean isUnreadable, boolean hadCopies) {}

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final CheckJobs jobs;
  private final long timeoutNanos;
  private final Listener listener;
  private final Consumer<ClosedStream> damageListener;
  private final SequencedSet<ArchiveRef> waitingArchives = new LinkedHashSet<>();
  private final Map<ArchiveRef, Damage> damageByArchive = new LinkedHashMap<>();

  /** The archives whose latest check has ended without a result. */
  private final Map<ArchiveRef, Backoff> backoffsByArchive = new LinkedHashMap<>();

  private final Set<ArchiveRef> suspectedArchives = new LinkedHashSet<>();

  /** The damaged archives whose damage is proposed and not yet committed. */
  private final Set<ArchiveRef> unrecordedArchives = new LinkedHashSet<>();

  private Function<ArchiveRef, CompletableFuture<Boolean>> manifestRepair =
      _ -> CompletableFuture.completedFuture(false);

  ArchiveVerifier(
      CoordinatorContext services,
      CheckJobs jobs,
      Listener listener,
      Consumer<ClosedStream> damageListener) {
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
    this.jobs = jobs;
    this.timeoutNanos = services.config().seal().prepareTimeoutNanos();
    this.listener = listener;
    this.damageListener = damageListener;
    long outdatedNanos = services.getElapsedNanos() - timeoutNanos;
    // Until the next check, the objects may be intact, and local copies may have the records.
    getRecordedDamage()
        .forEach(
            (archive, change) ->
                damageByArchive.put(
                    archive,
                    new Damage(
                        change.getSetDamage().getError(),
                        outdatedNanos,
                        /* isUnreadable= */ true,
                        /* hadCopies= */ true)));
  }

  /** {@code repair} writes the manifest of a restored tail again, and returns whether it could. */
  void setManifestRepair(Function<ArchiveRef, CompletableFuture<Boolean>> repair) {
    manifestRepair = repair;
  }

  /** Has every archived stream checked that can be uploaded again from its local copies. */
  void suspectStreamsWithCopies() {
    services.metadata().getTopics().stream()
        .flatMap(topic -> topic.listStreamsWithCopies().stream())
        .filter(ClosedStream::isArchived)
        .forEach(this::suspectStream);
  }

  void suspectStream(ClosedStream stream) {
    if (!stream.isReleased()) {
      suspectedArchives.add(stream.getArchive());
    }
    requestCheck(stream);
  }

  /** Returns whether a suspected stream has been neither verified nor uploaded again. */
  boolean hasSuspectedStreams() {
    return !suspectedArchives.isEmpty();
  }

  /** Stays true until the interval after the stream's new upload. */
  boolean hasDamagedStreamWithCopies() {
    return damageByArchive.values().stream().anyMatch(Damage::hadCopies);
  }

  /** Returns whether the objects of {@code stream} are damaged, missing or unreadable. */
  boolean isDamaged(ClosedStream stream) {
    return damageByArchive.containsKey(stream.getArchive());
  }

  /** Returns whether the archive is in use, and its first check since a request has no result. */
  boolean isUndecided(ArchiveRef archive) {
    return !damageByArchive.containsKey(archive)
        && findStream(archive).isPresent()
        && (waitingArchives.contains(archive)
            || jobs.isRunning(archive)
            || backoffsByArchive.containsKey(archive)
            || unrecordedArchives.contains(archive));
  }

  boolean isUnreadable(ClosedStream damagedStream) {
    return requireNonNull(damageByArchive.get(damagedStream.getArchive())).isUnreadable();
  }

  String getError(ClosedStream damagedStream) {
    return requireNonNull(damageByArchive.get(damagedStream.getArchive())).error();
  }

  /** Returns why the checks of some archive end without a result repeatedly. */
  Optional<String> findError() {
    return backoffsByArchive.values().stream()
        .filter(Backoff::isRepeated)
        .map(Backoff::error)
        .findFirst();
  }

  List<ClosedStream> listDamagedStreams() {
    return damageByArchive.keySet().stream()
        .map(this::findStream)
        .flatMap(Optional::stream)
        .toList();
  }

  /** Checks are repeated until one passes. A recently failed one is not repeated at once. */
  void requestCheck(ClosedStream stream) {
    if (isCheckDue(stream.getArchive())) {
      waitingArchives.add(stream.getArchive());
    }
  }

  void onInterval() {
    damageByArchive.keySet().removeIf(archive -> findStream(archive).isEmpty());
    damageByArchive.replaceAll(
        (archive, damage) ->
            new Damage(
                damage.error(),
                damage.checkNanos(),
                damage.isUnreadable(),
                !findStream(archive).orElseThrow().isReleased()));
    backoffsByArchive.keySet().removeIf(archive -> findStream(archive).isEmpty());
    suspectedArchives.removeIf(
        archive -> findStream(archive).map(ClosedStream::isReleased).orElse(true));
    // An operator may have restored the objects.
    damageByArchive.keySet().stream().filter(this::isCheckDue).forEach(waitingArchives::add);
    backoffsByArchive.keySet().stream().filter(this::isCheckDue).forEach(waitingArchives::add);
    startChecks();
  }

  /** A consumer waits for this check, so it precedes the others. */
  void onReadFailed(ClosedStream stream) {
    if (isCheckDue(stream.getArchive())) {
      waitingArchives.addFirst(stream.getArchive());
      startChecks();
    }
  }

  private boolean isCheckDue(ArchiveRef archive) {
    long nowNanos = services.getElapsedNanos();
    Damage damage = damageByArchive.get(archive);
    return !jobs.isRunning(archive)
        && (damage == null || nowNanos - damage.checkNanos() >= timeoutNanos)
        && nowNanos >= getBackoff(archive).retryNanos();
  }

  private void startChecks() {
    while (!waitingArchives.isEmpty()) {
      List<Integer> brokerIds =
          brokers.listWorkingIds().stream().filter(jobs::hasFreeSlot).toList();
      if (brokerIds.isEmpty()) {
        return;
      }
      ArchiveRef archive = waitingArchives.removeFirst();
      List<Integer> otherIds = brokers.listWorkingIdsExcept(getBackoff(archive).brokerId());
      if (findStream(archive).isPresent() && !jobs.isRunning(archive)) {
        startCheck(archive, otherIds.isEmpty() ? brokerIds : otherIds, Optional.empty());
      }
    }
  }

  /** {@code firstStatus} is another broker's result, which this check is to confirm. */
  private void startCheck(
      ArchiveRef archive, List<Integer> brokerIds, Optional<ArchiveStatus> firstStatus) {
    jobs.startCheck(
        archive,
        brokerIds,
        (brokerId, status) -> {
          findStream(archive)
              .ifPresent(
                  stream ->
                      onResult(
                          stream,
                          brokerId,
                          status,
                          firstStatus,
                          /* mayRepair= */ archive.isRestoredTail()));
          startChecks();
        });
  }

  private void onResult(
      ClosedStream stream,
      int brokerId,
      ArchiveStatus status,
      Optional<ArchiveStatus> firstStatus,
      boolean mayRepair) {
    ArchiveRef archive = stream.getArchive();
    List<Integer> otherIds = brokers.listWorkingIdsExcept(brokerId);
    boolean isConfirmed =
        !brokers.hasOtherMember(brokerId)
            || firstStatus
                .filter(
                    first ->
                        isFaultOfObject(first)
                            ? isFaultOfObject(status)
                            : first.getState() == status.getState())
                .isPresent();
    boolean mayConfirm = firstStatus.isEmpty() && !otherIds.isEmpty();
    if (status.getState() == ArchiveStatus.State.SUCCEEDED) {
      damageByArchive.remove(archive);
      if (getRecordedDamage().containsKey(archive)) {
        proposeDamage(archive, SetDamage.getDefaultInstance(), () -> {});
      }
      suspectedArchives.remove(archive);
      boolean needsConfirmation = listener.onVerified(stream, isConfirmed);
      if (!needsConfirmation) {
        backoffsByArchive.remove(archive);
      } else if (mayConfirm) {
        startCheck(archive, otherIds, Optional.of(status));
      } else {
        addFailure(archive, brokerId, "no second broker can read it");
      }
    } else if (isFaultOfObject(status) && mayRepair && isFaultOfManifest(archive, status)) {
      repairManifest(
          archive,
          brokerId,
          () ->
              findStream(archive)
                  .ifPresent(
                      present ->
                          onResult(
                              present, brokerId, status, firstStatus, /* mayRepair= */ false)));
    } else if (isFaultOfObject(status) && (isConfirmed || isDamaged(stream))) {
      recordDamage(archive, status);
    } else if (isFaultOfObject(status) && mayConfirm) {
      // The fault may be that broker's own, such as a missing permission, or a mount that has
      // changed to a copy of the store since the last round of markers.
      startCheck(archive, otherIds, Optional.of(status));
    } else if (status.getState() == ArchiveStatus.State.DAMAGED && firstStatus.isEmpty()) {
      recordDamage(archive, status);
    } else {
      addFailure(archive, brokerId, "broker %d: %s".formatted(brokerId, status.getError()));
    }
  }

  /** Of the keys of a restored tail, only that of its manifest has its name. */
  private static boolean isFaultOfManifest(ArchiveRef tail, ArchiveStatus status) {
    return status.getError().contains(tail.toString());
  }

  /** The check is repeated, unless {@code onIrreparable} runs. */
  private void repairManifest(ArchiveRef archive, int brokerId, Runnable onIrreparable) {
    ArchiveStore.deliverOutcome(
        manifestRepair.apply(archive),
        services.loop(),
        isRepaired -> {
          if (isRepaired) {
            addFailure(archive, brokerId, "broker %d lacks its manifest".formatted(brokerId));
          } else {
            onIrreparable.run();
          }
        },
        failure -> addFailure(archive, brokerId, ArchiveStore.describeFailure(failure)));
  }

  private static boolean isFaultOfObject(ArchiveStatus status) {
    return status.getState() == ArchiveStatus.State.DAMAGED || status.getUnreadable();
  }

  /** Reports the damage only once it is committed. */
  private void recordDamage(ArchiveRef archive, ArchiveStatus status) {
    Runnable reportDamage =
        () -> {
          unrecordedArchives.remove(archive);
          findStream(archive).ifPresent(stream -> addDamage(stream, status));
        };
    unrecordedArchives.add(archive);
    if (!getRecordedDamage().containsKey(archive)) {
      proposeDamage(
          archive, SetDamage.newBuilder().setError(status.getError()).build(), reportDamage);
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

  private void addDamage(ClosedStream stream, ArchiveStatus status) {
    backoffsByArchive.remove(stream.getArchive());
    Damage damage =
        new Damage(
            status.getError(),
            services.getElapsedNanos(),
            status.getUnreadable(),
            !stream.isReleased());
    if (damageByArchive.put(stream.getArchive(), damage) == null) {
      LOG.warn("Archive {} is damaged: {}", stream.getArchive(), status.getError());
      damageListener.accept(stream);
    }
  }

  private void addFailure(ArchiveRef archive, int brokerId, String reason) {
    Backoff backoff =
        getBackoff(archive)
            .addFailure(
                brokerId,
                "archive %s cannot be checked: %s".formatted(archive, reason),
                services.getElapsedNanos());
    if (backoff.isRepeated() && !getBackoff(archive).isRepeated()) {
      LOG.warn("The {}", backoff.error());
    }
    backoffsByArchive.put(archive, backoff);
  }

  private Backoff getBackoff(ArchiveRef archive) {
    return backoffsByArchive.getOrDefault(archive, Backoff.NONE);
  }

  private Optional<ClosedStream> findStream(ArchiveRef archive) {
    return Optional.ofNullable(services.metadata().findClosedStream(archive.streamId()))
        .filter(stream -> stream.archiveId() == archive.archiveId());
  }
}
