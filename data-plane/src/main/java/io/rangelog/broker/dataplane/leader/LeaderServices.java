package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.dataplane.producerstate.ProducerStates;
import io.rangelog.broker.dataplane.replica.CommitWatcher;

/** What all leaders of a broker share. */
public record LeaderServices(
    DataContext context,
    ClusterClock clock,
    OutboundReplicationConnections links,
    FlushPacer flushPacer,
    BlockCompressor compressor,
    ProducerStates producerStates,
    CommitWatcher commitWatcher,
    ReportSender reportSender,
    LeaderTotals totals) {}
