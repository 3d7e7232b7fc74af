package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Runs the short scenario files on broker processes. */
class ScenarioIT {
  /** Without the optimizing compiler, several JVMs start quickly on a machine with two cores. */
  private static final String FAST_START = "--set=cluster.jvmOptions=[\"-XX:TieredStopAtLevel=1\"]";

  @ParameterizedTest
  @ValueSource(strings = {"smoke", "faults-short"})
  void scenarioHasNoViolation(String name) {
    JsonNode report =
        CommandResult.runCommand("bench", "run", "../scenarios/" + name + ".json", FAST_START)
            .requireSuccess()
            .parseOutput();

    assertThat(report.at("/verification/failedSendCount").asLong()).isZero();
    assertThat(report.path("recoveryCount").asLong()).isPositive();
  }

  @Test
  void filteredGroupsWithRestartingWorkersHaveNoViolation() {
    JsonNode report =
        CommandResult.runCommand(
                "bench",
                "run",
                "../scenarios/group-restarts.json",
                FAST_START,
                "--time-scale=0.1",
                "--rate-scale=0.2",
                "--set=cluster.coresPerBroker=0",
                "--set=consumers.clients=2",
                "--set=topics[0].namedProducers=true",
                "--set=topics[0].headerValues=4",
                "--set=consumers.classes[1].filters=2",
                "--set=consumers.classes[1].services=3",
                "--set=consumers.classes[1].restartEvery=2s")
            .requireSuccess()
            .parseOutput();

    assertThat(report.at("/consumerClasses/groups/restartCount").asLong()).isPositive();
    assertThat(report.at("/consumerClasses/groups/deliver/count").asLong()).isPositive();
  }

  @Test
  void triggerThatNeverFiresFailsRun() {
    CommandResult result =
        CommandResult.runCommand(
            "bench",
            "run",
            "../scenarios/faults-short.json",
            FAST_START,
            "--time-scale=0.02",
            "--set=cluster.brokers=1",
            """
            --set=events=[{"at": "0s", "action": "kill", "role": "leader", "on": "split-marker",
              "timeout": "100ms"}]""");

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.parseOutput().at("/verification/violationCounts").propertyNames())
        .containsExactly("FAULT_NOT_INJECTED");
  }
}
