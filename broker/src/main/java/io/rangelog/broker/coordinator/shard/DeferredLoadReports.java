package io.rangelog.broker.coordinator.shard;

import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.sealing.RecoveryDriver;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Holds back load reports during a failover. Reading them costs work per range, several times that
 * of the recoveries which would queue behind it (journal/promised-end.md). Only the latest report
 * of each stream is kept, and they are then read one per task.
 */
final class DeferredLoadReports {
  private static final long TASK_INTERVAL_NANOS = 500_000;

  private final RecoveryDriver recoveries;
  private final Consumer<LeaderStatus> reader;
  private final PollTimer pollTimer;
  private final SequencedMap<Long, LeaderStatus> statusesByStreamId = new LinkedHashMap<>();

  DeferredLoadReports(EventLoop loop, RecoveryDriver recoveries, Consumer<LeaderStatus> reader) {
    this.recoveries = recoveries;
    this.reader = reader;
    this.pollTimer = new PollTimer(loop, TASK_INTERVAL_NANOS, this::readNextReport);
  }

  void addStatus(LeaderStatus status) {
    if (!status.hasLoad()) {
      return;
    }
    if (isDeferring()) {
      statusesByStreamId.put(status.getStreamId(), status);
      pollTimer.ensureScheduled();
    } else {
      reader.accept(status);
    }
  }

  /** Returns whether the load estimates are stale, so that no plan should use them. */
  boolean isDeferring() {
    return !statusesByStreamId.isEmpty() || recoveries.isFailoverRunning();
  }

  private boolean readNextReport() {
    if (!recoveries.isFailoverRunning()) {
      reader.accept(statusesByStreamId.pollFirstEntry().getValue());
    }
    return !statusesByStreamId.isEmpty();
  }
}
