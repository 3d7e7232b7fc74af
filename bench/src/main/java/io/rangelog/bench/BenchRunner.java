package io.rangelog.bench;

import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.RangelogDriver;
import io.rangelog.bench.driver.TemporaryCluster;
import io.rangelog.bench.group.GeneratorGroup;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.run.ScenarioRun;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.ScenarioOverrides;
import io.rangelog.client.ClientConfig;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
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
   * @param reportFile receives the JSON report, or null to print it to {@code out}
   * @param progress receives live progress and violations
   * @throws IllegalArgumentException if the scenario is invalid
   */
  public static boolean runScenario(
      Path scenarioFile,
      ScenarioOverrides overrides,
      ClientConfig.@Nullable Builder bootstrap,
      @Nullable GroupOptions group,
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
    if (group != null) {
      if (bootstrap == null) {
        throw new IllegalArgumentException("a run with --coordinator requires --bootstrap");
      }
      requireDivisible(scenario, scenarioFile);
      if (group.share().index() > 0) {
        return runAsMember(scenario, json, bootstrap, group, printer) == 0;
      }
    }
    if (reportFile != null) {
      // Fails before the run if the path is not writable, and leaves no earlier report behind.
      Files.writeString(reportFile, "");
    }
    Report report =
        bootstrap == null
            ? runOnLocalCluster(scenario, printer)
            : runOnExistingCluster(scenario, json, bootstrap, group, printer);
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
      Report report = new ScenarioRun(scenario, driver, cluster, progress).run();
      if (report.violationCount() > 0) {
        progress.printMessage("The brokers' logs are in " + cluster.saveLogs());
      }
      return report;
    }
  }

  private static Report runOnExistingCluster(
      Scenario scenario,
      JsonNode json,
      ClientConfig.Builder bootstrap,
      @Nullable GroupOptions options,
      ProgressPrinter progress)
      throws IOException, InterruptedException {
    String topicSuffix = String.format("-bench-%08x", ThreadLocalRandom.current().nextInt());
    GeneratorShare share = options == null ? GeneratorShare.WHOLE : options.share();
    try (RangelogDriver driver = new RangelogDriver(bootstrap, scenario, share, topicSuffix);
        Cleanup _ = Cleanup.register(() -> driver.deleteTopics(progress::printMessage))) {
      if (options == null) {
        return new ScenarioRun(scenario, driver, null, progress).run();
      }
      List<Driver.Topic> topics = scenario.topics().stream().map(driver::createTopic).toList();
      progress.printMessage(
          "Created the topics *" + topicSuffix + "; waiting for " + share.count() + " workers");
      try (GeneratorGroup group =
          GeneratorGroup.startCoordinator(
              options.coordinatorAddress(),
              share.count(),
              json.toString(),
              topicSuffix,
              new RunClock(),
              progress::printMessage)) {
        return new ScenarioRun(scenario, driver, topics, group, null, progress).run();
      }
    }
  }

  /** Returns the count of violations that this process found. */
  private static long runAsMember(
      Scenario scenario,
      JsonNode json,
      ClientConfig.Builder bootstrap,
      GroupOptions options,
      ProgressPrinter progress)
      throws IOException, InterruptedException {
    progress.printMessage("This worker's part of the run follows; worker 0 has the whole");
    try (GeneratorGroup group =
            GeneratorGroup.joinCoordinator(
                options.coordinatorAddress(), options.share(), json.toString(), new RunClock());
        RangelogDriver driver =
            new RangelogDriver(bootstrap, scenario, options.share(), group.getTopicSuffix())) {
      List<Driver.Topic> topics = scenario.topics().stream().map(driver::openTopic).toList();
      return new ScenarioRun(scenario, driver, topics, group, null, progress).runAsMember();
    }
  }

  /** Checking a start in mid-run needs every lane's sequences at that moment. */
  private static void requireDivisible(Scenario scenario, Path scenarioFile) {
    for (ConsumerClass spec : scenario.consumers().classes()) {
      if (spec.start() == ConsumerClass.Start.LATEST || spec.start() == ConsumerClass.Start.TIME) {
        throw new IllegalArgumentException(
            scenarioFile
                + ": consumer class "
                + spec.name()
                + " starts at latest or at a time, which cannot run with --coordinator");
      }
    }
  }
}
