package io.rangelog.cli;

import io.rangelog.bench.BenchRunner;
import io.rangelog.cli.common.CommandException;
import io.rangelog.cli.common.ScenarioOptions;
import io.rangelog.cli.common.StandardStreams;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "bench", description = "Generates load and checks every delivery.")
final class BenchCommand {
  private final StandardStreams streams;

  BenchCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(name = "run", description = "Runs a scenario, and fails if any promise was broken.")
  void runScenario(
      @Parameters(paramLabel = "SCENARIO.json") Path scenarioFile,
      @Mixin ScenarioOptions options,
      @Option(
              names = "--report",
              paramLabel = "FILE",
              description = "Write the JSON report here instead of to stdout.")
          @Nullable Path reportFile,
      @Option(
              names = "--bootstrap",
              paramLabel = "HOST:PORT[,...]",
              description = "Use this cluster instead of starting a local one.")
          @Nullable String bootstrap)
      throws IOException, InterruptedException {
    requirePromisesKept(
        BenchRunner.runScenario(
            scenarioFile,
            options.getOverrides(),
            bootstrap,
            reportFile,
            streams.createOutputPrinter(),
            streams.error()));
  }

  static void requirePromisesKept(boolean kept) {
    if (!kept) {
      throw new CommandException("PROMISE_VIOLATED", "the run had violations, listed above");
    }
  }
}
