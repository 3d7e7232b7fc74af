package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.scenario.SimulationScenario;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs in which every client host has its own token, and all choose the same producer IDs. */
@Execution(ExecutionMode.CONCURRENT)
class TokenRunTest {
  static LongStream listSeeds() {
    return LongStream.iterate(SimulationScenario.FIRST_TOKEN_SEED, seed -> seed + 1)
        .filter(seed -> SimulationScenario.draw(seed).usesTokens())
        .limit(6);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servicesThatChooseOneProducerIdKeepEveryPromise(long seed) {
    assertThat(Simulation.runSeed(seed).failure()).doesNotThrowAnyException();
  }
}
