package io.rangelog.bench.kafka.compare;

import io.rangelog.bench.BenchRunner.GroupOptions;
import io.rangelog.bench.Cleanup;
import io.rangelog.bench.SharedClusterRun;
import io.rangelog.bench.kafka.driver.KafkaDriver;
import io.rangelog.bench.kafka.driver.KafkaSettings;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.cli.BenchWorkerOptions;
import io.rangelog.cli.ErrorReporter;
import io.rangelog.cli.common.ScenarioOptions;
import io.rangelog.localcluster.TemporaryDirectories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The entry point of {@code bin/compare}. */
@Command(
    name = "compare",
    description = "Runs a scenario on Rangelog and on Kafka alternately, and prints every run.",
    sortOptions = false,
    usageHelpWidth = 100)
public final class CompareCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SCENARIO.json")
  private Path scenarioFile = Path.of("");

  @Option(names = "--runs", paramLabel = "N", description = "Runs per system (default: 3).")
  private int runCount = 3;

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
  private List<SystemUnderTest> systems = new ArrayList<>(List.of(SystemUnderTest.values()));

  @Mixin private ScenarioOptions options = new ScenarioOptions();

  @Option(
      names = "--kafka-bootstrap",
      paramLabel = "HOST:PORT[,...]",
      description = "Runs once on this Kafka cluster, instead of on local clusters.")
  private @Nullable String kafkaBootstrap;

  @Mixin private BenchWorkerOptions workerOptions = new BenchWorkerOptions();

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description = "Receives the reports and the scenarios as run (default: a new one in TMPDIR).")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--page-cache-gib",
      paramLabel = "N",
      description = "Fills at most this much free memory before each run (default: all of it).")
  private int maxFillGibibytes = Integer.MAX_VALUE;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help message.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    ErrorReporter errorReporter = new ErrorReporter(System.err);
    System.exit(
        new CommandLine(new CompareCommand())
            .setExpandAtFiles(false)
            .setParameterExceptionHandler(errorReporter)
            .setExecutionExceptionHandler(errorReporter)
            .execute(arguments));
  }

  /** Returns 1 if any run failed or had a violation. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    if (runCount < 1 || maxFillGibibytes < 0) {
      throw new IllegalArgumentException(
          "--runs " + runCount + " must be positive, and --page-cache-gib must not be negative");
    }
    if (kafkaBootstrap != null) {
      return runOnExistingKafka(kafkaBootstrap) == 0 ? 0 : 1;
    }
    if (workerOptions.getGroupOptions() != null) {
      throw new IllegalArgumentException("a run with --coordinator requires --kafka-bootstrap");
    }
    Map<SystemUnderTest, JsonNode> scenarios = new LinkedHashMap<>();
    for (SystemUnderTest system : systems) {
      scenarios.put(system, system.resolveScenario(scenarioFile, options.getOverrides()));
    }
    Path directory = createOutputDirectory();
    ResultTable table = new ResultTable();
    boolean hasPassed = true;
    try (PageCacheFiller filler = new PageCacheFiller(directory.resolve("page-cache-filler"))) {
      for (int run = 1; run <= runCount; run++) {
        for (Map.Entry<SystemUnderTest, JsonNode> entry : scenarios.entrySet()) {
          SystemUnderTest system = entry.getKey();
          System.err.printf("%n=== %s, run %d of %d%n", system, run, runCount);
          Path resolvedFile = directory.resolve(system + "-scenario.json");
          Files.writeString(resolvedFile, entry.getValue().toPrettyString() + "\n");
          filler.fillFreeMemory((long) maxFillGibibytes << 30);
          Optional<JsonNode> report =
              runSystem(system, resolvedFile, directory.resolve(system + "-" + run + ".json"));
          report.ifPresentOrElse(
              json -> table.addReport(system, json), () -> table.addFailure(system));
          hasPassed &= report.filter(json -> json.path("violationCount").asLong() == 0).isPresent();
        }
      }
    }
    System.err.printf("%nThe reports are in %s%n", directory);
    Scenario scenario =
        Scenario.parse(scenarios.values().iterator().next(), scenarioFile.toString());
    System.out.print(describeConditions(scenario) + table.formatTable());
    return hasPassed ? 0 : 1;
  }

  private Path createOutputDirectory() throws IOException {
    return outputDirectory == null
        ? TemporaryDirectories.createDirectory("rangelog-compare-")
        : Files.createDirectories(outputDirectory);
  }

  /** Runs this process's share of the load, and returns the violation count. */
  private long runOnExistingKafka(String bootstrap) throws IOException, InterruptedException {
    JsonNode json = SystemUnderTest.KAFKA.readKafkaScenario(scenarioFile, options.getOverrides());
    Scenario scenario = Scenario.parse(json, scenarioFile.toString());
    KafkaSettings settings = KafkaSettings.parse(json, scenarioFile.toString(), false);
    if (scenario.schedule().needsLocalCluster()) {
      throw new IllegalArgumentException(
          scenarioFile + ": events on brokers cannot run with --kafka-bootstrap");
    }
    ProgressPrinter progress = new ProgressPrinter(System.err);
    SharedClusterRun run =
        new SharedClusterRun(
            scenario,
            json.toString(),
            (share, suffix) -> new KafkaDriver(bootstrap, scenario, settings, share, suffix),
            progress);
    GroupOptions group = workerOptions.getGroupOptions();
    if (group != null) {
      SharedClusterRun.requireDivisible(scenario, scenarioFile.toString());
      if (group.share().index() > 0) {
        return run.runAsMember(group);
      }
    }
    Path reportFile = createOutputDirectory().resolve("kafka-1.json");
    Report report = run.runAsCoordinator(group, List.of());
    progress.printSummary(report);
    Files.writeString(reportFile, report.formatJson() + "\n");
    System.err.printf("%nThe report is %s%n", reportFile);
    return report.violationCount();
  }

  /**
   * Runs one system in a new JVM with this JVM's options. Returns nothing if it wrote no report.
   */
  private static Optional<JsonNode> runSystem(
      SystemUnderTest system, Path scenario, Path reportFile)
      throws IOException, InterruptedException {
    Files.writeString(reportFile, "");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(system.createRunArguments(scenario, reportFile));
    Process process = new ProcessBuilder(command).inheritIO().start();
    // On SIGTERM the run removes its own cluster.
    try (Cleanup _ = Cleanup.register(process::destroy)) {
      process.waitFor();
    }
    return Files.size(reportFile) == 0
        ? Optional.empty()
        : Optional.of(JsonMapper.shared().readTree(reportFile));
  }

  private static String describeConditions(Scenario scenario) {
    int coreCount = scenario.cluster().coresPerBroker();
    return String.format(
        Locale.ROOT,
        "%s: %.1f s with %.1f s of warm-up, %d brokers %s, on %d cores%n",
        scenario.name(),
        scenario.duration().toMillis() / 1e3,
        scenario.warmUp().toMillis() / 1e3,
        scenario.cluster().brokerCount(),
        coreCount == 0 ? "without pinning" : "of " + coreCount + " pinned cores",
        Runtime.getRuntime().availableProcessors());
  }
}
