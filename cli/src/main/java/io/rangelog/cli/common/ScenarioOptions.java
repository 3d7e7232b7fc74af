package io.rangelog.cli.common;

import io.rangelog.bench.scenario.ScenarioOverrides;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that change a scenario file for one run. */
public final class ScenarioOptions {
  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Overrides a field, as in topics[0].ranges=48. Repeatable.")
  private List<String> assignments = new ArrayList<>();

  @Option(
      names = "--time-scale",
      paramLabel = "FACTOR",
      description = "Multiplies the run's length and the time of everything in it.")
  private double timeScale = 1;

  @Option(names = "--rate-scale", paramLabel = "FACTOR", description = "Multiplies the rate.")
  private double rateScale = 1;

  public ScenarioOverrides getOverrides() {
    return new ScenarioOverrides(assignments, timeScale, rateScale);
  }
}
