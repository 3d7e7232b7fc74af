package io.rangelog.bench.kafka.compare;

import io.rangelog.bench.kafka.driver.KafkaRun;
import io.rangelog.bench.kafka.driver.KafkaSettings;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.ScenarioOverrides;
import io.rangelog.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** What a comparison can run. */
enum SystemUnderTest {
  RANGELOG,
  KAFKA,
  KAFKA_FSYNC;

  /** Returns the validated JSON that this system runs. {@code overrides} win over the file's. */
  JsonNode resolveScenario(Path file, ScenarioOverrides overrides) throws IOException {
    if (this == RANGELOG) {
      JsonNode json = overrides.readScenario(file);
      Scenario.parse(json, file.toString());
      return json;
    }
    JsonNode json = readKafkaScenario(file, overrides);
    KafkaRun.parse(json, file.toString(), this == KAFKA_FSYNC);
    return json;
  }

  /** Returns the JSON with the assignments of its {@code kafka.set}, and then {@code overrides}. */
  JsonNode readKafkaScenario(Path file, ScenarioOverrides overrides) throws IOException {
    JsonNode json = overrides.readScenario(file);
    List<String> assignments =
        new ArrayList<>(
            KafkaSettings.parse(json, file.toString(), this == KAFKA_FSYNC).assignments());
    assignments.addAll(overrides.assignments());
    return new ScenarioOverrides(assignments, overrides.timeScale(), overrides.rateScale())
        .readScenario(file);
  }

  /** Returns the main class and the arguments of one run. */
  List<String> createRunArguments(Path scenarioFile, Path reportFile) {
    return this == RANGELOG
        ? List.of(
            Main.class.getName(),
            "bench",
            "run",
            scenarioFile.toString(),
            "--report",
            reportFile.toString())
        : List.of(
            KafkaRun.class.getName(),
            scenarioFile.toString(),
            reportFile.toString(),
            Boolean.toString(this == KAFKA_FSYNC));
  }

  /** Returns the name in options, file names and the table. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
