package io.rangelog.audit.check;

import io.rangelog.audit.history.HistoryEvent;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Divides a run into phases, and reports the delays and errors of each. A line of the fault file is
 * {@code EPOCH_MILLIS NAME [no-quorum] [full-disks]}, and its phase lasts until the next line's.
 */
final class FaultTimeline {
  private static final long SLOW_DELIVERY_NANOS = 1_000_000_000;

  private static final class Phase {
    final String name;
    final boolean hasQuorum;
    final boolean hasFullDisks;
    final Map<String, Long> errorCounts = new TreeMap<>();
    long deliveryCount;
    long slowDeliveryCount;
    long maxAcknowledgeNanos;
    long maxDeliverNanos;
    long maxDeliveryGapNanos;

    Phase(String name, List<String> flags) {
      this.name = name;
      hasQuorum = !flags.contains("no-quorum");
      hasFullDisks = flags.contains("full-disks");
    }
  }

  private final NavigableMap<Long, Phase> phases = new TreeMap<>();
  private long lastDeliveryNanos = Long.MAX_VALUE;

  FaultTimeline() {
    phases.put(Long.MIN_VALUE, new Phase("start", List.of()));
  }

  void readFaults(Path path, HistoryEvent.ClockSampled clock) throws IOException {
    for (String line : Files.readAllLines(path)) {
      String[] fields = line.strip().split(" +", -1);
      List<String> flags = List.of(fields).subList(2, fields.length);
      long offsetNanos = (Long.parseLong(fields[0]) - clock.epochMillis()) * 1_000_000;
      phases.put(clock.timeNanos() + offsetNanos, new Phase(fields[1], flags));
    }
  }

  /** Counts an error, and returns whether every range had a quorum throughout the failed call. */
  boolean addError(long invokedNanos, long failedNanos, String error) {
    getPhase(failedNanos).errorCounts.merge(error.split(":", 2)[0], 1L, Long::sum);
    return streamPhases(invokedNanos, failedNanos).allMatch(phase -> phase.hasQuorum);
  }

  /** Returns whether a majority's disks were full at any time from startNanos to endNanos. */
  boolean hadFullDisks(long startNanos, long endNanos) {
    return streamPhases(startNanos, endNanos).anyMatch(phase -> phase.hasFullDisks);
  }

  /** Adds a delivery to the tail reader. Delays belong to the phase that scheduled the record. */
  void addDelivery(AuditedRecord record, long timeNanos) {
    if (lastDeliveryNanos < timeNanos) {
      Phase phase = getPhase(lastDeliveryNanos);
      phase.maxDeliveryGapNanos =
          Math.max(phase.maxDeliveryGapNanos, timeNanos - lastDeliveryNanos);
    }
    lastDeliveryNanos = timeNanos;
    if (record.timed && record.isAcknowledged()) {
      Phase phase = getPhase(record.scheduledNanos);
      long delayNanos = timeNanos - record.scheduledNanos;
      phase.deliveryCount++;
      phase.slowDeliveryCount += delayNanos > SLOW_DELIVERY_NANOS ? 1 : 0;
      phase.maxDeliverNanos = Math.max(phase.maxDeliverNanos, delayNanos);
      phase.maxAcknowledgeNanos =
          Math.max(
              phase.maxAcknowledgeNanos, record.firstAcknowledgedNanos - record.scheduledNanos);
    }
  }

  void printReport(PrintStream output) {
    output.println(
        "| Phase | Quorum | Records | Over 1 s | Max acknowledge, ms | Max deliver, ms"
            + " | Max gap, ms | Errors |\n|---|---|---|---|---|---|---|---|");
    for (Phase phase : phases.values()) {
      output.printf(
          "| %s | %s | %d | %d | %d | %d | %d | %s |%n",
          phase.name,
          phase.hasQuorum ? "yes" : "no",
          phase.deliveryCount,
          phase.slowDeliveryCount,
          phase.maxAcknowledgeNanos / 1_000_000,
          phase.maxDeliverNanos / 1_000_000,
          phase.maxDeliveryGapNanos / 1_000_000,
          phase.errorCounts.isEmpty() ? "" : phase.errorCounts);
    }
  }

  private Stream<Phase> streamPhases(long startNanos, long endNanos) {
    return Stream.concat(
        Stream.of(getPhase(startNanos)),
        phases.subMap(startNanos, true, endNanos, true).values().stream());
  }

  private Phase getPhase(long timeNanos) {
    return Objects.requireNonNull(phases.floorEntry(timeNanos)).getValue();
  }
}
