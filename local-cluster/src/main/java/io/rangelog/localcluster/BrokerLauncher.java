package io.rangelog.localcluster;

import io.rangelog.runtime.file.StateDirectory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a broker's configuration file and builds its command line. */
public final class BrokerLauncher {
  private static final String MAIN_CLASS = "io.rangelog.cli.Main";

  /** Clusters above this size get smaller heaps, so that they fit on one machine. */
  private static final int MAX_BROKERS_WITH_DEFAULT_HEAP = 16;

  private BrokerLauncher() {}

  /** Returns the argument that identifies the process of the broker in {@code directory}. */
  static String getMarkerArgument(Path directory) {
    return "-Drangelog.broker.directory=" + directory;
  }

  static ProcessBuilder prepareProcess(
      ClusterDefinition cluster,
      List<String> advertisedAddresses,
      int brokerId,
      Path directory,
      boolean isOfflineStart)
      throws IOException {
    LocalClusterSettings settings = cluster.settings();
    Path configFile = writeConfigFile(cluster, advertisedAddresses, brokerId, directory);

    List<String> arguments = new ArrayList<>(readDefaultJvmOptions());
    if (cluster.addresses().size() > MAX_BROKERS_WITH_DEFAULT_HEAP) {
      arguments.add("-Xmx256m");
    }
    arguments.addAll(settings.jvmOptions());
    arguments.addAll(List.of(MAIN_CLASS, "broker", "run", "--config", configFile.toString()));
    if (isOfflineStart) {
      arguments.add("--offline-upgrade");
    }
    ProcessBuilder builder = prepareJvm(brokerId, directory, settings.coresPerBroker(), arguments);
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    // In a container, the cluster's directory may be the only persistent one.
    if (StateDirectory.findRefusal(StateDirectory.getStateHome(), directory.resolve("data"))
        .isPresent()) {
      builder
          .environment()
          .put(
              StateDirectory.HOME_VARIABLE, directory.resolve("state").toAbsolutePath().toString());
    }
    return builder;
  }

  /** Prepares a detached JVM on the current class path, pinned unless {@code coreCount} is 0. */
  public static ProcessBuilder prepareJvm(
      int brokerId, Path directory, int coreCount, List<String> arguments) throws IOException {
    // Each prefix command replaces itself with the next, so the PID is that of the JVM.
    List<String> command = new ArrayList<>();
    command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
    if (coreCount > 0) {
      command.addAll(List.of("taskset", "-c", CorePinning.reserveCores(brokerId, coreCount)));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarkerArgument(directory));
    command.addAll(arguments);

    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    return builder;
  }

  /** Replaces the configuration file in {@code directory} atomically, and returns its path. */
  static Path writeConfigFile(
      ClusterDefinition cluster, List<String> advertisedAddresses, int brokerId, Path directory)
      throws IOException {
    Path file = Files.createDirectories(directory).resolve("broker.properties");
    Properties properties = new Properties();
    // A free port cannot collide with the base port of another cluster.
    properties.setProperty("http-listen", LoopbackAddresses.HOST + ":0");
    Path clusterDirectory = file.resolveSibling("..").normalize();
    properties.putAll(new LocalCredentials(clusterDirectory).getBrokerProperties());
    if (Files.exists(clusterDirectory.resolve(LocalCluster.KAFKA_BOOTSTRAP_FILE_NAME))) {
      properties.setProperty("kafka-listen", cluster.listKafkaAddresses().get(brokerId));
    }
    properties.putAll(cluster.settings().brokerProperties());
    properties.setProperty("id", Integer.toString(brokerId));
    properties.setProperty("rack", "rack-" + brokerId % cluster.settings().rackCount());
    properties.setProperty("listen", cluster.addresses().get(brokerId));
    properties.setProperty("advertise", advertisedAddresses.get(brokerId));
    // After the formation, a broker with an empty disk finds the cluster through any other broker.
    // Without the cluster's ID, it would refuse seeds that are not members yet.
    int seedCount =
        cluster.isFormed() && cluster.clusterId() != null
            ? advertisedAddresses.size()
            : cluster.seedCount();
    properties.setProperty("seeds", String.join(",", advertisedAddresses.subList(0, seedCount)));
    if (cluster.clusterId() != null) {
      properties.setProperty("cluster-id", cluster.clusterId());
    }
    properties.setProperty("data-dir", file.resolveSibling("data").toString());
    properties.setProperty(
        "http-url-file", file.resolveSibling(LocalBrokerProcess.HTTP_URL_FILE_NAME).toString());
    properties.setProperty("fsync-delay", cluster.settings().fsyncDelay().toNanos() / 1000 + "us");
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (Writer writer = Files.newBufferedWriter(temporaryFile)) {
      properties.store(writer, "Generated from cluster.json each time the broker starts");
    }
    return Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<String> readDefaultJvmOptions() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(BrokerLauncher.class.getResourceAsStream("broker-jvm.options"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  private static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
