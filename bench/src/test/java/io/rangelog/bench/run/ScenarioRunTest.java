package io.rangelog.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.check.Violations.Kind;
import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.FakeDriver.Fault;
import io.rangelog.bench.scenario.Scenario;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** Proves the checker: a whole run passes on a correct driver and fails on each planted fault. */
class ScenarioRunTest {
  private static final String TWO_SERVICES = "{\"name\": \"live\", \"services\": 2}";
  private static final String QUORUM_LOSS =
      """
      {"at": "0s", "action": "kill", "broker": 0},
      {"at": "1ms", "action": "pause", "broker": 1, "duration": "1ms"},
      {"at": "3ms", "action": "restart", "broker": 0},
      {"at": "4ms", "action": "join", "count": 2}
      """;
  private static final String STOPPED_SERVICES =
      """
      {"name": "stopped", "services": 5, "downtime": {"at": "100ms", "spread": "200ms", "duration": "1s"}}
      """;
  private static final String ALL_CLASSES =
      """
      {"name": "live"},
      {"name": "sliced", "services": 4, "slices": 3, "workers": 2},
      {"name": "restarting", "services": 4, "restartEvery": "10ms"},
      {"name": "offline", "restartEvery": "50ms", "restartDowntime": "50ms"},
      {"name": "lagging", "lag": "200ms"},
      {"name": "limited", "maxRecordsPerSecond": 500},
      {"name": "latest", "start": "latest", "joinAt": "300ms", "workers": 2},
      {"name": "time", "start": "time", "startTime": "400ms", "joinAt": "700ms"},
      {"name": "replay", "joinAt": "600ms"},
      {"name": "read-back", "start": "read-back"}
      """;

  private final FakeBrokers brokers = new FakeBrokers();

  @Test
  void passesOnCorrectDriverWithEveryConsumerBehavior() throws Exception {
    String split = "{\"at\": \"400ms\", \"action\": \"split\", \"count\": 3}";
    Report report = runScenario(Fault.NONE, "1s", "30s", ALL_CLASSES, split);

    assertThat(report.verification().violations()).isEmpty();
    assertThat(report.verification().sentCount()).isEqualTo(10_000);
    Map<String, Report.ClassResult> classes = report.consumerClasses();
    assertThat(classes.get("live").deliver().count()).isEqualTo(10_000);
    assertThat(classes.get("lagging").deliver().count()).isEqualTo(10_000);
    assertThat(classes.get("read-back").deliver().count()).isEqualTo(10_000);
    assertThat(classes.get("restarting").midBatchRestartCount()).isPositive();
    assertThat(classes.get("live").replay()).isNull();
    // Uniform arrivals put 6,000 records before joinAt.
    assertThat(classes.get("replay").replay().recordCount()).isBetween(5999L, 6001L);
    long headlineCount =
        List.of("live", "sliced", "restarting", "latest").stream()
            .mapToLong(name -> classes.get(name).deliver().count())
            .sum();
    assertThat(report.latency().deliver().count()).isEqualTo(headlineCount);
    assertThat(report.splitCount()).isEqualTo(3);
    assertThat(report.latency().boundary().count()).isPositive();
    assertThat(JsonMapper.shared().readTree(report.formatJson()).propertyNames())
        .contains(
            "violationCount",
            "recordsPerSecond",
            "deliveriesPerSecond",
            "deliverP99Millis",
            "deliverMaxMillis",
            "boundaryP99Millis",
            "splitCount",
            "handoffCount",
            "cursorMaxBytes",
            "brokerCpuSeconds");
  }

  @Test
  void acceptsTruthfulSendFailuresUnderInjectedQuorumLoss() throws Exception {
    Report report = runScenario(Fault.TRUTHFUL_FAILURES, "1s", "30s", ALL_CLASSES, QUORUM_LOSS);

    assertThat(report.verification().violations()).isEmpty();
    assertThat(report.verification().failedSendCount()).isEqualTo(2000);
    assertThat(report.verification().failedSendCountsByCode().values()).containsExactly(2000L);
    assertThat(brokers.calls)
        .hasSize(5)
        .containsSubsequence("kill 0", "pause 1", "restart 0", "add 2")
        .containsSubsequence("pause 1", "resume 1");
  }

  @Test
  void failsOnSendFailuresWithoutInjectedQuorumLoss() throws Exception {
    Report report = runScenario(Fault.TRUTHFUL_FAILURES, "100ms", "30s", TWO_SERVICES, "");

    assertThat(report.verification().violationCounts()).isEqualTo(Map.of(Kind.SEND_FAILED, 200L));
  }

