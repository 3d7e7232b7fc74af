package io.rangelog.bench.kafka.pipelines;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.rangelog.bench.Cleanup;
import io.rangelog.bench.kafka.driver.KafkaCluster;
import io.rangelog.bench.kafka.driver.KafkaSettings;
import io.rangelog.bench.kafka.pipelines.RangelogPipelineDriver.Mode;
import io.rangelog.bench.scenario.ClusterSpec;
import io.rangelog.client.RangelogClient;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Runs the measurements of {@code bin/measure-pipelines}, which lists them. */
public final class PipelineBenchmark {
  private static final int WORKER_COUNT = 4;
  private static final int BACKLOG_RECORD_COUNT = 3_000_000;
  private static final int RECORDS_PER_SECOND = 50_000;
  private static final int MEASUREMENT_SECONDS = 5;
  private static final int WARM_UP_SECONDS = 3;
  private static final int FIRST_WARM_UP_SECONDS = 15;

  private PipelineBenchmark() {}

  /** Takes the directory of a local Rangelog cluster, and the names of the measurements. */
  public static void main(String[] arguments) throws Exception {
    ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.WARN);
    ((Logger) LoggerFactory.getLogger("org.apache.kafka")).setLevel(Level.ERROR);
    Path directory = Path.of(arguments[0]);
    for (String name : List.of(arguments).subList(1, arguments.length)) {
      switch (name) {
        case "backlog" -> measureBacklog(LocalCluster.open(directory));
        case "latency" -> measureLatency(LocalCluster.open(directory));
        case "groups" -> measureGroups(LocalCluster.open(directory));
        case "kafka" -> measureKafka(/* usesFsync= */ false);
        case "kafka-fsync" -> measureKafka(/* usesFsync= */ true);
        default -> throw new IllegalArgumentException("no measurement is named '" + name + "'");
      }
    }
  }

  /**
   * The first run only warms the processes up. Each rate excludes the joins and the first tenth.
   */
  private static void measureBacklog(LocalCluster cluster) throws Exception {
    var _ = measureBacklogRate(cluster, Mode.OUTPUTS_ASYNC);
    for (Mode mode : Mode.values()) {
      System.out.printf("backlog, %s: %.0f records/s%n", mode, measureBacklogRate(cluster, mode));
    }
  }

  private static double measureBacklogRate(LocalCluster cluster, Mode mode) throws Exception {
    try (PipelineLoad load = createLoad(cluster, mode)) {
      load.sendBacklog(BACKLOG_RECORD_COUNT);
      load.startWorkers(WORKER_COUNT);
      int measuredCount = BACKLOG_RECORD_COUNT / 10 * 9;
      load.awaitOutputs(measuredCount);
      long startNanos = System.nanoTime();
      load.awaitOutputs(0);
      return measuredCount * 1e9 / (System.nanoTime() - startNanos);
    }
  }

  private static void measureLatency(LocalCluster cluster) throws Exception {
    int warmUpSeconds = FIRST_WARM_UP_SECONDS;
    for (Mode mode : List.of(Mode.OUTPUTS_ASYNC, Mode.OUTPUTS)) {
      try (PipelineLoad load = createLoad(cluster, mode)) {
        printLatency("Rangelog, " + mode, load, warmUpSeconds);
      }
      warmUpSeconds = WARM_UP_SECONDS;
    }
  }

  /** Runs 600 groups on 30 topics of 10 records/s, beside a probe of the topics' metadata. */
  private static void measureGroups(LocalCluster cluster) throws Exception {
    PipelineDriver driver =
        new RangelogPipelineDriver(cluster.getBootstrap(), Mode.OUTPUTS_ASYNC, 20);
    try (PipelineLoad load = new PipelineLoad(driver, 30, 20);
        RangelogClient client = RangelogClient.connect(cluster.getBootstrap())) {
      load.startWorkers(1);
      var _ = load.measureLatency(300, WARM_UP_SECONDS);
      var _ = load.measureLatency(300, MEASUREMENT_SECONDS);
      List<String> topics = client.getAdmin().listTopics();
      double startCpuSeconds = sumCpuSeconds(cluster);
      long startNanos = System.nanoTime();
      CompletableFuture<Histogram> outputLatencies =
          CompletableFuture.supplyAsync(() -> load.measureLatency(300, MEASUREMENT_SECONDS));
      Histogram probeLatencies = new Histogram(2);
      for (int index = 0; !outputLatencies.isDone(); index++) {
        long probeNanos = System.nanoTime();
        var _ = client.getAdmin().describeTopic(topics.get(index % topics.size()), false);
        probeLatencies.recordValue(System.nanoTime() - probeNanos);
        LockSupport.parkNanos(10_000_000);
      }
      System.out.printf(
          "600 groups: outputs %s; describeTopic %s; brokers %.1f cores%n",
          formatLatency(outputLatencies.join()),
          formatLatency(probeLatencies),
          (sumCpuSeconds(cluster) - startCpuSeconds) * 1e9 / (System.nanoTime() - startNanos));
    }
  }

  /** One partition per worker makes the shortest transactions. */
  private static void measureKafka(boolean usesFsync) throws Exception {
    String json =
        """
        {"kafka": {"producer": {"linger.ms": 1}, "broker": {
          "add.partitions.to.txn.retry.backoff.ms": 1, "group.initial.rebalance.delay.ms": 500,
          "group.coordinator.append.linger.ms": 0}}}
        """;
    KafkaSettings settings =
        KafkaSettings.parse(JsonMapper.shared().readTree(json), "pipelines", usesFsync);
    ClusterSpec spec = new ClusterSpec(3, 3, Duration.ZERO, 4, false, List.of(), Map.of());
    KafkaCluster cluster = new KafkaCluster(spec, settings);
    try (Cleanup _ = Cleanup.register(cluster)) {
      String bootstrap = cluster.startBrokers();
      int warmUpSeconds = FIRST_WARM_UP_SECONDS;
      for (int intervalMillis : List.of(0, 5, 20)) {
        PipelineDriver driver =
            new KafkaPipelineDriver(
                bootstrap, settings, WORKER_COUNT, Duration.ofMillis(intervalMillis));
        try (PipelineLoad load = new PipelineLoad(driver, 1, 1)) {
          printLatency(
              "Kafka, fsync %s, commit interval %d ms".formatted(usesFsync, intervalMillis),
              load,
              warmUpSeconds);
        }
        warmUpSeconds = WARM_UP_SECONDS;
      }
    }
  }

  private static PipelineLoad createLoad(LocalCluster cluster, Mode mode) throws Exception {
    return new PipelineLoad(
        new RangelogPipelineDriver(cluster.getBootstrap(), mode, WORKER_COUNT), 1, 1);
  }

  private static void printLatency(String label, PipelineLoad load, int warmUpSeconds) {
    load.startWorkers(WORKER_COUNT);
    var _ = load.measureLatency(RECORDS_PER_SECOND, warmUpSeconds);
    System.out.printf(
        "%s: %s%n",
        label, formatLatency(load.measureLatency(RECORDS_PER_SECOND, MEASUREMENT_SECONDS)));
  }

  private static String formatLatency(Histogram nanos) {
    return "p50 %.1f ms, p99 %.1f ms"
        .formatted(nanos.getValueAtPercentile(50) / 1e6, nanos.getValueAtPercentile(99) / 1e6);
  }

  private static double sumCpuSeconds(LocalCluster cluster) throws IOException {
    double seconds = 0;
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      seconds += broker.getCpuSeconds();
    }
    return seconds;
  }
}
