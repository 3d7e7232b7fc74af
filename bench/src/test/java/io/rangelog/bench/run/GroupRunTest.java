package io.rangelog.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.rangelog.bench.check.Violations.Kind;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.group.GeneratorGroup;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.run.FakeDriver.Fault;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.localcluster.LoopbackAddresses;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two generators on one in-memory log, joined by TCP. The second one's clock is an hour ahead. */
@Timeout(120)
class GroupRunTest {
  private static final long SKEW_NANOS = Duration.ofHours(1).toNanos();

  /** Generator 0 runs service 0, and generator 1 runs services 1 and 2. */
  private static final String THREE_SERVICES = "{\"name\": \"live\", \"services\": 3}";

  private interface Member {
    void runMember(ScenarioRun run, GeneratorGroup group) throws Exception;
  }

  private final InetSocketAddress address;

  GroupRunTest() throws IOException {
    String[] parts = LoopbackAddresses.findFreeAddress(List.of()).split(":", 2);
    address = new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
  }

  @Test
  void mergesBothGeneratorsIntoOneReport() throws Exception {
    String classes =
        THREE_SERVICES
            + """
            , {"name": "sliced", "services": 4, "slices": 4, "restartEvery": "50ms"},
            {"name": "read-back", "start": "read-back", "workers": 2}
            """;
    Report report = runGroup(Fault.NONE, "30s", classes, (run, _) -> run.runAsMember());

    assertThat(report.verification().violations()).isEmpty();
    assertThat(report.verification().sentCount()).isEqualTo(3000);
    assertThat(report.verification().deliveryCount()).isEqualTo(5 * 3000);
    assertThat(report.consumerClasses().get("sliced").consumerCount()).isEqualTo(4);
    assertThat(report.consumerClasses().get("read-back").deliver().count()).isEqualTo(3000);
    assertThat(report.windows().stream().mapToLong(window -> window.deliver().count()).sum())
        .isEqualTo(4 * 3000);
    // The one seal covers every key and the whole load, and only generator 0 has read it.
    assertThat(report.latency().boundary().count()).isEqualTo(4 * 3000);
    assertThat(report.stalls().otherKeys().count()).isEqualTo(4 * 3000);
    // Without the correction, a quarter of the latencies would be an hour.
    assertThat(report.deliverMaxMillis()).isLessThan(SKEW_NANOS / 2e6);
    assertThat(report.peak().deliver()).isEqualTo(report.latency().deliver());
    assertThat(report.peak().deliverOwn().count()).isBetween(5000L, 7000L);
    assertThat(report.generators()).map(Report.Generator::index).containsExactly(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "DROP, LOST, 3, 500ms",
    "DUPLICATE, DUPLICATE, 3, 30s",
    "SWAP_WITHIN_KEY, OUT_OF_ORDER, 3, 30s",
    "STORE_REFUSED, REFUSED_RECORD_DELIVERED, 3, 30s",
    // Only service 2 receives the record, so generator 0 learns of it from generator 1.
    "UNKNOWN_HIDDEN_FROM_ONE_CLIENT, SERVICES_DISAGREE, 2, 500ms"
  })
  void findsOneFaultyRecordInBothGenerators(
      Fault fault, Kind expected, long expectedCount, String drainTimeout) throws Exception {
    Report report = runGroup(fault, drainTimeout, THREE_SERVICES, (run, _) -> run.runAsMember());

    assertThat(report.verification().violationCounts()).isEqualTo(Map.of(expected, expectedCount));
    assertThat(report.verification().violations())
        .anyMatch(text -> text.startsWith(expected + ": live[0]"))
        .anyMatch(text -> text.startsWith(expected + ": generator 1: live[1]"));
  }

  @Test
  void failsRunWhenGeneratorDisconnects() throws Exception {
    Report report = runGroup(Fault.NONE, "30s", THREE_SERVICES, (_, group) -> group.startClock());

    assertThat(report.verification().violations())
        .singleElement()
        .asString()
        .startsWith("OPERATION_FAILED: generator 1 disconnected");
  }

  @Test
  void refusesGeneratorWithOtherScenarioOrTakenIndex() throws Exception {
    try (GeneratorGroup _ = startCoordinator("scenario");
        GeneratorGroup member = joinCoordinator("scenario")) {
      assertThat(member.getTopicSuffix()).isEqualTo("-suffix");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> joinCoordinator("other"))
          .withMessageContaining("the scenario or its overrides differ");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> joinCoordinator("scenario"))
          .withMessageContaining("worker index 1 has already joined");
    }
  }

  private Report runGroup(Fault fault, String drainTimeout, String classes, Member member)
      throws Exception {
    String json =
        """
        {
          "name": "test", "duration": "300ms", "drainTimeout": "%s", "window": "100ms",
          "stallThreshold": "10m", "externalQuorumLoss": true,
          "load": {"rate": [{"recordsPerSecond": 10000}], "arrivals": "uniform", "producerIds": 20},
          "topics": [{"name": "parcels", "keys": [
            {"type": "zipf", "keyCount": 1000}, {"type": "sequential"}, {"type": "constant"},
            {"type": "sliding-window", "keyCount": 50, "recordsPerKey": 3}
          ]}],
          "consumers": {"clients": 4, "classes": [%s]},
          "events": [{"at": "0s", "action": "split"}]
        }
        """
            .formatted(drainTimeout, classes);
    Scenario scenario = Scenario.parse(json, "test");
    ProgressPrinter progress =
        new ProgressPrinter(new PrintStream(OutputStream.nullOutputStream()));
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        FakeDriver driver = new FakeDriver(fault);
        GeneratorGroup first = startCoordinator(json)) {
      List<Driver.Topic> topics = List.of(driver.createTopic(scenario.topics().getFirst()));
      ScenarioRun firstRun = new ScenarioRun(scenario, driver, topics, first, null, progress);
      Future<?> secondRun =
          executor.submit(
              () -> {
                try (GeneratorGroup group = joinCoordinator(json)) {
                  member.runMember(
                      new ScenarioRun(scenario, driver, topics, group, null, progress), group);
                }
                return null;
              });
      Report report = firstRun.run();
      secondRun.get();
      return report;
    }
  }

  private GeneratorGroup startCoordinator(String scenario) throws IOException {
    return GeneratorGroup.startCoordinator(
        address, 2, scenario, "-suffix", new RunClock(), _ -> {});
  }

  private GeneratorGroup joinCoordinator(String scenario) throws IOException, InterruptedException {
    RunClock skewedClock = new RunClock(() -> System.nanoTime() + SKEW_NANOS);
    return GeneratorGroup.joinCoordinator(address, new GeneratorShare(1, 2), scenario, skewedClock);
  }
}
