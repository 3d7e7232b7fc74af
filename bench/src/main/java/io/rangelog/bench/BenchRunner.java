package io.rangelog.bench;

import io.rangelog.bench.driver.RangelogDriver;
import io.rangelog.bench.driver.TemporaryCluster;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.run.ScenarioRun;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.ScenarioOverrides;
import io.rangelog.client.ClientConfig;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The entry point of {@code rangelog bench run}. */
public final class BenchRunner {
  /** This process's share of a run, and the address on which generator 0 listens. */
  public record GroupOptions(GeneratorShare share, InetSocketAddress coordinatorAddress) {}

  private BenchRunner() {}

  /**
   * Runs a scenario file and returns true if no promise was broken.
   *
   * @param bootstrap the addresses and credentials of a running cluster, or null to start a local
   *     one
   * @param group null for a run in one process. Only generator 0 writes a report.
   * @param metricsUrls the metrics of the running cluster's brokers, for the latency stages
   * @param reportFile receives the JSON report, or null to print it to {@code out}
   * @param progress receives live progress and violations
   * @throws IllegalArgumentException if the scenario is invalid
   */
  public static boolean runScenario(
      Path scenarioFile,
      ScenarioOverrides overrides,
      ClientConfig.@Nullable Builder bootstrap,
      @Nullable GroupOptions group,
      List<URI> metricsUrls,
      @Nullable Path reportFile,
      PrintStream out,
      PrintStream progress)
      throws IOException, InterruptedException {
    JsonNode json = overrides.readScenario(scenarioFile);
    Scenario scenario = Scenario.parse(json, scenarioFile.toString());
    ProgressPrinter printer = new ProgressPrinter(progress);
    if (bootstrap != null && scenario.schedule().needsLocalCluster()) {
      throw new IllegalArgumentException(
          scenarioFile + ": events on brokers cannot run with --bootstrap");
    }
    SharedClusterRun sharedRun =
        bootstrap == null
            ? null
            : new SharedClusterRun(
                scenario,
                json.toString(),
                (share, suffix) -> new RangelogDriver(bootstrap, scenario, share, suffix),
                printer);
    if (sharedRun == null && !metricsUrls.isEmpty()) {
      throw new IllegalArgumentException("--metrics-urls requires --bootstrap");
    }
    if (group != null) {
      if (sharedRun == null) {
        throw new IllegalArgumentException("a run with --coordinator requires --bootstrap");
      }
      SharedClusterRun.requireDivisible(scenario, scenarioFile.toString());
      if (group.share().index() > 0) {
        return sharedRun.runAsMember(group) == 0;
      }
    }
    if (reportFile != null) {
      // Fails before the run if the path is not writable, and leaves no earlier report behind.
      Files.writeString(reportFile, "");
    }
    Report report =
        sharedRun == null
            ? runOnLocalCluster(scenario, printer)
            : sharedRun.runAsCoordinator(group, metricsUrls);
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
        RangelogDriver driver =
            new RangelogDriver(cluster.startBrokers(), scenario, GeneratorShare.WHOLE, "")) {
      cluster
          .findConsoleUrl()
          .ifPresent(url -> progress.printMessage("Watch it in the console: " + url));
      Report report =
          new ScenarioRun(scenario, driver, cluster, progress).run(cluster.listMetricsUrls());
      if (report.violationCount() > 0) {
        progress.printMessage("The brokers' logs are in " + cluster.saveLogs());
      }
      return report;
    }
  }
}
