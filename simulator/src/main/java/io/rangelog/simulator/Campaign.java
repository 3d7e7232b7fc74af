package io.rangelog.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.PrintWriter;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code bin/simulate} command. */
@Command(
    name = "simulate",
    description = "Runs seeded cluster simulations. Exits with 1 if a seed fails.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class Campaign implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");

  /** A seed that never ends would otherwise look like a slow machine. */
  private static final long SLOW_SEED_SECONDS = 60;

  @Spec private CommandSpec spec;

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "A[..B]",
      description = "Seeds, or inclusive ranges of seeds.")
  private List<String> seedRanges;

  @Option(names = "--threads", description = "Seeds that run at once (default: one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many (default: 20).")
  private int maxFailureCount = 20;

  @Option(
      names = "--time-limit",
      paramLabel = "SECONDS",
      description = "Start no seed after this time, and report those that ran.")
  private long timeLimitSeconds = Long.MAX_VALUE;

  @Option(names = "--trace", description = "Print frames and logs; implies one thread.")
  private boolean trace;

  @Option(names = "--hashes", description = "Print the trace hash of each seed.")
  private boolean printHashes;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  @SuppressWarnings("UnusedVariable") // picocli reads it.
  private boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Campaign()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--threads must be positive, but is " + threadCount);
    }
    if (timeLimitSeconds < 0) {
      throw new ParameterException(
          spec.commandLine(), "--time-limit must not be negative, but is " + timeLimitSeconds);
    }
    long startNanos = System.nanoTime();
    Iterator<Long> seeds =
        seedRanges.stream()
            .map(this::parseRange)
            .reduce(LongStream.empty(), LongStream::concat)
            .takeWhile(
                _ -> NANOSECONDS.toSeconds(System.nanoTime() - startNanos) < timeLimitSeconds)
            .iterator();
    PrintWriter output = spec.commandLine().getOut();
    CampaignReport report = new CampaignReport();
    int workerCount = trace ? 1 : threadCount;
    try (ExecutorService executor = Executors.newFixedThreadPool(workerCount)) {
      Callable<Object> worker = Executors.callable(() -> runSeeds(seeds, report, output));
      for (Future<Object> future : executor.invokeAll(Collections.nCopies(workerCount, worker))) {
        future.get();
      }
    }
    report.print(output);
    output.flush();
    return report.getFailureCount() == 0 ? 0 : 1;
  }

  private LongStream parseRange(String text) {
    Matcher matcher = SEED_RANGE.matcher(text);
    if (matcher.matches()) {
      long first = Long.parseLong(matcher.group(1));
      long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
      if (first <= last) {
        return LongStream.rangeClosed(first, last);
      }
    }
    throw new ParameterException(
        spec.commandLine(), "--seeds must be A or A..B with A <= B, but is '" + text + "'");
  }

  private void runSeeds(Iterator<Long> seeds, CampaignReport report, PrintWriter output) {
    while (report.getFailureCount() < maxFailureCount) {
      long seed;
      synchronized (seeds) {
        if (!seeds.hasNext()) {
          return;
        }
        seed = seeds.next();
      }
      CompletableFuture<Void> slowSeedWarning =
          CompletableFuture.runAsync(
              () -> output.printf("seed %d has been running for %d s%n", seed, SLOW_SEED_SECONDS),
              CompletableFuture.delayedExecutor(SLOW_SEED_SECONDS, TimeUnit.SECONDS));
      RunResult result = Simulation.runSeed(seed, trace ? output : null);
      slowSeedWarning.cancel(false);
      report.addResult(result);
      printResult(result, output);
    }
  }

  private void printResult(RunResult result, PrintWriter output) {
    if (printHashes) {
      output.printf("seed %d hash %016x%n", result.seed(), result.traceHash());
    }
    Throwable failure = result.failure();
    if (failure != null) {
      output.println(result.formatFailure());
      if (trace) {
        failure.printStackTrace(output);
      }
    }
  }
}
