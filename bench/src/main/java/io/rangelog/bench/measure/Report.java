package io.rangelog.bench.measure;

import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.Driver.TopicCounts;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a run; scenarios/README.md defines each field. A null figure was not measured: the
 * cluster was not local, no record qualified, or the scenario did not ask for it.
 */
public record Report(
    String scenario,
    String startTime,
    long violationCount,
    long recordsPerSecond,
    long deliveriesPerSecond,
    @Nullable Double deliverP99Millis,
    @Nullable Double deliverMaxMillis,
    @Nullable Double boundaryP99Millis,
    @Nullable Double faultP99Ratio,
    long splitCount,
    long mergeCount,
    long handoffCount,
    long recoveryCount,
    @Nullable Long electionCount,
    long maxSplitsIn120Seconds,
    int maxRangeCount,
    int finalRangeCount,
    int cursorMaxBytes,
    @Nullable Double brokerCpuSeconds,
    @Nullable Long brokerPeakResidentBytes,
    double generatorCpuSeconds,
    double measuredSeconds,
    @Nullable Long maxRecordsPerSecondWithinP99Limit,
    double clockErrorMillis,
    Verification verification,
    Latencies latency,
    Peak peak,
    Map<String, ClassResult> consumerClasses,
    Conditions conditions,
    List<Generator> generators,
    StallMeter.@Nullable Result stalls,
    List<EventResult> events,
    List<Window> windows,
    List<BrokerUsageMeter.Sample> brokerUsage) {

  /** What the checker saw, the warm-up included. */
  public record Verification(
      long sentCount,
      long failedSendCount,
      Map<String, Long> failedSendCountsByCode,
      long deliveryCount,
      long redeliveryCount,
      long skippedCheckCount,
      Map<Violations.Kind, Long> violationCounts,
      List<String> violations) {}

  /** The distributions over the measured records. */
  public record Latencies(
      LatencySummary deliver,
      LatencySummary boundary,
      @Nullable LatencySummary undisturbed,
      long missedSealCount,
      LatencySummary acknowledge,
      LatencySummary schedulingDelay) {}

  /** The records that were scheduled while the rate was at its maximum, and their stages. */
  public record Peak(
      double startSeconds,
      double endSeconds,
      LatencySummary deliver,
      @Nullable LatencySummary deliverOwn,
      LatencySummary acknowledge,
      LatencySummary schedulingDelay,
      @Nullable Stages clients,
      @Nullable Stages brokers) {}

  /** What the generator processes, or the brokers, measured in themselves. */
  public record Stages(
      int processCount,
      double socketWritesPerRecord,
      double storedBytesPerRecord,
      Map<String, LatencySummary> stages) {}

  /** The result of one consumer class. */
  public record ClassResult(
      boolean headline,
      int consumerCount,
      long restartCount,
      long midBatchRestartCount,
      LatencySummary deliver,
      ReplayMeter.@Nullable Result replay,
      LagMeter.@Nullable Result lag) {
    /** Returns whether the class was still behind when the load ended. */
    public boolean endsBehind() {
      return lag != null && lag.catchUpSeconds() == null;
    }
  }

  /** What has to be stated beside any figure. */
  public record Conditions(
      long seed,
      double meanRecordBytes,
      double fanOut,
      int topicCount,
      int producerIdCount,
      int producerClientCount,
      int brokerCount,
      @Nullable Integer coresPerBroker,
      @Nullable Double fsyncDelayMillis,
      @Nullable String fileSystem,
      Hardware hardware) {}

  /** One generator process. */
  public record Generator(
      int index,
      int coreCount,
      double cpuSeconds,
      double clockErrorMillis,
      LatencySummary schedulingDelay) {}

  /** An event of the scenario, as it ran. Forced operations have no latencies of their own. */
  public record EventResult(
      String description,
      double startSeconds,
      double endSeconds,
      @Nullable LatencySummary deliverDuring,
      @Nullable LatencySummary deliverAfter) {}

  /** What completed between the previous window's end and {@code endSeconds}. */
  public record Window(
      double endSeconds,
      Phase phase,
      long recordsPerSecond,
      long deliveriesPerSecond,
      LatencySummary deliver,
      LatencySummary acknowledge,
      LatencySummary schedulingDelay,
      Map<String, LatencySummary> consumerClasses,
      TopicCounts ranges) {}

  /** The part of the run in which a window started. */
  public enum Phase {
    WARM_UP,
    MEASURED,
    DRAIN
  }

  public String formatJson() {
    return JsonMapper.builder()
        .enable(SerializationFeature.INDENT_OUTPUT)
        .build()
        .writeValueAsString(this);
  }
}
