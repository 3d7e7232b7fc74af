package io.rangelog.broker.archive;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.dataplane.common.DataContext;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that this broker can use the store, and that it is the store of the other brokers. Each
 * broker writes a marker object, and expects to see those of a majority. A directory on each
 * machine's own disk therefore never counts as an archive.
 */
final class ArchiveProbe {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveProbe.class);
  private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

  /** The error travels in gossip. */
  private static final int MAX_ERROR_LENGTH = 200;

  private final DataContext context;
  private final ArchiveStore store;
  private final long intervalNanos;
  private List<Integer> peerIds = List.of();
  private long nextProbeNanos;
  private long knownFailureCount;
  private volatile ArchiveCheck check = ArchiveCheck.getDefaultInstance();

  ArchiveProbe(DataContext context, ArchiveStore store, long intervalNanos) {
    this.context = context;
    this.store = store;
    this.intervalNanos = intervalNanos;
    scheduleProbe();
  }

  /** Any thread may call this. */
  ArchiveCheck getCheck() {
    return check;
  }

  void setBrokers(List<BrokerInfo> brokers) {
    peerIds = brokers.stream().filter(BrokerInfo::alive).map(BrokerInfo::getBrokerId).toList();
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
    String prefix = store.getClusterPrefix() + "brokers/";
    ArchiveStore.deliverOutcome(
        store
            .createClient(context.loop())
            .submit(
                objects -> {
                  if (isSuspected) {
                    objects.putObject(prefix + context.getBrokerId(), new byte[1]);
                  }
                  return objects.listKeys(prefix);
                }),
        context.loop(),
        keys -> checkMarkers(peerIds.stream().filter(id -> keys.contains(prefix + id)).count()),
        failure -> finishProbe(ArchiveStore.describeFailure(failure)));
  }

  private void checkMarkers(long markerCount) {
    finishProbe(
        2 * markerCount > peerIds.size()
            ? ""
            : "only %d of %d running brokers have written to this archive; all need the same --archive, on shared storage"
                .formatted(markerCount, peerIds.size()));
  }

  private void finishProbe(String error) {
    ArchiveCheck previous = check;
    check =
        ArchiveCheck.newBuilder()
            .setWorking(error.isEmpty())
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
