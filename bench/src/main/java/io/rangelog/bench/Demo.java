package io.rangelog.bench;

import io.rangelog.bench.measure.Report;
import io.rangelog.bench.run.ProgressPrinter;
import io.rangelog.bench.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The entry point of {@code rangelog demo}. */
public final class Demo {
  /** The build copies this file of {@code scenarios/} next to this class. */
  private static final String SCENARIO_FILE_NAME = "demo.json";

  private Demo() {}

  /** Runs the bundled demo scenario and returns true if no promise was broken. */
  public static boolean runDemo(PrintStream out, PrintStream progress)
      throws IOException, InterruptedException {
    Scenario scenario = readScenario();
    ProgressPrinter printer = new ProgressPrinter(progress);
    printer.printMessage(scenario.description());
    Report report = BenchRunner.runOnLocalCluster(scenario, printer);
    new ProgressPrinter(out).printSummary(report);
    return report.violationCount() == 0;
  }

  static Scenario readScenario() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(Demo.class.getResourceAsStream(SCENARIO_FILE_NAME))) {
      return Scenario.parse(
          new String(input.readAllBytes(), StandardCharsets.UTF_8), SCENARIO_FILE_NAME);
    }
  }
}
