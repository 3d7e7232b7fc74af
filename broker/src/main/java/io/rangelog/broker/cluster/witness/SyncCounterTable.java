package io.rangelog.broker.cluster.witness;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.SyncCounters;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.StateLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** The highest sync counter that this broker has seen of each disk. */
public final class SyncCounterTable {
  private static final String LOG_NAME = "cluster-sync-counters";
  private static final int FORMAT_VERSION = 1;
  private static final long MAX_LOG_BYTES = 256 << 10;

  private static final class Counter {
    /** The highest value from the disk's own broker. Any thread may raise it. */
    final AtomicLong observed = new AtomicLong();

    /** The highest value from gossip or from the state log. */
    long reported;

    long gossiped;
    long persisted;

    long getHighest() {
      return Math.max(observed.get(), reported);
    }
  }

  private final Map<Long, Counter> countersByDiskId = new ConcurrentSkipListMap<>();
  private final StateLog log;
  private boolean writing;

  public SyncCounterTable(LocalBroker local) {
    this.log = local.getStorage().openStateLog(LOG_NAME, local.getLoop());
    for (byte[] entry : log.takeRecoveredEntries()) {
      SyncCounters counters = Messages.parse(SyncCounters.parser(), entry);
      if (counters.getFormatVersion() != FORMAT_VERSION) {
        throw new MembershipException(
            "the data directory has sync counter format %d, but this broker reads only format %d"
                .formatted(counters.getFormatVersion(), FORMAT_VERSION));
      }
      merge(counters);
    }
    countersByDiskId.values().forEach(counter -> counter.persisted = counter.reported);
  }

  /** Records a value that the disk's own broker sent. Any thread may call this. */
  public void observe(long diskId, long value) {
    AtomicLong observed = getCounter(diskId).observed;
    if (value > observed.get()) {
      observed.accumulateAndGet(value, Math::max);
    }
  }

  public void merge(SyncCounters counters) {
    for (SyncCounters.Counter entry : counters.getCountersList()) {
      Counter counter = getCounter(entry.getDiskId());
      counter.reported = Math.max(counter.reported, entry.getValue());
    }
  }

  /** Returns the highest known value for {@code diskId}, or 0. */
  public long getHighest(long diskId) {
    Counter counter = countersByDiskId.get(diskId);
    return counter == null ? 0 : counter.getHighest();
  }

  /** Returns the first-hand values that have increased since the last call. */
  public SyncCounters takeNewObservations() {
    SyncCounters.Builder counters = SyncCounters.newBuilder().setFormatVersion(FORMAT_VERSION);
    countersByDiskId.forEach(
        (diskId, counter) -> {
          long value = counter.observed.get();
          if (value > counter.gossiped) {
            counter.gossiped = value;
            counters.addCountersBuilder().setDiskId(diskId).setValue(value);
          }
        });
    return counters.build();
  }

  /** Writes the values that have increased, unless the previous write is still pending. */
  public void persist(ClusterView view) {
    if (writing) {
      return;
    }
    boolean compact = log.getSizeBytes() > MAX_LOG_BYTES;
    if (compact) {
      // The registry itself refuses a retired disk.
      view.getBrokers()
          .forEach(broker -> broker.getRetiredDiskIdsList().forEach(countersByDiskId::remove));
    }
    SyncCounters.Builder counters = SyncCounters.newBuilder().setFormatVersion(FORMAT_VERSION);
    countersByDiskId.forEach(
        (diskId, counter) -> {
          long value = counter.getHighest();
          if (compact || value > counter.persisted) {
            counter.persisted = value;
            counters.addCountersBuilder().setDiskId(diskId).setValue(value);
          }
        });
    if (compact) {
      writing = true;
      log.replace(List.of(counters.build().toByteArray()), () -> writing = false);
    } else if (counters.getCountersCount() > 0) {
      writing = true;
      log.append(counters.build().toByteArray(), () -> writing = false);
    }
  }

  private Counter getCounter(long diskId) {
    return countersByDiskId.computeIfAbsent(diskId, _ -> new Counter());
  }
}
