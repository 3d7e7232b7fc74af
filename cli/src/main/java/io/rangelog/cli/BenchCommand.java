package io.rangelog.cli;

import io.rangelog.bench.BenchRunner;
import io.rangelog.bench.http.HttpThroughput;
import io.rangelog.bench.measure.ClosedLoopMeter;
import io.rangelog.bench.measure.IterationRate;
import io.rangelog.bench.plot.ReportPlot;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.ClientSecurityOptions;
import io.rangelog.cli.common.CommandException;
import io.rangelog.cli.common.ScenarioOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.server.process.JitWarmUp;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bench", description = "Generates load and checks every delivery.")
final class BenchCommand {
  /**
   * Each client has a thread. From this count on, they stall for seconds at the first failover,
   * because all of them link the same code at once.
   */
  private static final int MIN_WARMED_CLIENT_COUNT = 100;

  private static final Duration CLIENT_WARM_UP = Duration.ofSeconds(4);

  private final StandardStreams streams;

  BenchCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(name = "run", description = "Runs a scenario, and fails if any promise was broken.")
  void runScenario(
      @Parameters(paramLabel = "SCENARIO.json") Path scenarioFile,
      @Mixin ScenarioOptions options,
      @Mixin BenchWorkerOptions workerOptions,
      @Option(
              names = "--report",
              paramLabel = "FILE",
              description = "Write the JSON report here instead of to stdout.")
          @Nullable Path reportFile,
      @Option(
              names = "--bootstrap",
              paramLabel = "HOST:PORT[,...]",
              description = "Use this cluster instead of starting a local one.")
          @Nullable String bootstrap,
      @Option(
              names = "--metrics-urls",
              split = ",",
              paramLabel = "URL",
              description = "With --bootstrap: the brokers' /metrics, for the latency stages.")
          @Nullable List<URI> metricsUrls,
      @Mixin ClientSecurityOptions securityOptions)
      throws IOException, InterruptedException {
    Scenario scenario =
        Scenario.parse(options.getOverrides().readScenario(scenarioFile), scenarioFile.toString());
    if (bootstrap == null && scenario.load().clientCount() >= MIN_WARMED_CLIENT_COUNT) {
      JitWarmUp.run(CLIENT_WARM_UP);
    }
    requirePromisesKept(
        BenchRunner.runScenario(
            scenarioFile,
            options.getOverrides(),
            bootstrap == null
                ? null
                : ClientConfig.createBuilder(bootstrap)
                    .setSecurity(securityOptions.createSecurity()),
            workerOptions.getGroupOptions(),
            metricsUrls == null ? List.of() : metricsUrls,
            reportFile,
            streams.createOutputPrinter(),
            streams.error()));
  }

  @Command(name = "plot", description = "Prints an SVG of a report's latency over time.")
  void plotReport(@Parameters(paramLabel = "REPORT.json") Path reportFile) throws IOException {
    streams.printLine(ReportPlot.drawReport(reportFile).strip());
  }

  @Command(name = "iterate", description = "Times one consumer thread that reads a whole topic.")
  void iterateTopic(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Option(
              names = "--passes",
              paramLabel = "N",
              defaultValue = "3",
              description = "How often to read the topic (default: 3).")
          int passCount,
      @Mixin ClientOptions options)
      throws IOException {
    try (RangelogClient client = options.connectClient()) {
      for (int pass = 1; pass <= passCount; pass++) {
        IterationRate rate = IterationRate.measureTopic(client, topic);
        streams.printLine(
            String.format(
                Locale.ROOT,
                "iterate, pass %d: %d records/s, %d per thread CPU second (%d records, checksum %d)",
                pass,
                rate.recordsPerSecond(),
                rate.recordsPerThreadCpuSecond(),
                rate.recordCount(),
                rate.checksum()));
      }
    }
  }

  @Command(
      name = "closed-loop",
      description = "Times one producer that waits for acknowledgements, and checks its records.")
  void measureClosedLoop(
      @Parameters(paramLabel = "TOPIC", description = "A topic without another producer.")
          String topic,
      @Option(
              names = "--in-flight",
              split = ",",
              paramLabel = "N",
              defaultValue = "1,64,1024",
              description = "The counts of unacknowledged sends to measure (default: 1,64,1024).")
          List<Integer> inFlightCounts,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "5s",
              description = "How long to send with each count (default: 5s).")
          Duration duration,
      @Mixin ClientOptions options)
      throws IOException {
    try (RangelogClient client = options.connectClient()) {
      ClosedLoopMeter meter = new ClosedLoopMeter(client, topic);
      for (int count : inFlightCounts) {
        streams.printLine(
            count + " in flight: " + meter.measureRate(count, duration) + " records/s");
      }
      if (!meter.verifyRecords()) {
        throw new CommandException(
            "PROMISE_VIOLATED", "the new records of " + topic + " differ from the sent ones");
      }
    }
  }

  @Command(name = "http", description = "Measures and checks produce and consume through one URL.")
  void measureHttp(
      @Parameters(paramLabel = "URL", description = "Such as http://127.0.0.1:8400.") URI url,
      @Option(
              names = "--duration",
              paramLabel = "DURATION",
              defaultValue = "5s",
              description = "How long to send each request size (default: 5s).")
          Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    if (!"http".equals(url.getScheme()) || url.getPort() < 0) {
      throw new IllegalArgumentException("URL must have the form http://HOST:PORT, but is " + url);
    }
    new HttpThroughput(url, duration, streams.createOutputPrinter()).measureRates();
  }

  static void requirePromisesKept(boolean kept) {
    if (!kept) {
      throw new CommandException("PROMISE_VIOLATED", "the run had violations, listed above");
    }
  }
}
