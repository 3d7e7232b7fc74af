package io.rangelog.bench.kafka.driver;

import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.scenario.ClusterSpec;
import io.rangelog.localcluster.BrokerLauncher;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LoopbackAddresses;
import io.rangelog.localcluster.PageCache;
import io.rangelog.localcluster.TemporaryDirectories;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Uuid;

/**
 * Local KRaft brokers in a temporary directory. The first three are also the controllers, so that
 * the metadata quorum shares the brokers' cores and CPU time, as Rangelog's does.
 */
public final class KafkaCluster implements BrokerControl, Closeable {
  private static final int MAX_CONTROLLER_COUNT = 3;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final ClusterSpec spec;
  private final KafkaSettings settings;
  private final String clusterId = Uuid.randomUuid().toString();
  private final List<LocalBrokerProcess> brokers = new ArrayList<>();
  private final List<String> controllerAddresses;
  private final Path directory;
  private boolean isClosed;

  public KafkaCluster(ClusterSpec spec, KafkaSettings settings) throws IOException {
    this.spec = spec;
    this.settings = settings;
    int brokerCount = spec.brokerCount();
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < brokerCount + Math.min(MAX_CONTROLLER_COUNT, brokerCount)) {
      addresses.add(LoopbackAddresses.findFreeAddress(addresses));
    }
    controllerAddresses = addresses.subList(brokerCount, addresses.size());
    directory = TemporaryDirectories.createDirectory("kafka-bench-");
    for (int i = 0; i < brokerCount; i++) {
      int id = i;
      brokers.add(
          new LocalBrokerProcess(
              id, getBrokerDirectory(id), addresses.get(id), () -> prepareProcess(id)));
    }
  }

  /** Starts the brokers, and returns their addresses when all have registered. */
  public String startBrokers() throws IOException, InterruptedException {
    for (LocalBrokerProcess broker : brokers) {
      restartBroker(broker.getId());
    }
    String bootstrap =
        brokers.stream().map(LocalBrokerProcess::getAddress).collect(Collectors.joining(","));
    long startNanos = System.nanoTime();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      while (countRegisteredBrokers(admin) < brokers.size()) {
        requireNoUnexpectedExit();
        if (System.nanoTime() - startNanos > READY_TIMEOUT.toNanos()) {
          throw createFailure(
              brokers.getFirst(),
              "sees no complete cluster after " + READY_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(100);
      }
    }
    return bootstrap;
  }

  @Override
  public void addBrokers(int count) {
    throw new UnsupportedOperationException("Kafka moves no partition to a broker that joins");
  }

  @Override
  public void killBroker(int brokerIndex) throws IOException, InterruptedException {
    brokers.get(brokerIndex).kill();
  }

  @Override
  public void stopBroker(int brokerIndex) throws IOException, InterruptedException {
    brokers.get(brokerIndex).stop();
  }

  @Override
  public synchronized void restartBroker(int brokerIndex) throws IOException {
    // A broker started after a shutdown hook's close would outlive the JVM.
    if (isClosed) {
      throw new IOException("the cluster in " + directory + " is closed");
    }
    brokers.get(brokerIndex).start();
  }

  @Override
  public void pauseBroker(int brokerIndex) throws IOException, InterruptedException {
    brokers.get(brokerIndex).pause();
  }

  @Override
  public void resumeBroker(int brokerIndex) throws IOException, InterruptedException {
    brokers.get(brokerIndex).resume();
  }

  @Override
  public void evictPageCache() throws IOException, InterruptedException {
    PageCache.evictDirectory(directory);
  }

  @Override
  public double getCpuSeconds() throws IOException {
    double seconds = 0;
    for (LocalBrokerProcess broker : brokers) {
      seconds += broker.getCpuSeconds();
    }
    return seconds;
  }

  @Override
  public long getPeakResidentBytes() throws IOException {
    long peakBytes = 0;
    for (LocalBrokerProcess broker : brokers) {
      peakBytes = Math.max(peakBytes, broker.getPeakResidentBytes());
    }
    return peakBytes;
  }

  @Override
  public String getFileSystemType() throws IOException {
    return Files.getFileStore(directory).type();
  }

  @Override
  public synchronized void requireNoUnexpectedExit() throws IOException {
    for (LocalBrokerProcess broker : brokers) {
      if (broker.hasExitedUnexpectedly()) {
        throw createFailure(broker, "exited");
      }
    }
  }

  /** Kills the brokers and deletes their data. A shutdown hook may call it at any time. */
  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    for (LocalBrokerProcess broker : brokers) {
      try {
        broker.kill();
      } catch (InterruptedException e) {
        // SIGKILL was sent; only the wait for the exit ended early.
        Thread.currentThread().interrupt();
      }
    }
    TemporaryDirectories.deleteDirectory(directory);
  }

  private Path getBrokerDirectory(int id) {
    return directory.resolve("broker-" + id);
  }

  private ProcessBuilder prepareProcess(int id) throws IOException {
    Path configFile = getBrokerDirectory(id).resolve("server.properties");
    try (Writer writer = Files.newBufferedWriter(configFile)) {
      createProperties(id).store(writer, null);
    }
    List<String> arguments = new ArrayList<>(settings.jvmOptions());
    arguments.addAll(List.of(KafkaBrokerMain.class.getName(), configFile.toString(), clusterId));
    return BrokerLauncher.prepareJvm(id, getBrokerDirectory(id), spec.coresPerBroker(), arguments);
  }

  private Properties createProperties(int id) {
    boolean isController = id < controllerAddresses.size();
    String listener = "PLAINTEXT://" + brokers.get(id).getAddress();
    int replicaCount = Math.min(3, brokers.size());
    Properties properties = new Properties();
    properties.setProperty("node.id", Integer.toString(id));
    properties.setProperty("broker.rack", "rack-" + id % spec.rackCount());
    properties.setProperty("process.roles", isController ? "broker,controller" : "broker");
    properties.setProperty(
        "listeners",
        listener + (isController ? ",CONTROLLER://" + controllerAddresses.get(id) : ""));
    properties.setProperty("advertised.listeners", listener);
    properties.setProperty("controller.listener.names", "CONTROLLER");
    properties.setProperty(
        "controller.quorum.voters",
        IntStream.range(0, controllerAddresses.size())
            .mapToObj(voterId -> voterId + "@" + controllerAddresses.get(voterId))
            .collect(Collectors.joining(",")));
    properties.setProperty("log.dirs", brokers.get(id).getDataDirectory().toString());
    properties.setProperty("auto.create.topics.enable", "false");
    properties.setProperty("default.replication.factor", Integer.toString(replicaCount));
    properties.setProperty("min.insync.replicas", Integer.toString(replicaCount / 2 + 1));
    properties.putAll(settings.brokerProperties());
    return properties;
  }

  private static int countRegisteredBrokers(Admin admin) throws InterruptedException {
    try {
      return admin
          .describeCluster(new DescribeClusterOptions().timeoutMs(1000))
          .nodes()
          .get()
          .size();
    } catch (ExecutionException e) {
      return 0;
    }
  }

  private static IOException createFailure(LocalBrokerProcess broker, String problem)
      throws IOException {
    return new IOException(
        String.format(
            "Kafka broker %d %s. The end of its log:%n%s",
            broker.getId(), problem, broker.readLogTail()));
  }
}