  @ParameterizedTest
  @CsvSource({
    "DUPLICATE, DUPLICATE",
    "SWAP_WITHIN_KEY, OUT_OF_ORDER",
    "STORE_REFUSED, REFUSED_RECORD_DELIVERED",
    "UNKNOWN_STORED_TWICE, DUPLICATE"
  })
  void reportsOneFaultyRecordOncePerService(Fault fault, Kind expected) throws Exception {
    Report report = runScenario(fault, "100ms", "30s", TWO_SERVICES, QUORUM_LOSS);

    assertThat(report.verification().violationCounts()).isEqualTo(Map.of(expected, 2L));
    assertThat(report.verification().violations())
        .allMatch(text -> text.contains("live[") && text.contains("sequence"));
  }

  @ParameterizedTest
  @CsvSource({
    "DROP, LOST",
    "DROP_LAST_RECORD, LOST",
    "CORRUPT_VALUE, CORRUPT",
    "CORRUPT_KEY, CORRUPT",
    "UNKNOWN_HIDDEN_FROM_ONE_CLIENT, SERVICES_DISAGREE",
    "NEVER_ACKNOWLEDGE, NOT_DRAINED",
    "POLL_ERROR, OPERATION_FAILED"
  })
  void failsRunThatCannotDrain(Fault fault, Kind expected) throws Exception {
    Report report = runScenario(fault, "100ms", "500ms", TWO_SERVICES, QUORUM_LOSS);
    ByteArrayOutputStream summary = new ByteArrayOutputStream();
    new ProgressPrinter(new PrintStream(summary, true, UTF_8)).printSummary(report);

    assertThat(report.verification().violationCounts()).containsKey(expected);
    assertThat(summary.toString(UTF_8)).containsPattern("FAILED: .*" + expected + "=\\d+");
  }

  @ParameterizedTest
  @CsvSource({
    "RESUME_EARLY, DUPLICATE",
    "RESUME_LATE, LOST",
    "MID_BATCH_CURSOR_AT_BATCH_END, LOST"
  })
  void detectsInexactResume(Fault fault, Kind expected) throws Exception {
    String classes = "{\"name\": \"restarting\", \"services\": 20, \"restartEvery\": \"10ms\"}";
    Report report = runScenario(fault, "300ms", "500ms", classes, "");

    assertThat(report.verification().violationCounts()).containsKey(expected);
    assertThat(report.verification().violations()).anyMatch(text -> text.contains("from cursor"));
  }

  @ParameterizedTest
  @CsvSource({
    "LATEST_STARTS_AT_EARLIEST, BEFORE_START",
    "TIME_STARTS_AT_LATEST, LOST",
    "IGNORE_SLICE, OUTSIDE_SLICE",
    "OVERLAPPING_SLICES, INVALID_SLICES"
  })
  void detectsWrongStartOrSlice(Fault fault, Kind expected) throws Exception {
    String classes =
        """
        {"name": "latest", "start": "latest", "joinAt": "800ms", "workers": 2},
        {"name": "time", "start": "time", "startTime": "0s", "joinAt": "1s"}
        """;
    Report report = runScenario(fault, "1s", "500ms", classes, "");

    assertThat(report.verification().violationCounts()).containsKey(expected);
  }

  @Test
  void reportsBacklogAtDrainTimeoutAsNotDrainedInsteadOfLost() throws Exception {
    Report report = runScenario(Fault.SLOW_DELIVERY, "500ms", "2s", TWO_SERVICES, "");

    assertThat(report.verification().violationCounts()).containsOnlyKeys(Kind.NOT_DRAINED);
  }

  @Test
  void resumesEachWorkerOnceAfterDowntime() throws Exception {
    Report report = runScenario(Fault.NONE, "3s", "30s", STOPPED_SERVICES, "");

    assertThat(report.verification().violations()).isEmpty();
    assertThat(report.consumerClasses().get("stopped").restartCount()).isEqualTo(5);
    assertThat(report.consumerClasses().get("stopped").headline()).isFalse();
    assertThat(report.verification().deliveryCount()).isEqualTo(5 * 30_000);
  }

