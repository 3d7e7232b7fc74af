package io.rangelog.bench.kafka.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.rangelog.bench.kafka.driver.KafkaRun;
import io.rangelog.bench.kafka.driver.KafkaSettings;
import io.rangelog.bench.scenario.ScenarioOverrides;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ComparisonTest {
  @ParameterizedTest
  @ValueSource(strings = {"latency", "throughput", "fanout", "range-count", "replay"})
  void flushesEveryAppendOnlyWithFsync(String name) throws IOException {
    assertThat(resolveRun(SystemUnderTest.KAFKA_FSYNC, name).settings().brokerProperties())
        .containsEntry("log.flush.interval.messages", "1");
    assertThat(resolveRun(SystemUnderTest.KAFKA, name).settings().brokerProperties())
        .doesNotContainEntry("log.flush.interval.messages", "1");
  }

  @Test
  void commandLineOverridesKafkaSectionWhichOverridesScenario() throws IOException {
    String kafkaAssignments = "kafka.set=[\"seed=2\", \"load.threads=2\"]";
    KafkaRun run = resolveRun(SystemUnderTest.KAFKA, "latency", kafkaAssignments, "load.threads=3");

    assertThat(run.scenario().seed()).isEqualTo(2);
    assertThat(run.scenario().load().threadCount()).isEqualTo(3);
  }

  @Test
  void fsyncSectionAppliesOnlyWithFsync() throws IOException {
    String[] assignments = {"kafka.producer.linger.ms=7", "kafka.fsync.producer.linger.ms=8"};
    KafkaSettings withoutFsync =
        resolveRun(SystemUnderTest.KAFKA, "fanout", assignments).settings();
    KafkaSettings withFsync =
        resolveRun(SystemUnderTest.KAFKA_FSYNC, "fanout", assignments).settings();

    assertThat(withoutFsync.producerProperties()).containsEntry("linger.ms", "7");
    assertThat(withFsync.producerProperties()).containsEntry("linger.ms", "8");
  }

  @ParameterizedTest
  @CsvSource({"slow-disk, fsyncDelay must be 0s", "surge, cannot run on Kafka"})
  void refusesConditionsThatKafkaCannotReproduce(String name, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> resolveRun(SystemUnderTest.KAFKA, name))
        .withMessageContaining(message);
  }

  @Test
  void tableShowsFailedRunsAndDividesOnlyLoadDeliveriesByCpuTime() {
    JsonNode report =
        JsonMapper.shared()
            .readTree(
                """
                {"violationCount": 0, "recordsPerSecond": 100, "deliveriesPerSecond": 300,
                 "brokerCpuSeconds": 4, "maxRecordsPerSecondWithinP99Limit": 90,
                 "conditions": {"fanOut": 3},
                 "latency": {"deliver": {"count": 9, "p50Millis": 1, "p99Millis": 2, "maxMillis": 3}},
                 "windows": [{"endSeconds": 2, "phase": "WARM_UP", "deliveriesPerSecond": 50},
                             {"endSeconds": 4, "phase": "MEASURED", "deliveriesPerSecond": 200},
                             {"endSeconds": 6, "phase": "DRAIN", "deliveriesPerSecond": 400}]}
                """);
    ResultTable table = new ResultTable();
    table.addFailure(SystemUnderTest.KAFKA);
    table.addReport(SystemUnderTest.RANGELOG, report);

    assertThat(table.formatTable())
        .isEqualTo(
            """
            system   p50_ms p99_ms max_ms records/s deliv/s fanout cpu_s deliv/cpu_s violations max_rate
            rangelog    1.0    2.0    3.0       100     300    3.0   4.0         100          0       90
            kafka    FAILED
            """);
  }

  private static KafkaRun resolveRun(SystemUnderTest system, String name, String... assignments)
      throws IOException {
    Path file = Path.of("..", "scenarios", name + ".json");
    JsonNode json = system.resolveScenario(file, new ScenarioOverrides(List.of(assignments), 1, 1));
    return KafkaRun.parse(json, name, system == SystemUnderTest.KAFKA_FSYNC);
  }
}
