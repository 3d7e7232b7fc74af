package io.rangelog.simulator.loss;

import io.rangelog.protocol.proto.Health;
import io.rangelog.simulator.workload.ClientSession;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Polls {@code restorePointAgeSeconds}, as an operator's monitoring does. */
final class ReportedAge {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ClientSession session;
  private final int shardCount;
  private final LongSupplier getMaxErrorNanos;
  private long coveredNanos = Long.MIN_VALUE;

  ReportedAge(ClientSession session, int shardCount) {
    this(session, shardCount, () -> 0);
  }

  /**
   * Polls until the process of {@code session} ends. A report may be too low by {@code
   * getMaxErrorNanos}.
   */
  ReportedAge(ClientSession session, int shardCount, LongSupplier getMaxErrorNanos) {
    this.getMaxErrorNanos = getMaxErrorNanos;
    this.session = session;
    this.shardCount = shardCount;
    session.loop().execute(this::pollHealth);
  }

  /**
   * Returns the simulated time before which, by the latest complete report, the backup has every
   * acknowledged record. It is {@code Long.MIN_VALUE} without a report.
   */
  long getCoveredNanos() {
    return coveredNanos;
  }

  private void pollHealth() {
    long startNanos = session.scheduler().getNowNanos();
    session.handleResult(
        session.client().getAdmin().getHealthWithoutAsync(List.of()),
        health -> {
          List<Long> agesMillis =
              health.getShardsList().stream()
                  .filter(Health.Shard::hasRestorePointAgeMillis)
                  .map(Health.Shard::getRestorePointAgeMillis)
                  .toList();
          if (agesMillis.size() == shardCount) {
            // The report is rounded down.
            coveredNanos =
                startNanos
                    - TimeUnit.MILLISECONDS.toNanos(Collections.max(agesMillis) + 1)
                    - getMaxErrorNanos.getAsLong();
          }
          session.loop().schedule(POLL_INTERVAL_NANOS, this::pollHealth);
        },
        _ -> session.loop().schedule(POLL_INTERVAL_NANOS, this::pollHealth));
  }
}
