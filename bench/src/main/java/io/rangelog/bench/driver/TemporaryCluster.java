package io.rangelog.bench.driver;

import io.rangelog.bench.proxy.FaultProxy;
import io.rangelog.bench.scenario.ClusterSpec;
import io.rangelog.bench.scenario.EventSchedule;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.RangelogClient;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import io.rangelog.localcluster.LocalClusterSettings;
import io.rangelog.localcluster.PageCache;
import io.rangelog.localcluster.TemporaryDirectories;
import io.rangelog.protocol.proto.ClusterStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Local Rangelog brokers in a new directory under {@code TMPDIR}, which {@link #close} deletes. */
public final class TemporaryCluster implements FaultControl, AutoCloseable {
  /** Relative to a broker's working directory, which also holds its data directory. */
  private static final String FSYNC_DELAY_FILE_NAME = "fsync-delay";

  private final ClusterSpec spec;
  private final Path directory;
  private final LocalCluster cluster;
  private final FaultProxy proxy = new FaultProxy();
  private volatile ClientSecurity security = ClientSecurity.PLAINTEXT;
  private boolean isClosed;

  public TemporaryCluster(ClusterSpec spec, EventSchedule schedule) throws IOException {
    if (spec.secure() && schedule.needsProxy()) {
      throw new IllegalArgumentException(
          "cluster.secure cannot run with network faults or seal-step triggers, whose proxy reads"
              + " the frames");
    }
    this.spec = spec;
    Map<String, String> properties = new TreeMap<>(spec.brokerProperties());
    if (schedule.changesFsyncDelay()) {
      properties.put("fsync-delay-file", FSYNC_DELAY_FILE_NAME);
    }
    directory = TemporaryDirectories.createDirectory("rangelog-bench-");
    cluster =
        LocalCluster.open(
            directory,
            LocalClusterSettings.createDefault()
                .withRackCount(spec.rackCount())
                .withFsyncDelay(spec.fsyncDelay())
                .withCoresPerBroker(spec.coresPerBroker())
                .withJvmOptions(spec.jvmOptions())
                .withBrokerProperties(properties));
    if (schedule.needsProxy()) {
      cluster.setAddressTranslator(proxy::getProxyAddress);
    }
  }

  /** Starts the initial brokers, and returns how to connect to them when they serve. */
  public ClientConfig.Builder startBrokers() throws IOException, InterruptedException {
    synchronized (this) {
      requireOpen();
      if (spec.secure()) {
        cluster.enableSecurity();
        security = cluster.getCredentials().readClientSecurity();
      }
      cluster.startBrokers(spec.brokerCount());
    }
    cluster.waitUntilReady();
    return createClientConfig();
  }

  /** Returns the URL of the last broker, because scenarios usually stop the first ones. */
  public Optional<String> findConsoleUrl() throws IOException {
    return cluster.getBrokers().getLast().findHttpUrl();
  }

  /** Returns the URLs of the brokers that serve their metrics without TLS. */
  public List<URI> listMetricsUrls() throws IOException {
    List<URI> urls = new ArrayList<>();
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      broker
          .findHttpUrl()
          .filter(url -> url.startsWith("http:"))
          .ifPresent(url -> urls.add(URI.create(url).resolve("/metrics")));
    }
    return urls;
  }

  @Override
  public synchronized void addBrokers(int count) throws IOException {
    requireOpen();
    for (int i = 0; i < count; i++) {
      cluster.addBroker();
    }
  }

  @Override
  public void killBroker(int brokerIndex) throws IOException, InterruptedException {
    cluster.getBroker(brokerIndex).kill();
  }

  @Override
  public void stopBroker(int brokerIndex) throws IOException, InterruptedException {
    cluster.getBroker(brokerIndex).stop();
  }

  @Override
  public void wipeBroker(int brokerIndex) throws IOException {
    TemporaryDirectories.deleteDirectory(cluster.getBroker(brokerIndex).getDataDirectory());
  }

  @Override
  public void setFsyncDelay(int brokerIndex, Duration delay) throws IOException {
    Path file =
        cluster.getBroker(brokerIndex).getDataDirectory().resolveSibling(FSYNC_DELAY_FILE_NAME);
    Files.writeString(file, delay.toNanos() / 1000 + "us\n");
  }

  @Override
  public void setCpuShare(int brokerIndex, double share) throws IOException, InterruptedException {
    cluster.getBroker(brokerIndex).setCpuShare(share);
  }

  @Override
  public void waitUntilReady() throws IOException, InterruptedException {
    cluster.waitUntilReady();
  }

  @Override
  public Map<Integer, Integer> getCoordinatorsByShard() {
    try (RangelogClient client = RangelogClient.connect(createClientConfig().build())) {
      return client.getAdmin().getClusterStatus().getShardsList().stream()
          .filter(ClusterStatus.Shard::hasCoordinatorBrokerId)
          .collect(
              Collectors.toMap(
                  ClusterStatus.Shard::getShard, ClusterStatus.Shard::getCoordinatorBrokerId));
    }
  }

  @Override
  public FaultProxy getProxy() {
    return proxy;
  }

  @Override
  public synchronized void restartBroker(int brokerIndex) throws IOException {
    requireOpen();
    cluster.getBroker(brokerIndex).start();
  }

  @Override
  public void pauseBroker(int brokerIndex) throws IOException, InterruptedException {
    cluster.getBroker(brokerIndex).pause();
  }

  @Override
  public void resumeBroker(int brokerIndex) throws IOException, InterruptedException {
    cluster.getBroker(brokerIndex).resume();
  }

  @Override
  public void evictPageCache() throws IOException, InterruptedException {
    PageCache.evictDirectory(directory);
  }

  @Override
  public double getCpuSeconds() throws IOException {
    return listUsage().stream().mapToDouble(Usage::cpuSeconds).sum();
  }

  @Override
  public List<Usage> listUsage() throws IOException {
    List<Usage> usage = new ArrayList<>();
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      usage.add(new Usage(broker.getCpuSeconds(), broker.getDiskReadBytes()));
    }
    return usage;
  }

  @Override
  public long getPeakResidentBytes() throws IOException {
    long peakBytes = 0;
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      peakBytes = Math.max(peakBytes, broker.getPeakResidentBytes());
    }
    return peakBytes;
  }

  @Override
  public String getFileSystemType() throws IOException {
    return Files.getFileStore(directory).type();
  }

  @Override
  public void requireNoUnexpectedExit() throws IOException {
    cluster.requireNoUnexpectedExit();
  }

  /** Copies the brokers' logs to a new directory that outlives this cluster, and returns it. */
  public synchronized Path saveLogs() throws IOException {
    Path target = Files.createDirectory(Path.of(directory + "-logs"));
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      Files.copy(broker.getLogFile(), target.resolve("broker-" + broker.getId() + ".log"));
    }
    return target;
  }

  /** Kills the brokers and deletes their data. A shutdown hook may call it at any time. */
  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    cluster.close();
    proxy.close();
    TemporaryDirectories.deleteDirectory(directory);
  }

  private ClientConfig.Builder createClientConfig() {
    return ClientConfig.createBuilder(cluster.getBootstrap()).setSecurity(security);
  }

  // A broker started after a shutdown hook's close would outlive the JVM.
  private void requireOpen() throws IOException {
    if (isClosed) {
      throw new IOException("the cluster in " + directory + " is closed");
    }
  }
}
