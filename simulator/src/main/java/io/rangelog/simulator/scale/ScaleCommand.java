package io.rangelog.simulator.scale;

import io.rangelog.simulated.CpuModel;
import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.trace.LogCapture;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code bin/simulate-scale} command. */
@Command(
    name = "simulate-scale",
    description = "Measures the costs of a large cluster in virtual time.",
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ScaleCommand {
  private static final int MIN_OUTAGE_SECONDS = 16;
  private static final int MAX_BUFFER_SIZE_DIVISOR = 100;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", scope = ScopeType.INHERIT, description = "Seed of the run.")
  private long seed = 1;

  @Option(names = "--brokers", scope = ScopeType.INHERIT, description = "Brokers, in 3 racks.")
  private int brokerCount = 90;

  @Option(names = "--clients", scope = ScopeType.INHERIT, description = "Each reads one slice.")
  private int clientCount = 1;

  @Option(names = "--ranges", scope = ScopeType.INHERIT, description = "Ranges at creation.")
  private int rangeCount = 30_000;

  @Option(names = "--busy-topics", scope = ScopeType.INHERIT, description = "Large topics.")
  private int busyTopicCount = 1;

  @Option(
      names = "--quiet-topics",
      scope = ScopeType.INHERIT,
      description = "Topics of 16 ranges, which share 5%% of the load.")
  private int quietTopicCount;

  @Option(names = "--peak", scope = ScopeType.INHERIT, description = "Modelled peak records/s.")
  private double peakRecordsPerSecond = 1_500_000;

  @Option(names = "--split-rate", scope = ScopeType.INHERIT, description = "Modelled records/s.")
  private double splitRecordsPerSecond = 75;

  @Option(
      names = "--rate-divisor",
      scope = ScopeType.INHERIT,
      description = "Divides the simulated rate and the policies' rate thresholds.")
  private int rateDivisor = 10;

  @Option(
      names = "--cores",
      scope = ScopeType.INHERIT,
      description = "Cores per broker. With 0, tasks take no time.")
  private int coreCount;

  @Option(
      names = "--write-nanos",
      scope = ScopeType.INHERIT,
      description = "CPU time of a socket write, with --cores.")
  private long writeNanos = BrokerCosts.TUNNEL_WRITE_NANOS;

  @Option(
      names = "--bandwidth",
      scope = ScopeType.INHERIT,
      description = "Simulated bytes/s that a broker can send. With 0, there is no limit.")
  private long networkBytesPerSecond;

  @Option(
      names = "--message-types",
      scope = ScopeType.INHERIT,
      description = "Print the control bytes of each message type.")
  private boolean printsMessageTypes;

  @Option(names = "--logs", scope = ScopeType.INHERIT, description = "Print the brokers' logs.")
  private boolean printsLogs;

  @Option(names = "--help", scope = ScopeType.INHERIT, usageHelp = true, description = "Show help.")
  @SuppressWarnings("UnusedVariable") // picocli reads it.
  private boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ScaleCommand()).execute(arguments));
  }

  @Command(name = "idle", description = "Measures a cluster without clients.")
  void measureIdleCluster() {
    createRun().runIdle();
  }

  @Command(name = "surge", description = "Runs a surge and its peak.")
  void measureSurge() {
    printLine("Records verified: " + createRun().runSurgeAndPeak());
  }

  @Command(name = "rack-loss", description = "Runs a surge, the loss of a rack and its return.")
  void measureRackLoss(
      @Option(names = "--forced-splits", defaultValue = "0", description = "Splits at the peak.")
          int forcedSplitCount,
      @Option(names = "--outage-seconds", defaultValue = "90", description = "Without the rack.")
          int outageSeconds) {
    if (outageSeconds < MIN_OUTAGE_SECONDS) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "--outage-seconds must be at least %d, but is %d"
              .formatted(MIN_OUTAGE_SECONDS, outageSeconds));
    }
    ScaleRun.RackLossResult result = createRun().runRackLoss(forcedSplitCount, outageSeconds);
    printLine("Raft leaders in the lost rack: " + result.lostRaftLeaderCount());
    printLine("Records verified: " + result.recordCount());
  }

  @Command(name = "slow-brokers", description = "Slows some brokers' CPUs at the peak.")
  void measureSlowBrokers(
      @Option(names = "--count", defaultValue = "1", description = "Slow brokers.") int slowCount,
      @Option(names = "--speed", defaultValue = "0.25", description = "Their relative speed.")
          double speed) {
    if (coreCount == 0 || slowCount < 0 || slowCount > brokerCount || !(speed > 0)) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "slow-brokers needs --cores, a --count from 0 to --brokers, and a positive --speed");
    }
    printLine("Records verified: " + createRun().runSlowBrokers(slowCount, speed));
  }

  @Command(name = "overload", description = "Overloads unequal brokers that have a fleet's costs.")
  void measureOverload(
      @Option(names = "--min-speed", defaultValue = "0.5", description = "Of the slowest broker.")
          double minSpeed,
      @Option(names = "--factor", defaultValue = "2.5", description = "Multiplies the peak.")
          double overloadFactor) {
    if (coreCount == 0 || !(minSpeed > 0 && minSpeed <= 1) || !(overloadFactor > 0)) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "overload needs --cores, a --min-speed above 0 and up to 1, and a positive --factor");
    }
    SimulatedHardware hardware =
        new SimulatedHardware(
            BrokerCosts.createFleetModel(coreCount, writeNanos, rateDivisor),
            networkBytesPerSecond,
            /* bufferSizeDivisor= */ Math.min(rateDivisor, MAX_BUFFER_SIZE_DIVISOR));
    printLine("Records verified: " + createRun(hardware).runOverload(minSpeed, overloadFactor));
  }

  @Command(name = "rolling-restart", description = "Restarts one broker after another at the peak.")
  void measureRollingRestart(
      @Option(names = "--count", defaultValue = "9", description = "Restarts.") int restartCount) {
    printLine("Records verified: " + createRun().runRollingRestart(restartCount));
  }

  @Command(name = "power-loss", description = "Cuts the power of all brokers at the peak.")
  void measurePowerLoss(
      @Option(names = "--outage-seconds", defaultValue = "15", description = "Without power.")
          int outageSeconds) {
    printLine("Records verified: " + createRun().runPowerLoss(outageSeconds));
  }

  @Command(name = "churn", description = "Runs compressed days of swings, restarts and outages.")
  void measureChurn(
      @Option(names = "--days", defaultValue = "30", description = "Days to run.") int dayCount) {
    printLine("Records verified: " + createRun().runChurn(dayCount));
  }

  @Command(name = "history", description = "Times a shard with a synthetic history, three times.")
  void measureHistory(
      @Option(
              names = "--closed-streams",
              defaultValue = "" + SyntheticHistory.WEEK_STREAM_COUNT,
              description = "The default is a week at the peak.")
          int closedStreamCount,
      @Option(
              names = "--archived",
              description = "All streams are archived, and only a day of them has copies.")
          boolean isArchived) {
    LogCapture.setSink(null);
    byte[] snapshot = HistoryRun.createSnapshot(closedStreamCount, isArchived);
    printLine("Snapshot bytes: " + snapshot.length);
    for (int repetition = 0; repetition < 3; repetition++) {
      printLine(new HistoryRun().measureShard(snapshot).toString());
    }
  }

  @Command(name = "write-history", description = "Writes the data of bin/measure-restart.")
  void writeHistory(
      @CommandLine.Parameters(paramLabel = "DATA_DIRECTORY") Path dataDirectory,
      @Option(
              names = "--min-streams",
              defaultValue = "0",
              description = "Adds to a broker's share.")
          int minStreamCount)
      throws IOException {
    LogCapture.setSink(null);
    byte[] snapshot = HistoryRun.createSnapshot(SyntheticHistory.WEEK_STREAM_COUNT);
    printLine(
        "Streams written: "
            + HistoryDirectory.writeHistory(dataDirectory, snapshot, minStreamCount));
  }

  private ScaleRun createRun() {
    return createRun(
        new SimulatedHardware(
            coreCount == 0
                ? CpuModel.UNLIMITED
                : BrokerCosts.createModel(coreCount, writeNanos, rateDivisor),
            networkBytesPerSecond));
  }

  private ScaleRun createRun(SimulatedHardware hardware) {
    ClusterShape shape;
    try {
      shape =
          new ClusterShape(
              seed,
              brokerCount,
              clientCount,
              rangeCount,
              busyTopicCount,
              quietTopicCount,
              peakRecordsPerSecond,
              splitRecordsPerSecond,
              rateDivisor,
              hardware);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    ScaleRun run = new ScaleRun(shape, this::printReport);
    LogCapture.setSink(printsLogs ? line -> printLine(run.formatContext() + " " + line) : null);
    printLine(shape.toString());
    printLine(PeriodReport.HEADER);
    return run;
  }

  private void printReport(PeriodReport report) {
    printLine(report.formatRow());
    if (printsMessageTypes) {
      printLine("  " + report.controlBytesByBody());
    }
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }
}
