package io.rangelog.bench.groups;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import io.rangelog.protocol.proto.TopicSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * The load of {@code bin/measure-groups}: services of 8 workers that all read one topic, as groups
 * that commit every second or as plain consumers of key slices. A value holds its scheduled send
 * time and its number within its key, which every service checks.
 */
public final class GroupBenchmark {
  private static final int WORKERS_PER_SERVICE = 8;
  private static final int CLIENT_COUNT = 4;
  private static final int KEY_COUNT = 4096;
  private static final int VALUE_BYTES = 200;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration MEASUREMENT = Duration.ofSeconds(20);

  private final LocalCluster cluster;
  private final String topic = "parcels-" + ProcessHandle.current().pid();
  private final List<RangelogClient> clients = new ArrayList<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final RandomGenerator random = new SplittableRandom();
  private final Recorder deliveryNanos = new Recorder(2);
  private final Recorder commitNanos = new Recorder(2);
  private final AtomicLong deliveredCount = new AtomicLong();
  private final AtomicLong misorderedCount = new AtomicLong();
  private final AtomicLong failedCommitCount = new AtomicLong();
  private volatile boolean stopped;

  private GroupBenchmark(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Takes the cluster directory, the launcher, the mode, the service count and the record rate. */
  public static void main(String[] arguments) throws Exception {
    GroupBenchmark benchmark = new GroupBenchmark(LocalCluster.open(Path.of(arguments[0])));
    boolean isCorrect =
        benchmark.runBenchmark(
            arguments[1],
            arguments[2].equals("groups"),
            Integer.parseInt(arguments[3]),
            Integer.parseInt(arguments[4]));
    System.exit(isCorrect ? 0 : 1);
  }

  private boolean runBenchmark(String launcher, boolean usesGroups, int serviceCount, int rate)
      throws Exception {
    RangelogClient client = RangelogClient.connect(cluster.getBootstrap());
    client
        .getAdmin()
        .createTopic(topic, 48, TopicSettings.newBuilder().setAutoscale(false).build());
    for (int i = 0; i < CLIENT_COUNT; i++) {
      clients.add(RangelogClient.connect(cluster.getBootstrap()));
    }
    long[] sentCount = new long[1];
    Thread sender =
        new Thread(() -> sentCount[0] = sendRecords(client.createProducer(topic), rate));
    startServices(client, usesGroups, serviceCount);
    sender.start();
    Thread.sleep(WARM_UP);
    printMeasurement();
    if (usesGroups) {
      long startNanos = System.nanoTime();
      List<GroupDescription> groups = client.getGroupAdmin().listGroups(topic);
      System.out.printf(
          "listing: %d ms, %d workers%n",
          (System.nanoTime() - startNanos) / 1_000_000,
          groups.stream().mapToInt(group -> group.workers().size()).sum());
      printFailover(client, launcher);
    }
    stopped = true;
    sender.join();
    Thread.sleep(Duration.ofSeconds(3));
    long missingCount = sentCount[0] * serviceCount - deliveredCount.get();
    System.out.printf(
        "missing %d, repeated or misordered %d, failed commits %d%n",
        missingCount, misorderedCount.get(), failedCommitCount.get());
    return missingCount == 0 && misorderedCount.get() == 0 && failedCommitCount.get() == 0;
  }

  private void startServices(RangelogClient client, boolean usesGroups, int serviceCount) {
    List<Cursor> slices =
        client.resolveCursor(topic, StartPosition.earliest()).split(WORKERS_PER_SERVICE);
    List<Runnable> starts = new ArrayList<>();
    for (int service = 0; service < serviceCount; service++) {
      int[] nextNumbers = new int[KEY_COUNT];
      String group = "service-" + service;
      for (Cursor slice : slices) {
        RangelogClient owner = clients.get(starts.size() % CLIENT_COUNT);
        starts.add(
            usesGroups
                ? () -> startWorker(owner.joinGroup(topic, group), nextNumbers)
                : () ->
                    drainConsumer(
                        owner.createConsumer(topic, StartPosition.after(slice)), nextNumbers));
      }
    }
    try (var starters = Executors.newFixedThreadPool(32)) {
      starts.forEach(starters::execute);
    }
  }

  private void startWorker(GroupConsumer worker, int[] nextNumbers) {
    AtomicReference<GroupBatch> lastBatch = new AtomicReference<>(worker.pollNow());
    drainWorker(worker, nextNumbers, lastBatch);
    long phaseNanos = ThreadLocalRandom.current().nextLong(SECOND_NANOS);
    scheduleCommit(worker, lastBatch, System.nanoTime() + phaseNanos);
  }

  private void scheduleCommit(
      GroupConsumer worker, AtomicReference<GroupBatch> lastBatch, long scheduledNanos) {
    Runnable commit =
        () -> {
          scheduleCommit(worker, lastBatch, scheduledNanos + SECOND_NANOS);
          var _ =
              worker
                  .commitAsync(lastBatch.get())
                  .whenComplete(
                      (isCommitted, error) -> {
                        commitNanos.recordValue(Math.max(0, System.nanoTime() - scheduledNanos));
                        failedCommitCount.addAndGet(error == null && isCommitted ? 0 : 1);
                      });
        };
    var _ = executor.schedule(commit, scheduledNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void drainWorker(
      GroupConsumer worker, int[] nextNumbers, AtomicReference<GroupBatch> lastBatch) {
    GroupBatch batch = worker.pollNow();
    checkRecords(batch, nextNumbers);
    lastBatch.set(batch);
    worker.notifyWhenReady(() -> drainWorker(worker, nextNumbers, lastBatch));
  }

  private void drainConsumer(Consumer consumer, int[] nextNumbers) {
    checkRecords(consumer.pollNow(), nextNumbers);
    consumer.notifyWhenReady(() -> drainConsumer(consumer, nextNumbers));
  }

  private void checkRecords(Iterable<ConsumerRecord> records, int[] nextNumbers) {
    long nowNanos = System.nanoTime();
    for (ConsumerRecord record : records) {
      ByteBuffer value = record.getValueBuffer();
      deliveryNanos.recordValue(Math.max(0, nowNanos - value.getLong()));
      deliveredCount.incrementAndGet();
      if (value.getInt() != nextNumbers[record.getKeyBuffer().getInt()]++) {
        misorderedCount.incrementAndGet();
      }
    }
  }

  /** Sends open loop until the end. Key numbers are log-uniform, which is close to Zipf(1). */
  private long sendRecords(Producer producer, int rate) {
    int[] nextNumbers = new int[KEY_COUNT];
    long startNanos = System.nanoTime();
    long count = 0;
    for (; !stopped; count++) {
      long scheduledNanos = startNanos + count * SECOND_NANOS / rate;
      while (System.nanoTime() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      int key = (int) Math.pow(KEY_COUNT, random.nextDouble());
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      ByteBuffer.wrap(value).putLong(scheduledNanos).putInt(nextNumbers[key]++);
      var _ = producer.send(ByteBuffer.allocate(16).putInt(key).array(), value);
    }
    producer.flush();
    return count;
  }

  private void printMeasurement() throws IOException, InterruptedException {
    deliveryNanos.reset();
    commitNanos.reset();
    double startCpuSeconds = sumCpuSeconds();
    Thread.sleep(MEASUREMENT);
    double coreCount = (sumCpuSeconds() - startCpuSeconds) / MEASUREMENT.toSeconds();
    printLatency("deliveries", deliveryNanos.getIntervalHistogram());
    printLatency("commits", commitNanos.getIntervalHistogram());
    System.out.printf("broker CPU: %.2f cores%n", coreCount);
  }

  /**
   * Kills a worker process, and waits until the other worker has records of the dead one's keys.
   */
  private void printFailover(RangelogClient client, String launcher) throws Exception {
    List<String> command =
        List.of(
            launcher,
            "consume",
            topic,
            "--group=failover",
            "--bootstrap=" + cluster.getBootstrap());
    try (GroupConsumer survivor = client.joinGroup(topic, "failover")) {
      Process victim =
          new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
      try {
        GroupDescription group;
        do {
          survivor.commit(survivor.poll(Duration.ofSeconds(1)));
          group = client.getGroupAdmin().describeGroup(topic, "failover");
        } while (victim.isAlive() && (group.workers().size() < 2 || group.rebalancing()));
        Thread.sleep(2000 + new SplittableRandom().nextInt(1000));
      } finally {
        victim.destroyForcibly();
      }
      long killNanos = System.nanoTime();
      long generation = survivor.pollNow().getGeneration();
      boolean hasOldRecord = false;
      while (!hasOldRecord) {
        GroupBatch batch = survivor.poll(Duration.ofSeconds(1));
        for (ConsumerRecord record : batch) {
          hasOldRecord |=
              batch.getGeneration() > generation
                  && record.getValueBuffer().getLong() < killNanos + SECOND_NANOS;
        }
      }
      System.out.printf("failover: %d ms%n", (System.nanoTime() - killNanos) / 1_000_000);
    }
  }

  private double sumCpuSeconds() throws IOException {
    double sum = 0;
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      sum += broker.getCpuSeconds();
    }
    return sum;
  }

  private static void printLatency(String label, Histogram nanos) {
    System.out.printf(
        "%s: %d/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        label,
        nanos.getTotalCount() / MEASUREMENT.toSeconds(),
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getMaxValue() / 1e6);
  }
}
