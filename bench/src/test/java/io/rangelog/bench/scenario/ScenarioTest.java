package io.rangelog.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
  private static final String VALID =
      """
      {
        "name": "test", "duration": "10s",
        "load": {"rate": [{"at": "1s", "recordsPerSecond": 5}, {"at": "2s", "recordsPerSecond": 9}]},
        "topics": [{"name": "busy", "weight": 8}, {"name": "quiet", "count": 4, "weight": 2}],
        "consumers": {"classes": [{"name": "live", "topics": ["quiet"]}]},
        "events": [
          {"at": "3s", "action": "kill", "broker": 0},
          {"at": "4s", "action": "restart", "broker": 0},
          {"at": "5s", "action": "pause", "broker": 2, "duration": "1s"}
        ]
      }
      """;

  @Test
  void parsesEveryBundledScenario() throws IOException {
    try (Stream<Path> listing = Files.walk(Path.of("..", "scenarios"))) {
      List<Path> files =
          listing.filter(file -> Files.isRegularFile(file) && !file.endsWith("README.md")).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        Scenario scenario = Scenario.parse(Files.readString(file), file.toString());
        assertThat(file).hasFileName(scenario.name() + ".json");
      }
    }
  }

  @Test
  void expandsTopicGroup() {
    Scenario scenario = Scenario.parse(VALID, "test.json");

    assertThat(scenario.topics().stream().map(TopicSpec::weight))
        .containsExactly(8.0, 0.5, 0.5, 0.5, 0.5);
    assertThat(scenario.consumers().classes().getFirst().topicIndexes())
        .containsExactly(1, 2, 3, 4);
  }

  @Test
  void injectsQuorumLossOnlyWhenFaultsOverlap() {
    String overlapping = VALID.replace("\"4s\"", "\"5500ms\"");

    assertThat(Scenario.parse(VALID, "test.json").schedule().injectsQuorumLoss()).isFalse();
    assertThat(Scenario.parse(overlapping, "test.json").schedule().injectsQuorumLoss()).isTrue();
  }

  @Test
  void treatsLossOfOneRackAsNoQuorumLoss() {
    String json =
        VALID
            .replace("\"broker\": 2", "\"rack\": 2")
            .replace("\"name\": \"test\"", "\"name\": \"test\", \"cluster\": {\"brokers\": 6}");
    EventSchedule schedule = Scenario.parse(json, "test.json").schedule();

    assertThat(((Event.Fault) schedule.events().getLast()).target())
        .isEqualTo(new Target.Brokers(List.of(2, 5)));
    assertThat(schedule.injectsQuorumLoss()).isFalse();
    assertThat(schedule.needsProxy()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "weight": 8 | "wieght": 8 | $.topics[0].wieght: unknown field; expected one of [autoscale,
          "count": 4 | "count": 0 | $.topics[1].count: expected an integer from 1 to 10000, found 0
          "count": 4 | "count": "4" | $.topics[1].count: expected an integer
          "duration": "10s" | "duration": 10 | $.duration: expected a duration such as
          "duration": "10s" | "duration": "ten" | $.duration:
          "duration": "10s" | "seed": 1 | $.duration: missing
          "duration": "10s" | "duration": "10s", "warmUp": "10s" | $.warmUp: must be shorter
          "duration": "10s" | "duration": "10s", "version": 2 | $.version: expected
          "duration": "10s" | "duration": "10s", "name": "again" | invalid JSON in line 2
          "at": "2s" | "at": "0s" | $.load.rate[1].at: must not be before
          ["quiet"] | ["loud"] | $.consumers.classes[0].topics: no topic is named "loud"
          "name": "live" | "name": "live", "start": "time" | $.consumers.classes[0].startTime: missing
          "action": "kill" | "action": "stop" | $.events[0].action: expected one of [split,
          "action": "restart" | "action": "kill" | $.events: the event at 4s names broker 0, which is killed
          "broker": 2 | "broker": 3 | $.events: the event at 5s names broker 3, which does not exist
          "broker": 2 | "rack": 3 | $.events[2].rack: expected an integer from 0 to 2
          "broker": 2 | "role": "leader", "on": "seal" | $.events[2].on: expected one of [record-block,
          "broker": 2 | "role": "leader", "force": ["kill"] | $.events[2].force[0]: expected one of [split,
          "broker": 2 | "role": "leader", "broker": 2 | $.events[2].role: excludes broker
          "broker": 2 | "broker": 2, "delay": "1s" | $.events[2].delay: unknown field
          "count": 4 | "count": null | $.topics[1].count: expected an integer
          """)
  void refusesInvalidScenarioWithItsPath(String original, String replacement, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Scenario.parse(VALID.replace(original, replacement), "test.json"))
        .withMessageStartingWith("test.json: " + message);
  }
}
