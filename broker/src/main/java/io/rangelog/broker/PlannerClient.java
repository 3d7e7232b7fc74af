package io.rangelog.broker;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.coordinator.placement.PlannerService;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.broker.proto.BrokerShare;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.Placement;
import io.rangelog.protocol.version.FeatureVersion;

/** Sends this broker's measurements to the planner, and keeps its share. On the control loop. */
final class PlannerClient {
  private BrokerShare share = BrokerShare.getDefaultInstance();

  void setShare(BrokerShare newShare) {
    share = newShare;
  }

  /** Returns {@code load} with the leader weight, which the gossip spreads to the coordinators. */
  BrokerLoad addLeaderWeight(BrokerLoad load) {
    return load.withUtilization(
        new BrokerUtilization(
            load.utilization().percent(), 100 - share.getWeightReductionPercent()));
  }

  /** Completes {@code measured} with the state of the link, and sends it unless it is idle. */
  void sendReport(DataContext context, BrokerReport measured, BrokerLoad load) {
    if (!context.features().isEnabled(FeatureVersion.V0_5)
        || (load.replicatedBytesPerSecond() == 0
            && share.equals(BrokerShare.getDefaultInstance()))) {
      return;
    }
    BrokerReport.Builder report = measured.toBuilder().setShare(share);
    if (load.isLinkSaturated()) {
      report.setBottleneck(Placement.Resource.LINK);
    }
    context
        .controlPlane()
        .sendReports(
            PlannerService.SHARD,
            StreamReports.newBuilder()
                .setSender(context.identity())
                .setBrokerReport(report)
                .build());
  }
}
