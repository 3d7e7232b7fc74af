package io.rangelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class CampaignTest {
  private final StringWriter errors = new StringWriter();

  private int runCampaign(String... arguments) {
    return new CommandLine(new Campaign()).setErr(new PrintWriter(errors)).execute(arguments);
  }

  @Test
  void refusesADescendingSeedRange() {
    assertThat(runCampaign("--seeds", "9..3")).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(errors.toString()).contains("'9..3'");
  }

  @Test
  void refusesZeroThreads() {
    assertThat(runCampaign("--seeds", "1", "--threads", "0")).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(errors.toString()).contains("--threads must be positive, but is 0");
  }

  @Test
  void startsNoSeedAfterTheTimeLimit() {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new Campaign())
            .setOut(new PrintWriter(output))
            .execute("--seeds", "1..1000000,2000001..3000000", "--time-limit", "0");
    assertThat(exitCode).isZero();
    assertThat(output.toString()).contains("TOTAL seeds=0 ");
  }

  @Test
  void refusesANegativeTimeLimit() {
    assertThat(runCampaign("--seeds", "1", "--time-limit", "-1"))
        .isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(errors.toString()).contains("--time-limit must not be negative, but is -1");
  }

  @Test
  void aFailureNamesItsReplayCommand() {
    RunResult result = new RunResult(42, 0, 0, new TreeMap<>(), new IllegalStateException("cause"));
    assertThat(result.formatFailure()).contains("cause", "bin/simulate --seeds 42 --trace");
  }
}
