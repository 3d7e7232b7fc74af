package io.rangelog.simulator.scale;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.proto.ConnectionKind;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Divides a run into consecutive periods, and reports each. */
final class PeriodMeter {
  private record Totals(
      long timeNanos,
      long electionCount,
      long splitCount,
      long mergeCount,
      long handoffCount,
      long recoveryCount,
      long taskCount,
      long cpuNanos) {}

  private final int brokerCount;
  private final ScaleCluster cluster;
  private final ClusterLoad load;
  private final TrafficMeter traffic;
  private final Consumer<PeriodReport> listener;
  private Totals previous;

  PeriodMeter(
      int brokerCount, ScaleCluster cluster, ClusterLoad load, Consumer<PeriodReport> listener) {
    this.brokerCount = brokerCount;
    this.cluster = cluster;
    this.load = load;
    this.listener = listener;
    traffic = new TrafficMeter(brokerCount);
    cluster.getNetwork().addObserver(traffic);
    previous = readTotals(cluster, List.of());
  }

  /** Reports the time since the end of the previous period. */
  void endPeriod(String name) {
    List<Topic> topics = cluster.getTopics();
    Totals current = readTotals(cluster, topics);
    TrafficMeter.Counts counts = traffic.takeCounts();
    double seconds = (current.timeNanos - previous.timeNanos) / 1e9;
    double brokerSeconds = seconds * brokerCount;
    int[] leaderCounts = new int[brokerCount];
    int[] replicaCounts = new int[brokerCount];
    for (Topic topic : topics) {
      for (OpenStream stream : topic.getOpenStreams()) {
        leaderCounts[stream.getLeaderId()]++;
        stream.getBrokerIds().forEach(brokerId -> replicaCounts[brokerId]++);
      }
    }
    LongSummaryStatistics control = Arrays.stream(counts.controlBytesByBroker).summaryStatistics();
    LongSummaryStatistics led =
        Arrays.stream(counts.ledRecordCountsByBroker)
            .filter(count -> count > 0)
            .summaryStatistics();
    Map<PeerFrame.BodyCase, Long> controlBytesByBody = new EnumMap<>(counts.controlBytesByBody);
    controlBytesByBody.replaceAll((_, bytes) -> Math.round(bytes / brokerSeconds));
    long[] delaysNanos = load.takeDelaysNanos();
    listener.accept(
        new PeriodReport(
            name,
            seconds,
            Math.round(delaysNanos.length / seconds),
            getPercentileMillis(delaysNanos, 50),
            getPercentileMillis(delaysNanos, 99),
            getPercentileMillis(delaysNanos, 100),
            Math.round(control.getSum() / brokerSeconds),
            Math.round(control.getMax() / seconds),
            Math.round(counts.dataBytes / brokerSeconds),
            countControlLinks() / brokerCount,
            current.electionCount - previous.electionCount,
            current.splitCount - previous.splitCount,
            current.mergeCount - previous.mergeCount,
            current.handoffCount - previous.handoffCount,
            current.recoveryCount - previous.recoveryCount,
            sumTopics(topics, Topic::getRangeCount),
            sumTopics(topics, topic -> topic.getActiveRuns().size()),
            sumTopics(topics, topic -> topic.getOpenStreams().size()),
            (int) Arrays.stream(leaderCounts).filter(count -> count > 0).count(),
            Arrays.stream(leaderCounts).max().orElse(0),
            Arrays.stream(replicaCounts).max().orElse(0),
            led.getCount() == 0 ? 0 : led.getMax() / led.getAverage(),
            load.getMaxCursorBytes(),
            100.0
                * Math.max(0, counts.transmittedRecordCount - led.getSum())
                / Math.max(1, led.getSum()),
            Math.round(counts.routeLookupCount / seconds),
            Math.round(counts.linkBatchCount / brokerSeconds),
            Math.round((current.taskCount - previous.taskCount) / brokerSeconds),
            Math.round((current.cpuNanos - previous.cpuNanos) / 1e3 / brokerSeconds),
            controlBytesByBody));
    previous = current;
  }

  private static long getPercentileMillis(long[] sortedNanos, long percent) {
    return sortedNanos.length == 0
        ? 0
        : sortedNanos[(int) ((sortedNanos.length - 1) * percent / 100)] / 1_000_000;
  }

  private long countControlLinks() {
    return cluster.getNetwork().listConnections().stream()
        .filter(connection -> connection.hello().getKind() == ConnectionKind.PEER_CONTROL)
        .count();
  }

  private static Totals readTotals(ScaleCluster cluster, List<Topic> topics) {
    return new Totals(
        cluster.getScheduler().getNowNanos(),
        cluster.countElections(),
        sumTopics(topics, topic -> topic.getSealLog().getSplitCount()),
        sumTopics(topics, topic -> topic.getSealLog().getMergeCount()),
        sumTopics(topics, topic -> topic.getSealLog().getHandoffCount()),
        sumTopics(topics, topic -> topic.getSealLog().getRecoveryCount()),
        cluster.getScheduler().getEventCount(),
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  private static long sumTopics(List<Topic> topics, ToLongFunction<Topic> getValue) {
    return topics.stream().mapToLong(getValue).sum();
  }
}
