package io.rangelog.broker.archive;

import io.rangelog.broker.archive.StoreProbeResult.Access;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.storage.StateLog;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that this broker's store is the one that a majority of the registered brokers use now.
 *
 * <p>Each broker has a permanent marker object. Its data directory remembers that the store has
 * worked, and then creates no marker, so an empty mount point or another bucket does not count as
 * an archive whose objects are gone.
 *
 * <p>A copy of the store has those markers too. A broker therefore starts a <i>round</i> at its own
 * start and periodically: it writes a {@link RoundMarker} above all that it knows, and asks for the
 * same in its gossip. The store is proven once it has such a marker of a majority. The running
 * brokers keep that proof while the others are down, and pass it on to one that restarts. Fewer
 * than half could be cut off from a majority that uses another store, so they release no stream.
 */
public final class ArchiveProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveProbe.class);
  private static final long TICK_NANOS = 250_000_000;
  private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

  /** A broker that has only followed a round asks for it too, in case its initiator has stopped. */
  private static final long REPEAT_REQUEST_NANOS = 3_000_000_000L;

  /** The previous verdict lasts while the other brokers answer a round within this time. */
  private static final long ROUND_TIMEOUT_NANOS = 10_000_000_000L;

  /** The error travels in gossip. */
  private static final int MAX_ERROR_LENGTH = 200;

  private final DataContext context;
  private final ArchiveStore store;
  private final long intervalNanos;
  private final StateLog markerLog;

  /** The brokers whose marker of at least {@link #requiredRound} this store has had. */
  private final Set<Integer> confirmingIds = new HashSet<>();

  private boolean hasUsedStore;
  private List<BrokerInfo> members = List.of();
  private RoundMarker lastMarker;
  private long requiredRound;
  private long requestedRound;
  private boolean confirmed;

  /**
   * Whether a majority has confirmed this store, which has had each marker of this process since.
   */
  private boolean hadMajority;

  private long waitStartNanos;
  private long nextRoundNanos;
  private long nextProbeNanos;
  private long knownFailureCount;
  private volatile ArchiveCheck check;

  ArchiveProbe(DataContext context, ArchiveStore store, long intervalNanos) {
    this.context = context;
    this.store = store;
    this.intervalNanos = intervalNanos;
    markerLog = context.storage().openStateLog("archive-marker", context.loop());
    hasUsedStore = !markerLog.takeRecoveredEntries().isEmpty();
    check = ArchiveCheck.newBuilder().setHasUsedStore(hasUsedStore).build();
    lastMarker = new RoundMarker(context.getBrokerId(), 0, context.identity().getIncarnation());
    waitStartNanos = context.loop().getMonotonicNanos();
    scheduleTick();
  }

  /** Returns the registered brokers, alive or not, without those that have left for good. */
  public static List<BrokerInfo> listMembers(List<BrokerInfo> brokers) {
    return brokers.stream()
        .filter(broker -> broker.mode() != BrokerMode.DECOMMISSIONED)
        .filter(broker -> !broker.losses().isLost(broker.diskId()))
        .toList();
  }

  /** Any thread may call this. */
  ArchiveCheck getCheck() {
    return check;
  }

  void setBrokers(List<BrokerInfo> brokers) {
    List<BrokerInfo> newMembers = listMembers(brokers);
    if (newMembers.size() != members.size()) {
      nextProbeNanos = context.loop().getMonotonicNanos();
    }
    members = newMembers;
  }

  private void scheduleTick() {
    context.loop().schedule(TICK_NANOS, this::probeIfDue);
  }

  private void probeIfDue() {
    long nowNanos = context.loop().getMonotonicNanos();
    long peerRound =
        members.stream().mapToLong(peer -> getCheck(peer).getRequestedRound()).max().orElse(0);
    boolean hasFailures = store.getFailureCount() != knownFailureCount;
    boolean isUrgent = check.getWorking() && (hasFailures || peerRound > lastMarker.round());
    if (!isUrgent && nowNanos < nextProbeNanos) {
      scheduleTick();
      return;
    }
    knownFailureCount = store.getFailureCount();
    ArchiveStore.deliverOutcome(
        store.submitProbe(
            context.loop(),
            new ProbeRequest(
                store,
                selectAdmission(),
                lastMarker,
                peerRound,
                /* startsRound= */ confirmed && nowNanos >= nextRoundNanos,
                /* testsWrite= */ hasFailures || !check.getError().isEmpty())),
        context.loop(),
        this::checkMarkers,
        failure ->
            failProbe(
                Access.NONE,
                ArchiveCheck.newBuilder()
                    .setMarkerMissing(check.getMarkerMissing())
                    .setError(ArchiveStore.describeFailure(failure))));
  }

  /** Only a broker that has heard from a majority knows that the cluster has no store yet. */
  private ProbeRequest.Admission selectAdmission() {
    if (hasUsedStore) {
      return ProbeRequest.Admission.NO_STORE;
    }
    return !hasClusterUsedStore() && isMajority(BrokerInfo::alive)
        ? ProbeRequest.Admission.ANY_STORE
        : ProbeRequest.Admission.STORE_WITH_MARKERS;
  }

  private boolean hasClusterUsedStore() {
    return hasUsedStore
        || members.stream()
            .map(ArchiveProbe::getCheck)
            .anyMatch(
                peer -> peer.getHasUsedStore() || peer.getWorking() || peer.getMarkerMissing());
  }

  private void checkMarkers(ProbeRequest.Result result) {
    Set<String> keys = new HashSet<>(result.keys());
    Predicate<BrokerInfo> hasPermanentMarker =
        broker -> keys.contains(store.getMarkerKey(broker.getBrokerId()));
    Optional<Integer> missingId =
        Stream.concat(
                Stream.of(context.getBrokerId()).filter(_ -> hasUsedStore),
                members.stream()
                    .filter(peer -> peer.alive() && getCheck(peer).getMarkerMissing())
                    .map(BrokerInfo::getBrokerId))
            .filter(id -> !keys.contains(store.getMarkerKey(id)))
            .findFirst();
    boolean isWaiting = updateRound(result);
    ArchiveCheck.Builder failure = ArchiveCheck.newBuilder();
    if (missingId.isPresent()) {
      failProbe(
          Access.NONE,
          failure
              .setMarkerMissing(missingId.get() == context.getBrokerId())
              .setError(store.describeMissingMarker(missingId.get())));
    } else if (!keys.contains(store.getMarkerKey(context.getBrokerId())) && hasClusterUsedStore()) {
      failProbe(
          Access.NONE,
          failure.setError(
              "the archive lacks the markers of the other brokers; mount its shared storage, or correct --archive"));
    } else if (!result.writeError().isEmpty()) {
      failure.setReadOnly(isMajority(hasPermanentMarker)).setError(result.writeError());
      failProbe(selectLimitedAccess(failure), failure);
    } else if (confirmed || (isWaiting && check.getWorking() && result.hadLastMarker())) {
      passProbe();
    } else {
      failure.setUnconfirmed(isMajority(hasPermanentMarker));
      if (isWaiting) {
        // An earlier error stays, so that the health does not turn ok before the proof.
        finishProbe(StoreProbeResult.PENDING, failure.setError(check.getError()), 2 * TICK_NANOS);
      } else {
        failProbe(selectLimitedAccess(failure), failure.setError(describeMinority(failure)));
      }
    }
  }

  /** Returns whether the round is unconfirmed, and has not timed out. */
  private boolean updateRound(ProbeRequest.Result result) {
    long nowNanos = context.loop().getMonotonicNanos();
    if (!result.marker().equals(lastMarker)) {
      lastMarker = result.marker();
      nextRoundNanos =
          nowNanos + context.loop().getRandom().nextLong(intervalNanos / 2, intervalNanos);
      if (result.isNewRound()) {
        requestedRound = lastMarker.round();
      }
      // Frequent rounds must not keep an unconfirmed one from its end.
      if (confirmed || !result.hadLastMarker()) {
        requiredRound = lastMarker.round();
        confirmingIds.clear();
        waitStartNanos = nowNanos;
      }
      if (!result.hadLastMarker()) {
        store.countStoreChange();
      }
    } else if (confirmed) {
      waitStartNanos = nowNanos;
    }
    boolean hasLastMarker = result.keys().contains(lastMarker.formatKey(store));
    if (hasLastMarker) {
      addConfirmations(result.listRoundMarkers());
    }
    boolean hasMajority = hasLastMarker && isMajority(this::hasConfirmed);
    hadMajority =
        hasMajority
            || (hasLastMarker
                && ((hadMajority && result.hadLastMarker())
                    || hasProvenMarker(result.listRoundMarkers())));
    confirmed =
        hasMajority
            || (hadMajority
                && members.stream().filter(BrokerInfo::alive).allMatch(this::hasConfirmed));
    if (!confirmed && nowNanos - waitStartNanos >= REPEAT_REQUEST_NANOS) {
      requestedRound = Math.max(requestedRound, requiredRound);
    }
    return !confirmed && nowNanos - waitStartNanos < ROUND_TIMEOUT_NANOS;
  }

  private boolean hasConfirmed(BrokerInfo broker) {
    return confirmingIds.contains(broker.getBrokerId());
  }

  private boolean isConfirmedByHalf() {
    return 2 * members.stream().filter(this::hasConfirmed).count() >= members.size();
  }

  /**
   * Returns whether this store has a new marker that another broker has written to a proven one.
   */
  private boolean hasProvenMarker(List<RoundMarker> markers) {
    return members.stream()
        .filter(peer -> peer.alive() && peer.getBrokerId() != context.getBrokerId())
        .map(
            peer ->
                new RoundMarker(
                    peer.getBrokerId(), getCheck(peer).getProvenRound(), peer.incarnation()))
        .anyMatch(marker -> marker.round() >= requiredRound && markers.contains(marker));
  }

  private void addConfirmations(List<RoundMarker> markers) {
    Set<RoundMarker> answers = new HashSet<>();
    markers.stream()
        .filter(marker -> marker.round() >= requiredRound)
        .forEach(
            marker ->
                answers.add(
                    new RoundMarker(marker.brokerId(), requiredRound, marker.incarnation())));
    confirmingIds.add(context.getBrokerId());
    for (BrokerInfo peer : members) {
      if (answers.contains(
          new RoundMarker(peer.getBrokerId(), requiredRound, peer.incarnation()))) {
        confirmingIds.add(peer.getBrokerId());
      }
    }
  }

  /** The old markers suffice only if refused writes explain why no broker has proven a store. */
  private Access selectLimitedAccess(ArchiveCheck.Builder failure) {
    List<ArchiveCheck> peerChecks =
        members.stream()
            .filter(peer -> peer.alive() && peer.getBrokerId() != context.getBrokerId())
            .map(ArchiveProbe::getCheck)
            .toList();
    boolean isReadOnly =
        failure.getReadOnly()
            || (failure.getUnconfirmed()
                && peerChecks.stream().anyMatch(ArchiveCheck::getReadOnly));
    return isReadOnly && peerChecks.stream().noneMatch(ArchiveCheck::getWorking)
        ? Access.LIST_AND_DELETE
        : Access.NONE;
  }

  private String describeMinority(ArchiveCheck.Builder failure) {
    return "only %d of %d brokers write to this archive%s; all need the same --archive, on shared storage"
        .formatted(
            members.stream().filter(this::hasConfirmed).count(),
            members.size(),
            failure.getUnconfirmed() ? ", which may be a copy" : "");
  }

  private boolean isMajority(Predicate<BrokerInfo> filter) {
    return 2 * members.stream().filter(filter).count() > members.size();
  }

  private static ArchiveCheck getCheck(BrokerInfo broker) {
    return broker.load().checks().getArchive();
  }

  private void passProbe() {
    if (!hasUsedStore) {
      hasUsedStore = true;
      markerLog.append(new byte[1], this::passProbe);
      return;
    }
    finishProbe(
        new StoreProbeResult(Access.ALL, lastMarker.formatKey(store), ""),
        ArchiveCheck.newBuilder()
            .setWorking(true)
            .setUnconfirmed(confirmed ? !isConfirmedByHalf() : check.getUnconfirmed())
            .setProvenRound(confirmed ? lastMarker.round() : 0),
        confirmed ? nextRoundNanos - context.loop().getMonotonicNanos() : 2 * TICK_NANOS);
  }

  private void failProbe(Access access, ArchiveCheck.Builder failure) {
    finishProbe(
        new StoreProbeResult(access, store.getMarkerKey(context.getBrokerId()), failure.getError()),
        failure,
        RETRY_INTERVAL_NANOS);
  }

  private void finishProbe(
      StoreProbeResult verdict, ArchiveCheck.Builder newCheck, long delayNanos) {
    String error = newCheck.getError();
    ArchiveCheck previous = check;
    store.setVerdict(verdict);
    check =
        newCheck
            .setError(error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)))
            .setRequestedRound(requestedRound)
            .setHasUsedStore(hasUsedStore)
            .build();
    if (check.getWorking() && !previous.getWorking()) {
      LOG.info("The archive works");
    } else if (!error.isEmpty() && !check.getError().equals(previous.getError())) {
      LOG.warn("The archive fails: {}", error);
    }
    nextProbeNanos = context.loop().getMonotonicNanos() + delayNanos;
    scheduleTick();
  }
}
