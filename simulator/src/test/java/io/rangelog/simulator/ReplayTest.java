package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.scenario.SimulationScenario;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReplayTest {
  private static final long SEED = 5;

  @Test
  void aSeedReplaysExactlyWithOrWithoutATrace() {
    RunResult first = Simulation.runSeed(SEED);
    RunResult traced =
        new Simulation(SimulationScenario.draw(SEED), new PrintWriter(Writer.nullWriter())).run();
    assertThat(traced).isEqualTo(first);
    assertThat(Simulation.runSeed(SEED + 1).traceHash()).isNotEqualTo(first.traceHash());
  }

  /** Another JVM has other identity hashes and another iteration order of {@code Set.of}. */
  @Test
  void aSeedReplaysExactlyInAnotherJvm() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Campaign.class.getName(),
                "--seeds=" + SEED,
                "--hashes")
            .redirectErrorStream(true)
            .start();
    String expectedLine =
        "seed %d hash %016x".formatted(SEED, Simulation.runSeed(SEED).traceHash());
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      assertThat(output.lines().toList()).contains(expectedLine);
    }
    assertThat(process.waitFor()).isZero();
  }
}
