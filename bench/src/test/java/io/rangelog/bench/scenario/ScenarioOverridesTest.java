package io.rangelog.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioOverridesTest {
  private static final Path FILE = Path.of("..", "scenarios", "smoke.json");

  @Test
  void assignsCreatesAndRemovesFields() throws IOException {
    Scenario scenario =
        parseScenario(
            1,
            1,
            "topics[*].ranges=48",
            "topics[1].ranges=null",
            "cluster.fsyncDelay=10ms",
            "cluster.properties.storage.readThreadCount=4",
            "events=[]");

    assertThat(scenario.topics().stream().map(TopicSpec::rangeCount)).containsExactly(48, null);
    assertThat(scenario.cluster().fsyncDelay()).isEqualTo(Duration.ofMillis(10));
    assertThat(scenario.cluster().brokerProperties())
        .isEqualTo(Map.of("storage.readThreadCount", "4"));
    assertThat(scenario.schedule().events()).isEmpty();
  }

  @Test
  void scalesScheduleAndRateButNotFsyncDelay() throws IOException {
    Scenario scenario = parseScenario(0.5, 0.1, "duration=20s", "cluster.fsyncDelay=10ms");

    assertThat(scenario.duration()).isEqualTo(Duration.ofSeconds(10));
    assertThat(scenario.schedule().events().getFirst().time()).isEqualTo(Duration.ofSeconds(1));
    assertThat(scenario.load().getRecordsPerSecond(0)).isEqualTo(100);
    assertThat(scenario.cluster().fsyncDelay()).isEqualTo(Duration.ofMillis(10));
  }

  @ParameterizedTest
  @CsvSource({
    "duration, must have the form path=value",
    "topics..name=a, must have the form path=value",
    "topics[2].ranges=1, index 2 is outside an array of size 2",
    "topics.ranges=1, the value before ranges is not an object",
    "load[0]=1, the value before [0] is not an array",
    "load.thread=1, $.load.thread: unknown field"
  })
  void refusesInvalidAssignment(String assignment, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario(1, 1, assignment))
        .withMessageContaining(message);
  }

  private static Scenario parseScenario(double timeScale, double rateScale, String... assignments)
      throws IOException {
    ScenarioOverrides overrides = new ScenarioOverrides(List.of(assignments), timeScale, rateScale);
    return Scenario.parse(overrides.readScenario(FILE), FILE.toString());
  }
}
