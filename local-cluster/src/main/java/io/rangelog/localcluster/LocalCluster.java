package io.rangelog.localcluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * The brokers of one cluster directory. They run as detached processes on the current class path,
 * and outlive this JVM unless {@link #close} is called. Thread-safe.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.open(directory, LocalClusterSettings.createDefault())) {
 *   cluster.startBrokers(3);
 *   cluster.waitUntilReady();
 *   cluster.getBroker(0).kill();
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  static final String KAFKA_BOOTSTRAP_FILE_NAME = "kafka-bootstrap";
  private static final String DEFINITION_FILE_NAME = "cluster.json";
  private static final Duration BASE_READY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration READY_TIMEOUT_PER_BROKER = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Path directory;
  private final List<LocalBrokerProcess> brokers = new CopyOnWriteArrayList<>();

  /** The brokers that this object has started and that have not been ready since. */
  private final Set<LocalBrokerProcess> startingBrokers = new CopyOnWriteArraySet<>();

  /** True while all brokers are being started, so that none of an earlier release runs. */
  private volatile boolean isOfflineStart;

  private volatile ClusterDefinition definition;
  private volatile AddressTranslator translator = (_, listenAddress) -> listenAddress;

  /** Selects the address that a broker advertises. */
  public interface AddressTranslator {
    String getAdvertisedAddress(int brokerId, String listenAddress);
  }

  private interface ProblemFinder {
    Optional<String> findProblem() throws IOException;
  }

  private LocalCluster(Path directory, ClusterDefinition definition) throws IOException {
    this.directory = directory.toRealPath();
    this.definition = definition;
    createBrokerObjects();
  }

  public static boolean containsCluster(Path directory) {
    return Files.exists(directory.resolve(DEFINITION_FILE_NAME));
  }

  /** Opens an existing cluster with the settings that it was last started with. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!containsCluster(directory)) {
      throw new IllegalArgumentException("directory " + directory + " contains no cluster");
    }
    return new LocalCluster(
        directory, ClusterDefinition.readFile(directory.resolve(DEFINITION_FILE_NAME)));
  }

  /** Opens or creates a cluster. {@code settings} apply to the brokers that start from now on. */
  public static LocalCluster open(Path directory, LocalClusterSettings settings)
      throws IOException {
    Files.createDirectories(directory);
    return new LocalCluster(
        directory,
        containsCluster(directory)
            ? open(directory).definition.withSettings(settings)
            : ClusterDefinition.createEmpty(settings));
  }

  public LocalClusterSettings getSettings() {
    return definition.settings();
  }

  /** Returns nothing for a directory of release 0.1.0 whose brokers have not been started since. */
  public Optional<String> findClusterId() {
    return Optional.ofNullable(definition.clusterId());
  }

  public LocalCredentials getCredentials() {
    return new LocalCredentials(directory);
  }

  /** Makes all brokers require TLS and tokens from now on, unless they already do. */
  public synchronized void enableSecurity() throws IOException, InterruptedException {
    if (getCredentials().exists()) {
      return;
    }
    if (!listRunningBrokerIds().isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster in " + directory + " runs without TLS: stop it before securing it");
    }
    getCredentials().createFiles();
  }

  /** Gives the brokers that start from now on a Kafka listener. */
  public void enableKafka() throws IOException {
    if (findKafkaBootstrap().isEmpty() && !listRunningBrokerIds().isEmpty()) {
      throw new IllegalArgumentException(
          "the cluster in "
              + directory
              + " runs without Kafka listeners: stop it before adding them");
    }
    writeKafkaBootstrap();
  }

  /** Returns the comma-separated addresses of the Kafka listeners, if the cluster has them. */
  public Optional<String> findKafkaBootstrap() {
    return Files.exists(directory.resolve(KAFKA_BOOTSTRAP_FILE_NAME))
        ? Optional.of(String.join(",", definition.listKafkaAddresses()))
        : Optional.empty();
  }

  private void writeKafkaBootstrap() throws IOException {
    Files.writeString(
        directory.resolve(KAFKA_BOOTSTRAP_FILE_NAME),
        String.join(",", definition.listKafkaAddresses()) + "\n");
  }

  /** Applies to the brokers that this object starts from now on. */
  public void setAddressTranslator(AddressTranslator newTranslator) {
    translator = newTranslator;
  }

  /** Returns the comma-separated addresses of all brokers. */
  public String getBootstrap() {
    return String.join(",", listAdvertisedAddresses());
  }

  public List<LocalBrokerProcess> getBrokers() {
    return List.copyOf(brokers);
  }

  public LocalBrokerProcess getBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  /**
   * Grows the cluster to at least {@code brokerCount} brokers and starts all that are not running.
   * Does not wait for them to serve.
   */
  public synchronized void startBrokers(int brokerCount) throws IOException {
    defineAndStartBrokers(brokerCount, 0);
  }

  /** Adds and starts one broker, and leaves stopped brokers stopped. Does not wait for it. */
  public synchronized LocalBrokerProcess addBroker() throws IOException {
    defineAndStartBrokers(brokers.size() + 1, brokers.size());
    return brokers.getLast();
  }

  /**
   * Forms the cluster if it is new. Then waits until each running broker reports that all running
   * brokers are alive and that every shard has one of them as its coordinator.
   *
   * @throws IOException with the end of its log, if a broker is not ready in time, or if one that
   *     this object has just started exits
   */
  public void waitUntilReady() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (ReadinessProbe probe =
        new ReadinessProbe(getCredentials().readClientSecurity(), definition.parseClusterId())) {
      if (!definition.isFormed()) {
        for (LocalBrokerProcess seed : getBrokers().subList(0, definition.seedCount())) {
          waitForBroker(seed, startNanos, () -> probe.requestFormation(seed.getAddress()));
        }
        recordFormation(probe.getClusterId());
      }
      for (LocalBrokerProcess broker : brokers) {
        waitForBroker(
            broker,
            startNanos,
            () ->
                broker.isRunning()
                    ? probe.findProblem(broker.getAddress(), listRunningBrokerIds())
                    : Optional.empty());
      }
      if (listRunningBrokerIds().isEmpty()) {
        throw new IOException("all brokers of " + directory + " have stopped");
      }
      if (definition.clusterId() == null) {
        recordFormation(probe.getClusterId());
      }
    }
    startingBrokers.clear();
  }

  /** Throws, with the end of its log, if a broker ended without having been killed or stopped. */
  public void requireNoUnexpectedExit() throws IOException {
    requireNoUnexpectedExit(brokers);
  }

  private static void requireNoUnexpectedExit(Collection<LocalBrokerProcess> brokers)
      throws IOException {
    for (LocalBrokerProcess broker : brokers) {
      if (broker.hasExitedUnexpectedly()) {
        throw createFailure(broker, "exited");
      }
    }
  }

  /** Kills all brokers, paused ones included, and keeps their data. */
  @Override
  public void close() throws IOException {
    // Concurrently, so that every broker is killed even if one fails or on an interrupt.
    List<Future<?>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (LocalBrokerProcess broker : brokers) {
        results.add(
            executor.submit(
                () -> {
                  broker.kill();
                  return broker;
                }));
      }
    }
    for (Future<?> result : results) {
      if (result.state() == Future.State.FAILED) {
        throw new IOException(result.exceptionNow().getMessage(), result.exceptionNow());
      }
    }
  }

  private void waitForBroker(LocalBrokerProcess broker, long startNanos, ProblemFinder finder)
      throws IOException, InterruptedException {
    Duration timeout =
        BASE_READY_TIMEOUT.plus(READY_TIMEOUT_PER_BROKER.multipliedBy(brokers.size()));
    while (true) {
      Optional<String> problem = finder.findProblem();
      requireNoUnexpectedExit(startingBrokers);
      if (problem.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw createFailure(
            broker, "is not ready after " + timeout.toSeconds() + " s: " + problem.get());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private synchronized void recordFormation(long clusterId) throws IOException {
    try (FileChannel lockFile = openLockFile()) {
      lockFile.lock();
      storeDefinition(open(directory).definition.withFormedCluster(clusterId));
    }
  }

  private void defineAndStartBrokers(int brokerCount, int firstStartedId) throws IOException {
    if (brokerCount < 1) {
      throw new IllegalArgumentException("the broker count must be at least 1, not " + brokerCount);
    }
    // Two launchers at once would start a broker twice and record the PID of the one that fails.
    try (FileChannel lockFile = openLockFile()) {
      lockFile.lock();
      ClusterDefinition newDefinition =
          open(directory, getSettings()).definition.withBrokerCount(brokerCount);
      List<Integer> stoppedIds = new ArrayList<>();
      for (int id = firstStartedId; id < newDefinition.addresses().size(); id++) {
        LocalBrokerProcess broker =
            id < brokers.size() ? brokers.get(id) : createBroker(id, newDefinition);
        if (!broker.isRunning()) {
          LoopbackAddresses.requireFreeAddress(broker.getAddress());
          stoppedIds.add(id);
        }
      }
      storeDefinition(newDefinition);
      requireSurvivingData();
      isOfflineStart = stoppedIds.size() == brokers.size();
      try {
        for (int id : stoppedIds) {
          startingBrokers.add(brokers.get(id));
          brokers.get(id).start();
        }
      } finally {
        isOfflineStart = false;
      }
    }
  }

  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(
        directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Also updates the files of running brokers, which {@code broker run} may restart. */
  private void storeDefinition(ClusterDefinition newDefinition) throws IOException {
    definition = newDefinition;
    definition.writeFile(directory.resolve(DEFINITION_FILE_NAME));
    Files.writeString(directory.resolve("bootstrap"), getBootstrap() + "\n");
    if (findKafkaBootstrap().isPresent()) {
      writeKafkaBootstrap();
    }
    createBrokerObjects();
    List<String> addresses = listAdvertisedAddresses();
    for (int id = 0; id < addresses.size(); id++) {
      BrokerLauncher.writeConfigFile(definition, addresses, id, getBrokerDirectory(id));
    }
  }

  private void requireSurvivingData() throws IOException {
    if (definition.isFormed()
        && brokers.stream()
            .map(broker -> broker.getDataDirectory().toFile().list())
            .allMatch(fileNames -> fileNames == null || fileNames.length == 0)) {
      throw new IOException(
          "all data directories of the cluster are empty. To form a new cluster, delete "
              + directory.resolve(DEFINITION_FILE_NAME));
    }
  }

  private void createBrokerObjects() {
    for (int id = brokers.size(); id < definition.addresses().size(); id++) {
      brokers.add(createBroker(id, definition));
    }
  }

  private LocalBrokerProcess createBroker(int id, ClusterDefinition source) {
    return new LocalBrokerProcess(
        id,
        getBrokerDirectory(id),
        source.addresses().get(id),
        () ->
            BrokerLauncher.prepareProcess(
                definition, listAdvertisedAddresses(), id, getBrokerDirectory(id), isOfflineStart));
  }

  private Path getBrokerDirectory(int brokerId) {
    return directory.resolve("broker-" + brokerId);
  }

  private List<String> listAdvertisedAddresses() {
    List<String> addresses = definition.addresses();
    return IntStream.range(0, addresses.size())
        .mapToObj(id -> translator.getAdvertisedAddress(id, addresses.get(id)))
        .toList();
  }

  private List<Integer> listRunningBrokerIds() throws IOException {
    List<Integer> brokerIds = new ArrayList<>();
    for (LocalBrokerProcess broker : brokers) {
      if (broker.isRunning()) {
        brokerIds.add(broker.getId());
      }
    }
    return brokerIds;
  }

  private static IOException createFailure(LocalBrokerProcess broker, String problem)
      throws IOException {
    return new IOException(
        String.format(
            "broker %d %s. The end of %s:%n%s",
            broker.getId(), problem, broker.getLogFile(), broker.readLogTail()));
  }
}
