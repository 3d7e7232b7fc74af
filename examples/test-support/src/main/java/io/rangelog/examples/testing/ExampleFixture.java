package io.rangelog.examples.testing;

import io.rangelog.localcluster.LocalCluster;
import io.rangelog.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** The broker and example processes of one test. Closing it kills them. */
public final class ExampleFixture implements AutoCloseable {
  /** Without the optimizing compiler, several JVMs start quickly on a machine with two cores. */
  static final String FAST_START_OPTION = "-XX:TieredStopAtLevel=1";

  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final LocalCluster cluster;
  private final List<ExampleProcess> processes = new ArrayList<>();

  public ExampleFixture(Path directory) throws IOException {
    this.directory = directory;
    Path clusterDirectory = directory.resolve("cluster");
    LocalClusterSettings settings =
        LocalCluster.containsCluster(clusterDirectory)
            ? LocalCluster.open(clusterDirectory).getSettings()
            : LocalClusterSettings.createDefault();
    this.cluster =
        LocalCluster.open(
            clusterDirectory,
            settings
                .withJvmOptions(List.of(FAST_START_OPTION))
                .withBrokerProperties(Map.of("warm-up", "0s")));
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public ExampleProcess startProcess(Class<?> mainClass, String... arguments) throws IOException {
    ExampleProcess process = ExampleProcess.startProcess(directory, mainClass, arguments);
    processes.add(process);
    return process;
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
        throw new AssertionError("timeout after " + WAIT_TIMEOUT + " waiting until " + description);
      }
      Thread.sleep(20);
    }
  }

  /** Prints the stderr of the example processes, and throws if a broker has crashed. */
  @Override
  public void close() throws IOException {
    try (cluster) {
      processes.forEach(example -> example.process().destroyForcibly().onExit().join());
      for (ExampleProcess example : processes) {
        System.err.print(example.readErrorOutput());
      }
      cluster.requireNoUnexpectedExit();
    }
  }
}
