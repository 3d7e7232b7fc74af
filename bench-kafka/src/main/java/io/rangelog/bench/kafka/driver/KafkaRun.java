package io.rangelog.bench.kafka.driver;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.rangelog.bench.Cleanup;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.run.ScenarioRun;
import io.rangelog.bench.scenario.Effect;
import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.ScenarioOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** One run of a scenario on a local Kafka cluster. */
public record KafkaRun(Scenario scenario, KafkaSettings settings) {

  /** Takes a scenario file, a report file, and whether to use fsync. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    JsonNode json = new ScenarioOverrides(List.of(), 1, 1).readScenario(Path.of(arguments[0]));
    ProgressPrinter progress = new ProgressPrinter(System.err);
    Report report = parse(json, arguments[0], Boolean.parseBoolean(arguments[2])).run(progress);
    progress.printSummary(report);
    Files.writeString(Path.of(arguments[1]), report.formatJson() + "\n");
  }

  /** Refuses a scenario that Kafka would run under other conditions than its report states. */
  public static KafkaRun parse(JsonNode json, String sourceName, boolean usesFsync) {
    Scenario scenario = Scenario.parse(json, sourceName);
    if (scenario.cluster().fsyncDelay().isPositive()
        || !scenario.cluster().brokerProperties().isEmpty()) {
      throw new IllegalArgumentException(
          sourceName + ": $.cluster: fsyncDelay must be 0s and properties empty on Kafka");
    }
    if (scenario.consumers().classes().stream().anyMatch(spec -> spec.group() != null)) {
      throw new IllegalArgumentException(
          sourceName + ": $.consumers.classes: group cannot run on Kafka");
    }
    if (scenario.topics().stream().anyMatch(topic -> topic.header().getValueCount() > 0)) {
      throw new IllegalArgumentException(
          sourceName + ": $.topics: headerValues cannot run on Kafka");
    }
    for (Event event : scenario.schedule().events()) {
      if (!isSupported(event)) {
        throw new IllegalArgumentException(
            sourceName + ": $.events: " + event + " cannot run on Kafka");
      }
    }
    return new KafkaRun(scenario, KafkaSettings.parse(json, sourceName, usesFsync));
  }

  public Report run(ProgressPrinter progress) throws IOException, InterruptedException {
    // The clients warn about every connection attempt to a broker that is starting or killed.
    ((Logger) LoggerFactory.getLogger("org.apache.kafka")).setLevel(Level.ERROR);
    progress.printMessage("Starting " + scenario.cluster().brokerCount() + " Kafka brokers");
    KafkaCluster cluster = new KafkaCluster(scenario.cluster(), settings);
    try (Cleanup _ = Cleanup.register(cluster);
        KafkaDriver driver =
            new KafkaDriver(cluster.startBrokers(), scenario, settings, GeneratorShare.WHOLE, "")) {
      return new ScenarioRun(scenario, driver, cluster, progress).run();
    }
  }

  private static boolean isSupported(Event event) {
    return switch (event) {
      case Event.Force _, Event.Restart _, Event.EvictPageCache _ -> true;
      case Event.Fault fault ->
          fault.effect() instanceof Effect.Stop stop
              && stop != Effect.Stop.WIPE
              && fault.trigger() == null
              && !fault.waitsUntilReady();
      case Event.Join _ -> false;
    };
  }
}