  @Test
  void reportsClassThatCatchesUpOnlyInDrain() throws Exception {
    // The driver delivers at most 500 records/s, and the load sends 2,000 records in 200 ms.
    String json =
        """
        {"name": "test", "duration": "2s", "window": "100ms", "topics": [{"name": "parcels"}],
         "load": {"arrivals": "uniform", "rate": [
           {"at": "200ms", "recordsPerSecond": 10000}, {"at": "201ms", "recordsPerSecond": 10}]},
         "consumers": {"classes": [{"name": "late", "joinAt": "100ms"}]}}
        """;
    Report report = runScenario(Fault.SLOW_DELIVERY, json);
    ByteArrayOutputStream summary = new ByteArrayOutputStream();
    new ProgressPrinter(new PrintStream(summary, true, UTF_8)).printSummary(report);

    Report.ClassResult late = report.consumerClasses().get("late");
    assertThat(late.lag().catchUpSeconds()).isNull();
    assertThat(late.replay()).isNull();
    assertThat(summary.toString(UTF_8))
        .contains("LAGGING", "did not catch up")
        .doesNotContain("PASSED");
  }

  @ParameterizedTest
  @CsvSource({"NONE,", "IGNORE_FILTER, OUTSIDE_SLICE", "FILTER_PASSES_NOTHING, LOST", "DROP, LOST"})
  void checksFilteredServices(Fault fault, Kind expected) throws Exception {
    String json =
        """
        {"name": "test", "duration": "100ms", "drainTimeout": "%s",
         "load": {"rate": [{"recordsPerSecond": 10000}]},
         "topics": [{"name": "parcels", "headerValues": 3}],
         "consumers": {"classes": [{"name": "alerts", "services": 3, "workers": 2, "filters": 3}]}}
        """
            .formatted(expected == Kind.LOST ? "500ms" : "30s");

    assertThat(runScenario(fault, json).verification().violationCounts().keySet())
        .isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }

  @Test
  void failsWhenBrokerExitsByItself() throws Exception {
    brokers.hasExited = true;
    Report report = runScenario(Fault.NONE, "1d", "30s", TWO_SERVICES, "");

    assertThat(report.verification().violationCounts()).containsOnlyKeys(Kind.BROKER_EXITED);
  }

  private Report runScenario(
      Fault fault, String duration, String drainTimeout, String classes, String events)
      throws Exception {
    String json =
        """
        {
          "name": "test", "duration": "%s", "drainTimeout": "%s", "window": "100ms",
          "load": {
            "rate": [{"recordsPerSecond": 10000}], "arrivals": "uniform",
            "threads": 2, "producerIds": 20
          },
          "topics": [{"name": "parcels", "valueSizes": [{"bytes": 32, "maxBytes": 100}], "keys": [
            {"type": "zipf", "keyCount": 1000}, {"type": "sequential"}, {"type": "constant"},
            {"type": "sliding-window", "keyCount": 50, "recordsPerKey": 3}
          ]}],
          "consumers": {"threads": 2, "classes": [%s]},
          "events": [%s]
        }
        """
            .formatted(duration, drainTimeout, classes, events);
    return runScenario(fault, json);
  }

  private Report runScenario(Fault fault, String json) throws Exception {
    ProgressPrinter progress =
        new ProgressPrinter(new PrintStream(OutputStream.nullOutputStream()));
    try (FakeDriver driver = new FakeDriver(fault)) {
      return new ScenarioRun(Scenario.parse(json, "test"), driver, brokers, progress).run();
    }
  }

  private static final class FakeBrokers implements BrokerControl {
    final List<String> calls = new CopyOnWriteArrayList<>();
    boolean hasExited;

    @Override
    public void addBrokers(int count) {
      calls.add("add " + count);
    }

    @Override
    public void killBroker(int brokerIndex) {
      calls.add("kill " + brokerIndex);
    }

    @Override
    public void stopBroker(int brokerIndex) {
      calls.add("stop " + brokerIndex);
    }

    @Override
    public void restartBroker(int brokerIndex) {
      calls.add("restart " + brokerIndex);
    }

    @Override
    public void pauseBroker(int brokerIndex) {
      calls.add("pause " + brokerIndex);
    }

    @Override
    public void resumeBroker(int brokerIndex) {
      calls.add("resume " + brokerIndex);
    }

    @Override
    public void evictPageCache() {
      calls.add("evict");
    }

    @Override
    public double getCpuSeconds() {
      return 0;
    }

    @Override
    public long getPeakResidentBytes() {
      return 0;
    }

    @Override
    public String getFileSystemType() {
      return "none";
    }

    @Override
    public void requireNoUnexpectedExit() throws IOException {
      if (hasExited) {
        throw new IOException("broker 0 exited");
      }
    }
  }
}
