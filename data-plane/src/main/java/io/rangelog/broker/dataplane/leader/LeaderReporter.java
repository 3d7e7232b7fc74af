package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;

/** Decides when a leader sends its status to the coordinator. */
final class LeaderReporter {
  private static final long LOAD_REPORT_INTERVAL_NANOS = 1_000_000_000;
  private static final long URGENT_REPORT_INTERVAL_NANOS = 200_000_000;

  /** The pause of one handoff is no backlog. */
  private static final int MIN_BACKLOG_TICK_COUNT = 3;

  /** Only a report makes the coordinator repeat the Delete of a deleted topic's stream. */
  private static final long IDLE_REPORT_INTERVAL_NANOS = 30_000_000_000L;

  private final EventLoop loop;
  private final FeatureGate features;
  private final LeaderTotals totals;
  private final ReportSender sender;
  private final StreamLeader leader;
  private final RangeLoadMeter loadMeter;
  private final CoalescedTask reportTask;
  private long nanosSinceReport;
  private long lastLoadReportNanos;
  private long lastBacklogTickCount;

  LeaderReporter(LeaderServices services, StreamLeader leader, RangeLoadMeter loadMeter) {
    this.loop = services.context().loop();
    this.features = services.context().features();
    this.totals = services.totals();
    this.lastBacklogTickCount = totals.backlogTickCount;
    this.sender = services.reportSender();
    this.leader = leader;
    this.loadMeter = loadMeter;
    this.reportTask = new CoalescedTask(loop, () -> sendReport(leader.createStatus()));
    this.lastLoadReportNanos = loop.getMonotonicNanos();
  }

  void requestReport() {
    reportTask.request();
  }

  /** Repeats the status often while {@code awaitsCoordinator}, and otherwise only with a load. */
  void onTick(boolean awaitsCoordinator) {
    nanosSinceReport += DataPlaneConfig.TICK_NANOS;
    long durationNanos = loop.getMonotonicNanos() - lastLoadReportNanos;
    if (durationNanos >= LOAD_REPORT_INTERVAL_NANOS) {
      lastLoadReportNanos += durationNanos;
      LeaderStatus.Builder status = leader.createStatus();
      if (loadMeter.hasLoad()
          || !status.getHasQuorum()
          || status.getStatelessBrokerIdsCount() > 0
          || status.getFailedFollowerBrokerIdsCount() > 0) {
        boolean hadBacklog =
            totals.backlogTickCount - lastBacklogTickCount >= MIN_BACKLOG_TICK_COUNT
                && features.isEnabled(FeatureVersion.V0_5);
        sendReport(status.setLoad(loadMeter.takeLoad(durationNanos).setHadBacklog(hadBacklog)));
      }
      lastBacklogTickCount = totals.backlogTickCount;
    }
    if (nanosSinceReport
        >= (awaitsCoordinator ? URGENT_REPORT_INTERVAL_NANOS : IDLE_REPORT_INTERVAL_NANOS)) {
      requestReport();
    }
  }

  private void sendReport(LeaderStatus.Builder status) {
    if (!leader.isStopped()) {
      nanosSinceReport = 0;
      sender.send(status.build());
    }
  }
}
