package io.rangelog.broker.leader;

import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.data.DataContext;
import io.rangelog.broker.data.ReportSender;
import io.rangelog.broker.producerstate.ProducerStates;
import io.rangelog.broker.replica.CommitWatcher;

/** What all leaders of a broker share. */
public record LeaderServices(
    DataContext context,
    ClusterClock clock,
    FollowerLinks links,
    FlushPacer flushPacer,
    ProducerStates producerStates,
    CommitWatcher commitWatcher,
    ReportSender reportSender,
    LeaderTotals totals) {}
