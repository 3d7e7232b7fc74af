package io.rangelog.simulator;

import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Sums the results of many seeds. Thread-safe. */
final class CampaignReport {
  private final SortedMap<String, Long> totals = new TreeMap<>();
  private final Map<String, Long> seedCounts = new HashMap<>();
  private final Set<Long> failedSeeds = new TreeSet<>();
  private long seedCount;
  private double simulatedHours;

  synchronized void addResult(RunResult result) {
    seedCount++;
    simulatedHours += result.simulatedNanos() / (double) TimeUnit.HOURS.toNanos(1);
    if (result.failure() != null) {
      failedSeeds.add(result.seed());
    }
    result
        .counts()
        .forEach(
            (name, count) -> {
              totals.merge(name, count, Long::sum);
              seedCounts.merge(name, count > 0 ? 1L : 0L, Long::sum);
            });
  }

  synchronized long getTotal(String name) {
    return totals.getOrDefault(name, 0L);
  }

  synchronized int getFailureCount() {
    return failedSeeds.size();
  }

  synchronized void print(PrintWriter output) {
    output.printf("%-44s %14s %9s%n", "event", "count", "seeds");
    totals.forEach(
        (name, total) -> output.printf("%-44s %14d %9d%n", name, total, seedCounts.get(name)));
    output.printf(
        Locale.ROOT,
        "%d seeds, %.2f simulated hours, %d failed %s%n",
        seedCount,
        simulatedHours,
        failedSeeds.size(),
        failedSeeds);
    // Every value of this line can be added to that of another campaign.
    output.printf(
        "TOTAL seeds=%d failures=%d simulated_seconds=%d",
        seedCount, failedSeeds.size(), Math.round(simulatedHours * TimeUnit.HOURS.toSeconds(1)));
    totals.forEach(
        (name, total) ->
            output.printf(" %s=%d", name.toLowerCase(Locale.ROOT).replace(' ', '_'), total));
    output.println();
  }
}
