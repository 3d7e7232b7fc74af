package io.rangelog.cli.integration;

import io.rangelog.cli.CommandResult;
import io.rangelog.cli.Main;
import io.rangelog.client.RangelogClient;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Broker processes started by {@code cluster up}. After each test it fails if a broker has crashed,
 * and prints the brokers' logs if the test has failed.
 */
final class TestCluster implements AfterEachCallback {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  /** Without the optimizing compiler, several JVMs start quickly on a machine with two cores. */
  static final String FAST_START_OPTION = "-XX:TieredStopAtLevel=1";

  private Path directory;
  private LocalCluster cluster;

  void startCluster(Path clusterDirectory, int brokerCount, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("cluster", "up", "--dir=" + clusterDirectory, "--brokers=" + brokerCount));
    arguments.add("--jvm-option=" + FAST_START_OPTION);
    arguments.addAll(List.of(options));
    attachCluster(clusterDirectory, CommandResult.runCommand("", arguments));
  }

  /** Takes over the brokers of a {@code cluster up} that has ended with {@code result}. */
  void attachCluster(Path clusterDirectory, CommandResult result) throws IOException {
    directory = clusterDirectory;
    cluster = LocalCluster.open(directory);
    result.requireSuccess();
  }

  /** Runs {@code cluster up} again, which restarts stopped brokers and may add new ones. */
  void startMissingBrokers(int brokerCount) throws IOException {
    startCluster(directory, brokerCount);
  }

  void stopBrokers() {
    CommandResult.runCommand("cluster", "down", "--dir=" + directory).requireSuccess();
  }

  void killBrokers() throws IOException {
    cluster.close();
  }

  LocalBrokerProcess getBroker(int brokerId) {
    return cluster.getBroker(brokerId);
  }

  RangelogClient connectClient() throws IOException {
    return RangelogClient.connect(readBootstrap());
  }

  /** Runs a client command, whose arguments are separated by spaces, and requires success. */
  CommandResult runCommand(String commandLine) throws IOException {
    return tryCommand(commandLine, "").requireSuccess();
  }

  CommandResult tryCommand(String commandLine, String input) throws IOException {
    return CommandResult.runCommand(input, createArguments(commandLine));
  }

  /** Starts a client command in its own JVM, for tests of signals and pipes. */
  Process startProcess(String commandLine) throws IOException {
    return createProcessBuilder(commandLine).start();
  }

  ProcessBuilder createProcessBuilder(String commandLine) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(FAST_START_OPTION);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(createArguments(commandLine));
    return new ProcessBuilder(command);
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("timeout after " + WAIT_TIMEOUT + " waiting until " + description);
      }
      Thread.sleep(20);
    }
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isPresent()) {
      for (LocalBrokerProcess broker : cluster.getBrokers()) {
        System.err.println(broker.getLogFile() + ":\n" + Files.readString(broker.getLogFile()));
      }
    }
    cluster.requireNoUnexpectedExit();
  }

  private List<String> createArguments(String commandLine) throws IOException {
    return List.of((commandLine + " --bootstrap=" + readBootstrap()).split(" ", -1));
  }

  private String readBootstrap() throws IOException {
    return Files.readString(directory.resolve("bootstrap")).strip();
  }
}
