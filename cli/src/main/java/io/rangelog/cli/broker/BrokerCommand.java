package io.rangelog.cli.broker;

import io.rangelog.cli.admin.ReportOptions;
import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.json.HealthReports;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.Health;
import io.rangelog.runtime.Durations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code rangelog broker}. */
@Command(
    name = "broker",
    description = "Runs a broker, or takes one out of service.",
    subcommands = {RunCommand.class, EraseSectorsCommand.class})
public final class BrokerCommand {
  /** Differs from the exit codes of failures, so that a script can tell "no" from "unknown". */
  private static final int NOT_SAFE_EXIT_CODE = 3;

  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final String WAIT_DESCRIPTION =
      "Give up waiting after DURATION; the cluster continues (default: no limit).";

  static final class DiskIdConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("\\p{XDigit}{1,16}")) {
        throw new TypeConversionException("'" + text + "' is not a hexadecimal disk ID");
      }
      return Long.parseUnsignedLong(text, 16);
    }
  }

  private final StandardStreams streams;

  public BrokerCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(
      name = "drain",
      description =
          "Moves a broker's leaderships and open streams to other brokers, and keeps them away until 'broker activate'.")
  void drainBroker(
      @Parameters(paramLabel = "ID") int brokerId,
      @Option(names = "--wait", paramLabel = "DURATION", description = WAIT_DESCRIPTION)
          @Nullable Duration waitTimeout,
      @Mixin ClientOptions clientOptions)
      throws InterruptedException {
    try (RangelogClient client = clientOptions.connectClient()) {
      waitForChange(
          onProgress -> client.getAdmin().drainBrokerAsync(brokerId, onProgress), waitTimeout);
    }
    streams.error().println("Broker " + brokerId + " is drained.");
  }

  @Command(
      name = "decommission",
      description =
          "Replaces all copies and metadata memberships of a broker, alive or dead, and returns when nothing depends on it.")
  void decommissionBroker(
      @Parameters(paramLabel = "ID") int brokerId,
      @Option(names = "--wait", paramLabel = "DURATION", description = WAIT_DESCRIPTION)
          @Nullable Duration waitTimeout,
      @Mixin ClientOptions clientOptions)
      throws InterruptedException {
    try (RangelogClient client = clientOptions.connectClient()) {
      waitForChange(
          onProgress -> client.getAdmin().decommissionBrokerAsync(brokerId, onProgress),
          waitTimeout);
    }
    streams
        .error()
        .println(
            "Broker "
                + brokerId
                + " is decommissioned. Its process can be stopped and its data deleted.");
  }

  @Command(
      name = "declare-lost",
      description =
          "Retires a disk that will not return, so that nothing waits for it. This cannot be undone. For a running broker, it retires the disks that it had before. Works without a metadata quorum. With --accept-data-loss, it exits with 0 only once resending is safe, and with 3 while the cluster awaits further disks.")
  int declareBrokerLost(
      @Parameters(paramLabel = "ID") int brokerId,
      @Option(
              names = "--accept-data-loss",
              description =
                  "Continue from the surviving copies even where they may lack acknowledged records or metadata.")
          boolean acceptDataLoss,
      @Option(
              names = "--disk",
              paramLabel = "DISK",
              split = ",",
              converter = DiskIdConverter.class,
              description =
                  "Retire only these disks of the broker, and accept only their loss. 'cluster status' names them.")
          @Nullable List<Long> diskIds,
      @Mixin ClientOptions clientOptions) {
    try (RangelogClient client = clientOptions.connectClient()) {
      BrokerLost result =
          client
              .getAdmin()
              .declareBrokerLost(
                  brokerId, acceptDataLoss, Objects.requireNonNullElse(diskIds, List.of()));
      streams
          .error()
          .printf(
              "Disks of broker %d that are declared lost: %s. %s%n",
              brokerId,
              result.getDiskIdsList().stream().map(Long::toHexString).toList(),
              describePresentDisk(result));
      if (result.getAwaitedBrokerIdsCount() > 0) {
        streams
            .error()
            .printf(
                "The cluster still waits for the disks of the brokers %s. Start them, or run the commands that 'cluster status' names, and do not resend lost records while it reports unavailable data.%n",
                result.getAwaitedBrokerIdsList());
        return NOT_SAFE_EXIT_CODE;
      }
      return ExitCode.OK;
    }
  }

  private static String describePresentDisk(BrokerLost result) {
    if (result.getPresentDiskKept()) {
      return "These are its earlier disks. To retire its current disk too, repeat the command without --disk.";
    }
    return result.getRunning()
        ? "It keeps running on its current disk."
        : "It can rejoin with an empty data directory.";
  }

  @Command(name = "activate", description = "Undoes a drain or decommission.")
  void activateBroker(
      @Parameters(paramLabel = "ID") int brokerId, @Mixin ClientOptions clientOptions) {
    try (RangelogClient client = clientOptions.connectClient()) {
      client.getAdmin().activateBroker(brokerId);
    }
    streams.error().println("Broker " + brokerId + " is active.");
  }

  @Command(
      name = "safe-to-stop",
      description =
          "Exits with 0 if the given brokers are drained, and all keys, history and metadata stay available without them, and with 3 if not.")
  int checkSafeToStop(
      @Parameters(paramLabel = "ID", arity = "1..*", split = ",") List<Integer> brokerIds,
      @Option(
              names = "--wait",
              paramLabel = "DURATION",
              defaultValue = "0s",
              description = "Repeat the check for up to DURATION while the answer is no.")
          Duration waitTimeout,
      @Option(
              names = "--what-if",
              description =
                  "Also answer for brokers that are not drained. A yes then reserves nothing.")
          boolean isHypothetical,
      @Mixin ReportOptions report,
      @Mixin ClientOptions clientOptions)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (RangelogClient client = clientOptions.connectClient()) {
      Predicate<Health> isSafe = isHypothetical ? Findings::isAvailable : Findings::isSafeToStop;
      Health health = client.getAdmin().getHealthWithout(brokerIds);
      while (!isSafe.test(health) && !hasElapsed(startNanos, waitTimeout)) {
        Thread.sleep(CHECK_INTERVAL);
        health = client.getAdmin().getHealthWithout(brokerIds);
      }
      ObjectNode description =
          JsonNodeFactory.instance.objectNode().put("safeToStop", isSafe.test(health));
      description.setAll(HealthReports.describeHealth(health).retain("unavailable"));
      report.printReport(description, streams);
      if (!isSafe.test(health) && Findings.isAvailable(health)) {
        streams
            .error()
            .printf(
                "The brokers %s are not all drained, so another stop could be approved meanwhile. Run 'broker drain' for each, or add --what-if.%n",
                brokerIds);
      }
      return isSafe.test(health) ? ExitCode.OK : NOT_SAFE_EXIT_CODE;
    }
  }

  private void waitForChange(
      Function<Consumer<Health>, CompletableFuture<Void>> starter, @Nullable Duration waitTimeout)
      throws InterruptedException {
    AtomicReference<String> progress = new AtomicReference<>("no report yet");
    CompletableFuture<Void> future = starter.apply(health -> progress.set(describeRoles(health)));
    long startNanos = System.nanoTime();
    long reportNanos = startNanos;
    while (true) {
      try {
        future.get(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RangelogException cause
            ? cause
            : new IllegalStateException(e);
      } catch (TimeoutException e) {
        if (waitTimeout != null && hasElapsed(startNanos, waitTimeout)) {
          throw new RangelogException(
              ErrorCode.TIMEOUT,
              "not finished within --wait %s, but the cluster continues; remaining: %s"
                  .formatted(Durations.formatDuration(waitTimeout), progress.get()),
              e);
        }
        if (hasElapsed(reportNanos, PROGRESS_INTERVAL)) {
          reportNanos = System.nanoTime();
          streams.error().println("Remaining: " + progress.get());
        }
      }
    }
  }

  private static String describeRoles(Health health) {
    return "%d led streams, %d followed streams, %d closed streams, %d producer state transfers, %d Raft memberships; %d shards did not answer"
        .formatted(
            sumRoles(health, Health.Roles::getLedStreamCount),
            sumRoles(health, Health.Roles::getFollowedStreamCount),
            sumRoles(health, Health.Roles::getClosedStreamCount),
            sumRoles(health, Health.Roles::getProducerStateSourceCount),
            sumRoles(health, roles -> roles.getRaftMember() ? 1 : 0),
            health.getFindingsList().stream()
                .filter(finding -> !finding.getError().isEmpty())
                .count());
  }

  private static int sumRoles(Health health, ToIntFunction<Health.Roles> getCount) {
    return health.getShardsList().stream().map(Health.Shard::getRoles).mapToInt(getCount).sum();
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return Duration.ofNanos(System.nanoTime() - startNanos).compareTo(duration) >= 0;
  }
}
