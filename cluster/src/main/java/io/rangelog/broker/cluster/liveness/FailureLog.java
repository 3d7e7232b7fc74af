package io.rangelog.broker.cluster.liveness;

import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Logs the brokers that went down, in at most one line per cause and second. Every broker sees
 * every failure, so a line per failure would make the log volume quadratic in the cluster size.
 */
final class FailureLog {
  private static final long MIN_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_LISTED_BROKERS = 10;

  private final Consumer<String> lineWriter;
  private final Map<String, SortedSet<Integer>> brokerIdsByCause = new TreeMap<>();
  private long nextFlushNanos;

  FailureLog(Consumer<String> lineWriter) {
    this.lineWriter = lineWriter;
  }

  void addBroker(int brokerId, String cause) {
    brokerIdsByCause.computeIfAbsent(cause, _ -> new TreeSet<>()).add(brokerId);
  }

  void flushIfDue(long nowNanos) {
    if (!brokerIdsByCause.isEmpty() && nowNanos >= nextFlushNanos) {
      nextFlushNanos = nowNanos + MIN_INTERVAL_NANOS;
      brokerIdsByCause.forEach((cause, ids) -> lineWriter.accept(formatLine(cause, ids)));
      brokerIdsByCause.clear();
    }
  }

  private static String formatLine(String cause, SortedSet<Integer> brokerIds) {
    int omittedCount = brokerIds.size() - MAX_LISTED_BROKERS;
    return "Brokers down "
        + cause
        + ": "
        + brokerIds.stream().limit(MAX_LISTED_BROKERS).toList()
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
