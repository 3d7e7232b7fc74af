package io.rangelog.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The entry point of {@code rangelog bench run}. */
public final class BenchRunner {
  private BenchRunner() {}

  /**
   * Runs a scenario file and returns true if no promise was broken.
   *
   * @param bootstrap the addresses of a running cluster, or null to start a local one
   * @param reportFile receives the JSON report, or null to print it to {@code out}
   * @param progress receives live progress and violations
   * @throws IllegalArgumentException if the scenario is invalid
   */
  public static boolean runScenario(
      Path scenarioFile,
      @Nullable String bootstrap,
      @Nullable Path reportFile,
      PrintStream out,
      PrintStream progress)
      throws IOException, InterruptedException {
    progress.println("The load generator is not implemented yet.");
    return false;
  }
}
