package io.rangelog.bench;

import io.rangelog.bench.driver.RangelogDriver;
import io.rangelog.bench.driver.TemporaryCluster;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.run.ScenarioRun;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.ScenarioOverrides;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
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
      ScenarioOverrides overrides,
      @Nullable String bootstrap,
      @Nullable Path reportFile,
      PrintStream out,
      PrintStream progress)
      throws IOException, InterruptedException {
    Scenario scenario =
        Scenario.parse(overrides.readScenario(scenarioFile), scenarioFile.toString());
    if (bootstrap != null && scenario.schedule().needsLocalCluster()) {
      throw new IllegalArgumentException(
          scenarioFile + ": events on brokers cannot run with --bootstrap");
    }
    if (reportFile != null) {
      // Fails before the run if the path is not writable, and leaves no earlier report behind.
      Files.writeString(reportFile, "");
    }
    ProgressPrinter printer = new ProgressPrinter(progress);
    Report report =
        bootstrap == null
            ? runOnLocalCluster(scenario, printer)
            : runOnExistingCluster(scenario, bootstrap, printer);
    printer.printSummary(report);
    if (reportFile == null) {
      out.println(report.formatJson());
    } else {
      Files.writeString(reportFile, report.formatJson() + "\n");
    }
    return report.violationCount() == 0;
  }

  static Report runOnLocalCluster(Scenario scenario, ProgressPrinter progress)
      throws IOException, InterruptedException {
    progress.printMessage("Starting " + scenario.cluster().brokerCount() + " brokers");
    TemporaryCluster cluster = new TemporaryCluster(scenario.cluster(), scenario.schedule());
    try (Cleanup _ = Cleanup.register(cluster::close);
        RangelogDriver driver = new RangelogDriver(cluster.startBrokers(), scenario, "")) {
      Report report = new ScenarioRun(scenario, driver, cluster, progress).run();
      if (report.violationCount() > 0) {
        progress.printMessage("The brokers' logs are in " + cluster.saveLogs());
      }
      return report;
    }
  }

  private static Report runOnExistingCluster(
      Scenario scenario, String bootstrap, ProgressPrinter progress)
      throws IOException, InterruptedException {
    String topicSuffix = String.format("-bench-%08x", ThreadLocalRandom.current().nextInt());
    try (RangelogDriver driver = new RangelogDriver(bootstrap, scenario, topicSuffix);
        Cleanup _ = Cleanup.register(() -> driver.deleteTopics(progress::printMessage))) {
      return new ScenarioRun(scenario, driver, null, progress).run();
    }
  }
}
