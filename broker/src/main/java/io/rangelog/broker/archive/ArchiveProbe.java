package io.rangelog.broker.archive;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.storage.StateLog;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that this broker can use the store, and that it is the store of the other brokers. Each
 * broker writes a marker object, and expects to see those of a majority. A directory on each
 * machine's own disk therefore never counts as an archive.
 *
 * <p>A data directory remembers that the store has worked, and then creates no marker. An empty
 * mount point or another bucket therefore does not count as an archive whose objects are gone.
 */
final class ArchiveProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveProbe.class);
  private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

  /** The error travels in gossip. */
  private static final int MAX_ERROR_LENGTH = 200;

  private final DataContext context;
  private final ArchiveStore store;
  private final long intervalNanos;
  private final StateLog markerLog;
  private boolean hasUsedStore;
  private List<Integer> unmarkedPeerIds = List.of();
  private List<Integer> peerIds = List.of();
  private long nextProbeNanos;
  private long knownFailureCount;
  private volatile ArchiveCheck check = ArchiveCheck.getDefaultInstance();

  ArchiveProbe(DataContext context, ArchiveStore store, long intervalNanos) {
    this.context = context;
    this.store = store;
    this.intervalNanos = intervalNanos;
    markerLog = context.storage().openStateLog("archive-marker", context.loop());
    hasUsedStore = !markerLog.takeRecoveredEntries().isEmpty();
    scheduleProbe();
  }

  /** Any thread may call this. */
  ArchiveCheck getCheck() {
    return check;
  }

  void setBrokers(List<BrokerInfo> brokers) {
    peerIds = brokers.stream().filter(BrokerInfo::alive).map(BrokerInfo::getBrokerId).toList();
    unmarkedPeerIds =
        brokers.stream()
            .filter(peer -> peer.alive() && peer.load().checks().getArchive().getMarkerMissing())
            .map(BrokerInfo::getBrokerId)
            .toList();
  }

  private void scheduleProbe() {
    context.loop().schedule(RETRY_INTERVAL_NANOS, this::probeIfDue);
  }

  private void probeIfDue() {
    boolean isSuspected = !check.getWorking() || store.getFailureCount() != knownFailureCount;
    if (!isSuspected && context.loop().getMonotonicNanos() < nextProbeNanos) {
      scheduleProbe();
      return;
    }
    knownFailureCount = store.getFailureCount();
    nextProbeNanos = context.loop().getMonotonicNanos() + intervalNanos;
    boolean writesMarker = !hasUsedStore;
    String markerKey = store.getMarkerKey(context.getBrokerId());
    ArchiveStore.deliverOutcome(
        store
            .createClient(context.loop())
            .submit(
                objects -> {
                  // Writing an existing marker again tests the right to write.
                  if (writesMarker
                      || (isSuspected && store.listMarkerKeys(objects).contains(markerKey))) {
                    objects.putObject(markerKey, new byte[1]);
                  }
                  return store.listMarkerKeys(objects);
                }),
        context.loop(),
        this::checkMarkers,
        failure -> finishProbe(ArchiveStore.describeFailure(failure), check.getMarkerMissing()));
  }

  private void checkMarkers(List<String> keys) {
    long markerCount = peerIds.stream().map(store::getMarkerKey).filter(keys::contains).count();
    Optional<Integer> missingId =
        Stream.concat(Stream.of(context.getBrokerId()), unmarkedPeerIds.stream())
            .filter(id -> !keys.contains(store.getMarkerKey(id)))
            .findFirst();
    if (missingId.isPresent()) {
      finishProbe(
          store.describeMissingMarker(missingId.get()), missingId.get() == context.getBrokerId());
    } else if (2 * markerCount <= peerIds.size()) {
      finishProbe(
          "only %d of %d running brokers have written to this archive; all need the same --archive, on shared storage"
              .formatted(markerCount, peerIds.size()),
          /* isMarkerMissing= */ false);
    } else if (hasUsedStore) {
      finishProbe("", /* isMarkerMissing= */ false);
    } else {
      hasUsedStore = true;
      markerLog.append(new byte[1], () -> checkMarkers(keys));
    }
  }

  private void finishProbe(String error, boolean isMarkerMissing) {
    ArchiveCheck previous = check;
    check =
        ArchiveCheck.newBuilder()
            .setWorking(error.isEmpty())
            .setMarkerMissing(isMarkerMissing)
            .setError(error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH)))
            .build();
    if (check.getWorking() && !previous.getWorking()) {
      LOG.info("The archive works");
    } else if (!check.equals(previous)) {
      LOG.warn("The archive fails: {}", error);
    }
    scheduleProbe();
  }
}
