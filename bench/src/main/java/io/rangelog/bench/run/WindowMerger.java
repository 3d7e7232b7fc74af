package io.rangelog.bench.run;

import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.group.Coordinator;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.Report.Phase;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.Scenario;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Turns the samples of all generator processes into the report's windows, in generator 0. */
final class WindowMerger {
  private record PendingWindow(long endNanos, Phase phase, TopicCounts ranges) {}

  private final Coordinator coordinator;
  private final Timeline timeline;
  private final ProgressPrinter progress;
  private final long windowNanos;
  private final @Nullable RateSearch rateSearch;
  private final Queue<PendingWindow> pendingWindows = new ArrayDeque<>();

  WindowMerger(
      Scenario scenario, Coordinator coordinator, Timeline timeline, ProgressPrinter progress) {
    this.coordinator = coordinator;
    this.timeline = timeline;
    this.progress = progress;
    windowNanos = scenario.window().toNanos();
    rateSearch = scenario.p99Limit().isZero() ? null : new RateSearch(scenario.p99Limit());
  }

  void expectWindow(long endNanos, Phase phase, TopicCounts ranges) {
    pendingWindows.add(new PendingWindow(endNanos, phase, ranges));
  }

  /** Adds each expected window for which every process has sent its sample. */
  void mergeCompleteWindows() {
    while (!pendingWindows.isEmpty()) {
      long nominalEndNanos = pendingWindows.element().endNanos() / windowNanos * windowNanos;
      if (!coordinator.hasSamplesUntil(nominalEndNanos)) {
        return;
      }
      addWindow(pendingWindows.remove(), nominalEndNanos + windowNanos);
    }
  }

  /** Adds a window with all remaining samples. */
  void mergeLastWindow(long endNanos, TopicCounts ranges) {
    addWindow(new PendingWindow(endNanos, Phase.DRAIN, ranges), Long.MAX_VALUE);
  }

  @Nullable Long getHighestRate() {
    return rateSearch == null ? null : rateSearch.getHighestRate();
  }

  private void addWindow(PendingWindow pending, long sampleLimitNanos) {
    Report.Window window =
        timeline.addWindow(
            pending.endNanos(),
            pending.phase(),
            pending.ranges(),
            coordinator.takeSamplesBefore(sampleLimitNanos));
    progress.printWindow(window, coordinator.getViolationCount());
    if (rateSearch != null) {
      rateSearch.addWindow(window);
      if (rateSearch.isFinished()) {
        coordinator.stopLoad();
      }
    }
  }
}
