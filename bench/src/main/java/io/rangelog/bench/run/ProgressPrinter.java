package io.rangelog.bench.run;

import io.rangelog.bench.measure.LagMeter;
import io.rangelog.bench.measure.LatencySummary;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.StallMeter;
import java.io.PrintStream;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints one table row per time window, with events and violations between the rows. */
public final class ProgressPrinter {
  private static final int ROWS_PER_HEADER = 40;
  private static final String HEADER =
      "   time  records/s  deliveries/s   p50 ms   p99 ms   max ms  ranges  splits  merges"
          + "  handoffs  violations";

  private final PrintStream stream;
  private int rowCount;

  public ProgressPrinter(PrintStream stream) {
    this.stream = stream;
  }

  public void printMessage(String message) {
    stream.println(message);
  }

  /** Prints the main figures and the verdict. */
  public void printSummary(Report report) {
    Report.Verification verification = report.verification();
    stream.println();
    stream.println(
        String.format(
            Locale.ROOT,
            """
            Records:  %,d sent (%,d failed), %,d deliveries checked, %,d resumes from saved cursors
            Ranges:   %,d splits, %,d merges, %,d handoffs, %,d recoveries; %,d at the peak, %,d at the end
            Latency:  %s
            Boundary: %s""",
            verification.sentCount(),
            verification.failedSendCount(),
            verification.deliveryCount(),
            report.consumerClasses().values().stream()
                .mapToLong(Report.ClassResult::restartCount)
                .sum(),
            report.splitCount(),
            report.mergeCount(),
            report.handoffCount(),
            report.recoveryCount(),
            report.maxRangeCount(),
            report.finalRangeCount(),
            formatLatency(report.latency().deliver()),
            formatLatency(report.latency().boundary())));
    printPeak(report.peak());
    if (!verification.failedSendCountsByCode().isEmpty()) {
      stream.println("Errors:   " + verification.failedSendCountsByCode());
    }
    printEventLatencies(report);
    printStalls(report);
    if (report.stalls() != null) {
      report.stalls().namedPeriods().forEach(this::printPeriod);
    }
    if (report.generators().size() > 1) {
      stream.println(
          "Clocks:   "
              + report.generators().size()
              + " generator processes; a latency is off by at most "
              + report.clockErrorMillis()
              + " ms");
    }
    if (report.maxRecordsPerSecondWithinP99Limit() != null) {
      stream.println(
          String.format(
              Locale.ROOT,
              "Headroom: %,d records/s within p99Limit",
              report.maxRecordsPerSecondWithinP99Limit()));
    }
    report.consumerClasses().forEach((name, result) -> printLag(name, result.lag()));
    if (verification.redeliveryCount() > 0) {
      stream.println(
          "Repeats:  groups delivered " + verification.redeliveryCount() + " records again");
    }
    stream.println(formatVerdict(report));
  }

  void printNote(String note) {
    stream.println("         -- " + note);
  }

  void printWindow(Report.Window window, long violationCount) {
    if (rowCount++ % ROWS_PER_HEADER == 0) {
      stream.println(HEADER);
    }
    LatencySummary latency = window.deliver();
    stream.println(
        String.format(
            Locale.ROOT,
            "%6.0fs %,10d %,13d %8.1f %8.1f %8.1f %7d %7d %7d %9d %11d%s",
            window.endSeconds(),
            window.recordsPerSecond(),
            window.deliveriesPerSecond(),
            latency.p50Millis(),
            latency.p99Millis(),
            latency.maxMillis(),
            window.ranges().rangeCount(),
            window.ranges().splitCount(),
            window.ranges().mergeCount(),
            window.ranges().handoffCount(),
            violationCount,
            switch (window.phase()) {
              case WARM_UP -> "  (warm-up)";
              case MEASURED -> "";
              case DRAIN -> "  (drain)";
            }));
  }

  private static String formatVerdict(Report report) {
    if (report.violationCount() > 0) {
      return "FAILED:   "
          + report.violationCount()
          + " violations "
          + report.verification().violationCounts();
    }
    String checkResult = "no record was lost, duplicated, corrupted or out of key order";
    return report.consumerClasses().values().stream().anyMatch(Report.ClassResult::endsBehind)
        ? "LAGGING:  consumers caught up only after the load had ended; " + checkResult
        : "PASSED:   " + checkResult;
  }

  private void printLag(String className, LagMeter.@Nullable Result lag) {
    if (lag == null || Objects.equals(lag.catchUpSeconds(), 0.0)) {
      return;
    }
    stream.println(
        String.format(
            Locale.ROOT,
            "Lag:      %s: at most %.1f s, and %.1f s at the end of the load; %s",
            className,
            lag.maxSeconds(),
            lag.finalSeconds(),
            lag.catchUpSeconds() == null
                ? "did not catch up"
                : String.format(Locale.ROOT, "caught up in %.0f s", lag.catchUpSeconds())));
  }

  private void printPeak(Report.Peak peak) {
    stream.println("Peak:     " + formatLatency(peak.deliver()));
    if (peak.deliverOwn() != null) {
      stream.println("          on one clock: " + formatLatency(peak.deliverOwn()));
    }
  }

  private void printEventLatencies(Report report) {
    if (report.latency().undisturbed() != null) {
      stream.println("No fault: " + formatLatency(report.latency().undisturbed()));
    }
    for (Report.EventResult event : report.events()) {
      if (event.deliverDuring() != null && event.deliverAfter() != null) {
        stream.println(
            String.format(
                Locale.ROOT,
                "%7.1fs  %s: p99 %.1f ms, maximum %.1f ms; afterwards %.1f ms, %.1f ms",
                event.startSeconds(),
                event.description(),
                event.deliverDuring().p99Millis(),
                event.deliverDuring().maxMillis(),
                event.deliverAfter().p99Millis(),
                event.deliverAfter().maxMillis()));
      }
    }
  }

  private void printStalls(Report report) {
    StallMeter.Result stalls = report.stalls();
    if (stalls == null || stalls.periods().isEmpty()) {
      return;
    }
    for (StallMeter.Stall stall : stalls.periods()) {
      stream.println(
          String.format(
              Locale.ROOT,
              "%7.1fs  stall: longest delay %.0f ms; every key flows after %.1f s, caught up after %.1f s",
              stall.startSeconds(),
              stall.longestDelayMillis(),
              stall.flowingAfterSeconds(),
              stall.caughtUpAfterSeconds()));
    }
    stream.println("Other keys: " + formatLatency(stalls.otherKeys()));
  }

  private void printPeriod(StallMeter.PeriodSummary period) {
    stream.println(
        String.format(
            Locale.ROOT,
            "Period:   %s: %s; p99 of the worst window %.1f ms, and of other keys %.1f ms",
            period.name(),
            formatLatency(period.all()),
            period.maxWindowP99Millis(),
            period.otherKeys().p99Millis()));
  }

  private static String formatLatency(LatencySummary latency) {
    return latency.count() == 0
        ? "no deliveries"
        : String.format(
            Locale.ROOT,
            "p50 %.1f ms, p99 %.1f ms, maximum %.1f ms",
            latency.p50Millis(),
            latency.p99Millis(),
            latency.maxMillis());
  }
}
