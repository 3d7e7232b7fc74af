package io.rangelog.broker.cluster.routing;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.proto.StreamReports;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sends stream reports to their coordinators. The latest reports are sent again to each new leader:
 * the report of a failed broker typically goes out just before that broker is found to have been
 * the coordinator too.
 */
public final class ReportRouter {
  /** Longer than the interval at which the data plane repeats an urgent report. */
  private static final long RETENTION_NANOS = 300_000_000;

  private static final int MAX_RETAINED_REPORTS = 256;

  private static final class Report {
    final LeaderMessage message;
    final long createdNanos;
    long sentTerm;

    Report(LeaderMessage message, long createdNanos) {
      this.message = message;
      this.createdNanos = createdNanos;
    }
  }

  private final LocalBroker local;
  private final LeaderTable leaders;
  private final Map<Integer, ArrayDeque<Report>> reportsByShard = new TreeMap<>();

  public ReportRouter(LocalBroker local, LeaderTable leaders) {
    this.local = local;
    this.leaders = leaders;
  }

  public void sendReports(int shard, StreamReports reports) {
    ArrayDeque<Report> retained = reportsByShard.computeIfAbsent(shard, _ -> new ArrayDeque<>());
    if (retained.size() == MAX_RETAINED_REPORTS) {
      retained.remove();
    }
    LeaderMessage message = LeaderMessage.newBuilder().setGroup(shard).setReports(reports).build();
    retained.add(new Report(message, local.getUptimeNanos()));
    sendRetained(shard, retained);
  }

  /** Called on each tick, and whenever a leader may have changed. */
  public void resendReports() {
    long oldestNanos = local.getUptimeNanos() - RETENTION_NANOS;
    for (ArrayDeque<Report> retained : reportsByShard.values()) {
      retained.removeIf(report -> report.createdNanos < oldestNanos);
    }
    reportsByShard.values().removeIf(ArrayDeque::isEmpty);
    reportsByShard.forEach(this::sendRetained);
  }

  private void sendRetained(int shard, ArrayDeque<Report> retained) {
    GroupLeader leader = leaders.findOrRequestLeader(shard);
    if (leader == null) {
      return;
    }
    for (Report report : retained) {
      if (report.sentTerm != leader.getTerm()) {
        report.sentTerm = leader.getTerm();
        leaders.send(leader, report.message);
      }
    }
  }
}
