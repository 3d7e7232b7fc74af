package io.rangelog.bench;

import io.rangelog.bench.BenchRunner.GroupOptions;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.SharedClusterDriver;
import io.rangelog.bench.group.GeneratorGroup;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.run.ScenarioRun;
import io.rangelog.bench.scenario.ConsumerClass;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One generator process's run on an existing cluster.
 *
 * @param scenarioJson the text that all processes must agree on
 */
public record SharedClusterRun(
    Scenario scenario,
    String scenarioJson,
    SharedClusterDriver.Factory drivers,
    ProgressPrinter progress) {
  /** Runs as generator 0, or as the only process if {@code options} is null. */
  public Report runAsCoordinator(@Nullable GroupOptions options, List<URI> metricsUrls)
      throws IOException, InterruptedException {
    String topicSuffix = String.format("-bench-%08x", ThreadLocalRandom.current().nextInt());
    GeneratorShare share = options == null ? GeneratorShare.WHOLE : options.share();
    try (SharedClusterDriver driver = drivers.createDriver(share, topicSuffix);
        Cleanup _ = Cleanup.register(() -> driver.deleteTopics(progress::printMessage))) {
      if (options == null) {
        return new ScenarioRun(scenario, driver, null, progress).run(metricsUrls);
      }
      List<Driver.Topic> topics = scenario.topics().stream().map(driver::createTopic).toList();
      progress.printMessage(
          "Created the topics *" + topicSuffix + "; waiting for " + share.count() + " workers");
      try (GeneratorGroup group =
          GeneratorGroup.startCoordinator(
              options.coordinatorAddress(),
              share.count(),
              scenarioJson,
              topicSuffix,
              new RunClock(),
              progress::printMessage)) {
        return new ScenarioRun(scenario, driver, topics, group, null, progress).run(metricsUrls);
      }
    }
  }

  /** Runs as any other generator, and returns the count of violations that this process found. */
  public long runAsMember(GroupOptions options) throws IOException, InterruptedException {
    progress.printMessage("This worker's part of the run follows; worker 0 has the whole");
    try (GeneratorGroup group =
            GeneratorGroup.joinCoordinator(
                options.coordinatorAddress(), options.share(), scenarioJson, new RunClock());
        SharedClusterDriver driver =
            drivers.createDriver(options.share(), group.getTopicSuffix())) {
      List<Driver.Topic> topics = scenario.topics().stream().map(driver::openTopic).toList();
      return new ScenarioRun(scenario, driver, topics, group, null, progress).runAsMember();
    }
  }

  /** Checking a start in mid-run needs every lane's sequences at that moment. */
  public static void requireDivisible(Scenario scenario, String sourceName) {
    for (ConsumerClass spec : scenario.consumers().classes()) {
      if (spec.start() == ConsumerClass.Start.LATEST || spec.start() == ConsumerClass.Start.TIME) {
        throw new IllegalArgumentException(
            sourceName
                + ": consumer class "
                + spec.name()
                + " starts at latest or at a time, which cannot run with --coordinator");
      }
    }
  }
}
