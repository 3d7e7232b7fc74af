package io.rangelog.bench.run;

import io.rangelog.bench.check.RunVerifier;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.consume.ConsumerPool;
import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.measure.BrokerUsageMeter;
import io.rangelog.bench.measure.Hardware;
import io.rangelog.bench.measure.LagMeter;
import io.rangelog.bench.measure.LatencySummary;
import io.rangelog.bench.measure.RangeMonitor;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.StageCounts;
import io.rangelog.bench.measure.StageMeter;
import io.rangelog.bench.measure.StallMeter;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.PeakPeriod;
import io.rangelog.bench.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Builds the report in generator 0, whose timeline, verifier and violations include those of the
 * other processes.
 *
 * @param results one per process, in the order of their indexes
 */
record ReportBuilder(
    Scenario scenario,
    @Nullable BrokerControl brokers,
    int initialBrokerCount,
    RunClock clock,
    Timeline timeline,
    RangeMonitor ranges,
    BrokerUsageMeter brokerUsage,
    RunVerifier verifier,
    Violations violations,
    List<GeneratorResult> results) {

  Report buildReport(
      double brokerCpuSeconds,
      @Nullable Long electionCount,
      @Nullable Long highestRate,
      StallMeter.@Nullable Result stalls,
      List<Report.EventResult> eventResults,
      LatencySummary undisturbed)
      throws IOException {
    LatencySummary deliver = timeline.summarizeHeadline();
    Histogram boundaryMicros = LatencySummary.createHistogram();
    results.forEach(result -> boundaryMicros.add(result.boundaryMicros()));
    LatencySummary boundary = LatencySummary.summarizeHistogram(boundaryMicros);
    LatencySummary acknowledge = timeline.getAcknowledgement().summarizeTotal();
    long endNanos =
        Math.max(findMaximum(GeneratorResult::loadEndNanos), timeline.getLastCompletionNanos());
    long measuredNanos = Math.max(0, endNanos - scenario.warmUp().toNanos());
    TopicCounts counts = ranges.getCounts();
    List<Report.Generator> generators = results.stream().map(GeneratorResult::summary).toList();
    return new Report(
        scenario.name(),
        clock.getStartTime().toString(),
        violations.getTotalCount(),
        Timeline.computeRate(acknowledge.count(), measuredNanos),
        Timeline.computeRate(timeline.getMeasuredDeliveryCount(), measuredNanos),
        deliver.count() == 0 ? null : deliver.p99Millis(),
        deliver.count() == 0 ? null : deliver.maxMillis(),
        boundary.count() == 0 ? null : boundary.p99Millis(),
        computeFaultP99Ratio(eventResults, undisturbed),
        counts.splitCount(),
        counts.mergeCount(),
        counts.handoffCount(),
        counts.recoveryCount(),
        electionCount,
        ranges.getMaxSplitsIn120Seconds(),
        ranges.getMaxRangeCount(),
        counts.rangeCount(),
        (int) findMaximum(GeneratorResult::cursorMaxBytes),
        brokers == null ? null : brokerCpuSeconds,
        brokers == null ? null : brokers.getPeakResidentBytes(),
        ResourceUsage.roundToHundredths(
            generators.stream().mapToDouble(Report.Generator::cpuSeconds).sum()),
        Timeline.convertToSeconds(measuredNanos),
        highestRate,
        computeClockErrorMillis(generators),
        new Report.Verification(
            verifier.getSentCount(),
            verifier.getFailedSendCount(),
            results.stream()
                .flatMap(result -> result.failedSendCounts().entrySet().stream())
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, Map.Entry::getValue, Long::sum, TreeMap::new)),
            timeline.getDeliveryCount(),
            results.stream().mapToLong(GeneratorResult::redeliveryCount).sum(),
            results.stream().mapToLong(GeneratorResult::skippedCheckCount).sum(),
            violations.getCounts(),
            violations.getDescriptions()),
        new Report.Latencies(
            deliver,
            boundary,
            undisturbed.count() == 0 ? null : undisturbed,
            ranges.getMissedSealCount() + findMaximum(GeneratorResult::lateSealCount),
            acknowledge,
            timeline.getSchedulingDelay().summarizeTotal()),
        summarizePeak(),
        summarizeClasses(),
        describeConditions(),
        generators,
        stalls,
        eventResults,
        timeline.getWindows(),
        brokerUsage.getSamples());
  }

  private Report.Peak summarizePeak() {
    PeakPeriod period = PeakPeriod.findPeriod(scenario);
    LatencySummary own = timeline.getOwnDelivery().summarizePeak();
    LatencySummary acknowledge = timeline.getAcknowledgement().summarizePeak();
    StageCounts clients =
        results.stream()
            .map(result -> result.stages().clients())
            .reduce(StageCounts.ZERO, StageCounts::addCounts);
    StageMeter.Sample first = results.getFirst().stages();
    return new Report.Peak(
        Timeline.convertToSeconds(period.startNanos()),
        Timeline.convertToSeconds(period.endNanos()),
        timeline.summarizePeakHeadline(),
        own.count() == 0 ? null : own,
        acknowledge,
        timeline.getSchedulingDelay().summarizePeak(),
        summarizeStages(clients, results.size(), acknowledge.count()),
        summarizeStages(first.brokers(), first.brokerCount(), acknowledge.count()));
  }

  private static Report.@Nullable Stages summarizeStages(
      StageCounts counts, int processCount, long recordCount) {
    if (counts.socketWriteCount() == 0 || recordCount == 0) {
      return null;
    }
    return new Report.Stages(
        processCount,
        Math.round(1e3 * counts.socketWriteCount() / recordCount) / 1e3,
        Math.round(10.0 * counts.storedBytes() / recordCount) / 10.0,
        counts.summarizeStages());
  }

  private long findMaximum(ToLongFunction<GeneratorResult> figure) {
    return results.stream().mapToLong(figure).max().orElseThrow();
  }

  /** A latency is read from the clocks of two processes, whose errors may add up. */
  private static double computeClockErrorMillis(List<Report.Generator> generators) {
    return ResourceUsage.roundToHundredths(
        generators.stream()
            .map(Report.Generator::clockErrorMillis)
            .sorted(Comparator.reverseOrder())
            .limit(2)
            .reduce(0.0, Double::sum));
  }

  private static @Nullable Double computeFaultP99Ratio(
      List<Report.EventResult> eventResults, LatencySummary undisturbed) {
    return eventResults.stream()
        .map(Report.EventResult::deliverDuring)
        .filter(during -> during != null && undisturbed.p99Millis() > 0)
        .map(
            during -> ResourceUsage.roundToHundredths(during.p99Millis() / undisturbed.p99Millis()))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private Map<String, Report.ClassResult> summarizeClasses() {
    Map<String, Report.ClassResult> classes = new LinkedHashMap<>();
    for (ConsumerClass spec : scenario.consumers().classes()) {
      int classIndex = classes.size();
      ConsumerPool.ClassCounts counts =
          results.stream()
              .map(result -> result.classCounts().get(classIndex))
              .reduce(ConsumerPool.ClassCounts::addCounts)
              .orElseThrow();
      LagMeter.Result lag = summarizeLag(spec);
      classes.put(
          spec.name(),
          new Report.ClassResult(
              spec.isHeadline(),
              counts.consumerCount(),
              counts.restartCount(),
              counts.midBatchRestartCount(),
              timeline.getDelivery(spec).summarizeTotal(),
              lag != null && lag.catchUpSeconds() == null
                  ? null
                  : timeline.getReplay(spec).summarizeReplay(),
              lag));
    }
    return classes;
  }

  /** A record that never arrived would be missing from the lag, so a failed run has none. */
  private LagMeter.@Nullable Result summarizeLag(ConsumerClass spec) {
    if (violations.getTotalCount() > 0 || !spec.shouldCatchUp()) {
      return null;
    }
    Duration catchUpStart =
        Collections.max(List.of(spec.getBacklogEnd(), scenario.load().getLastBurstEnd()));
    return timeline.summarizeLag(spec, catchUpStart);
  }

  private Report.Conditions describeConditions() throws IOException {
    double sentCount = Math.max(1, verifier.getSentCount());
    return new Report.Conditions(
        scenario.seed(),
        ResourceUsage.roundToHundredths(
            results.stream().mapToLong(GeneratorResult::sentBytes).sum() / sentCount),
        ResourceUsage.roundToHundredths(timeline.getDeliveryCount() / sentCount),
        scenario.topics().size(),
        scenario.topics().stream().mapToInt(scenario::getProducerIdCount).sum(),
        Math.max(scenario.load().clientCount(), results.size()),
        brokers == null ? initialBrokerCount : scenario.schedule().maxBrokerCount(),
        brokers == null ? null : scenario.cluster().coresPerBroker(),
        brokers == null ? null : scenario.cluster().fsyncDelay().toNanos() / 1e6,
        brokers == null ? null : brokers.getFileSystemType(),
        Hardware.detectHardware());
  }
}
