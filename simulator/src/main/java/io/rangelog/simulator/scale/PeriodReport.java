package io.rangelog.simulator.scale;

import io.rangelog.broker.cluster.proto.PeerFrame;
import java.util.Locale;
import java.util.Map;

/**
 * The costs of one period of a run, and the layout at its end. Rates are per broker and second of
 * virtual time, except that {@code cpuMicros} is the simulator's own CPU time in that second.
 *
 * @param maxDelayMillis the longest time from send to delivery of the records delivered
 * @param controlBytes the mean of all brokers
 * @param dataBytes sent on replication and transfer connections, at the simulated rate
 * @param controlLinkCount open control connections that a broker dialled, as the mean
 * @param recoveredRangeCount ranges that a recovery sealed
 * @param maxLeaderCount the most open streams that one broker leads
 * @param maxReplicaCount the most open streams that one broker replicates
 * @param loadImbalance the records led by the busiest broker, over the mean of those that led any
 * @param resentPercent the transmissions of records beyond those that were acknowledged
 * @param routeLookupCount of all clients, per second
 * @param linkBatchCount the batches on forwarding links, in both directions
 * @param taskCount scheduler events, the deterministic measure of CPU
 */
record PeriodReport(
    String name,
    double seconds,
    long deliveriesPerSecond,
    long p50DelayMillis,
    long p99DelayMillis,
    long maxDelayMillis,
    long controlBytes,
    long maxControlBytes,
    long dataBytes,
    long controlLinkCount,
    long electionCount,
    long splitCount,
    long mergeCount,
    long handoffCount,
    long recoveredRangeCount,
    long rangeCount,
    long runCount,
    long streamCount,
    int leadingBrokerCount,
    int maxLeaderCount,
    int maxReplicaCount,
    double loadImbalance,
    int cursorBytes,
    double resentPercent,
    long routeLookupCount,
    long linkBatchCount,
    long taskCount,
    long cpuMicros,
    Map<PeerFrame.BodyCase, Long> controlBytesByBody) {
  private static final String ROW_FORMAT =
      "%-12s %6s %7s %6s %6s %7s %8s %8s %8s %5s %5s %6s %6s %7s %7s %6s %5s %7s %7s %6s %6s %5s %6s %7s %7s %7s %5s %6s";

  static final String HEADER =
      ROW_FORMAT.formatted(
          "period", "s", "deliv/s", "p50Ms", "p99Ms", "delayMs", "ctlB/s", "maxCtl", "dataB/s",
          "links", "elect", "split", "merge", "handoff", "recover", "ranges", "runs", "streams",
          "leaders", "maxLed", "maxRep", "load", "cursor", "resent%", "lookups", "batches", "tasks",
          "cpuUs");

  String formatRow() {
    return ROW_FORMAT.formatted(
        name,
        String.format(Locale.ROOT, "%.1f", seconds),
        deliveriesPerSecond,
        p50DelayMillis,
        p99DelayMillis,
        maxDelayMillis,
        controlBytes,
        maxControlBytes,
        dataBytes,
        controlLinkCount,
        electionCount,
        splitCount,
        mergeCount,
        handoffCount,
        recoveredRangeCount,
        rangeCount,
        runCount,
        streamCount,
        leadingBrokerCount,
        maxLeaderCount,
        maxReplicaCount,
        String.format(Locale.ROOT, "%.2f", loadImbalance),
        cursorBytes,
        String.format(Locale.ROOT, "%.2f", resentPercent),
        routeLookupCount,
        linkBatchCount,
        taskCount,
        cpuMicros);
  }
}
