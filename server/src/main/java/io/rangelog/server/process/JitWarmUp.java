package io.rangelog.server.process;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs traffic, a group, seals and failovers through a throwaway in-memory cluster, so that the JVM
 * has loaded, linked and compiled that code before the broker joins. A cold broker that receives
 * its share of a surge stalls long enough to be suspected (journal/jvm.md).
 */
public final class JitWarmUp {
  /** Bounds the memory of the simulated disks. */
  static final int MAX_PHASE_COUNT = 100;

  private static final String TOPIC = "warm-up";
  private static final String GROUP = "warm-up";
  private static final List<String> ADDRESSES =
      IntStream.range(0, 4).mapToObj(id -> "broker" + id + ":1").toList();
  private static final int PRODUCER_COUNT = 4;
  private static final int SLICE_COUNT = 3;
  private static final int RECORDS_PER_STEP = 12;
  private static final int STEPS_PER_PHASE = 100;
  private static final long STEP_NANOS = 1_000_000;
  private static final long CALL_TIMEOUT_NANOS = 60_000_000_000L;
  private static final int STORAGE_SCALE = 32;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final List<SimulatedDisk> disks = new ArrayList<>();
  private final SimulatedProcess[] processes = new SimulatedProcess[ADDRESSES.size()];
  private final List<Producer> producers = new ArrayList<>();
  private final List<Consumer> consumers = new ArrayList<>();
  private final Deque<CompletableFuture<GroupConsumer>> workers = new ArrayDeque<>();
  private final byte[] value = new byte[32];
  private final RangelogClient client;
  private long sentRecordCount;
  private long deliveredRecordCount;

  JitWarmUp() {
    for (int id = 0; id < ADDRESSES.size(); id++) {
      disks.add(new SimulatedDisk(scheduler.splitRandom()));
      startBroker(id).requestFormation();
    }
    client = createClient("client");
    TopicSettings settings =
        TopicSettings.newBuilder().setRetentionMillis(Duration.ofSeconds(10).toMillis()).build();
    await(client.getAdmin().createTopicAsync(TOPIC, 48, settings));
    // So few brokers forward only for a client that cannot reach some of them.
    RangelogClient forwardedClient = createClient("forwarded-client");
    network.partition(List.of("forwarded-client"), List.of("broker0", "broker1"));
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      producers.add(await((i % 2 == 0 ? client : forwardedClient).createProducerAsync(TOPIC)));
    }
    Cursor start = await(client.resolveCursorAsync(TOPIC, StartPosition.latest()));
    addConsumer(start);
    start.split(SLICE_COUNT).forEach(this::addConsumer);
    // The forwarded client's direct connections must time out first.
    runStep();
    scheduler.runFor(Duration.ofSeconds(1).toNanos());
  }

  /** Runs the phases in turn until {@code duration} of real time has passed. */
  public static void run(Duration duration) {
    if (duration.isZero()) {
      return;
    }
    long endNanos = System.nanoTime() + duration.toNanos();
    new JitWarmUp().runPhases(() -> System.nanoTime() - endNanos < 0);
  }

  /** Returns the count of delivered records. */
  long runPhases(BooleanSupplier shouldContinue) {
    List<Runnable> phases =
        List.of(
            () -> forceOperations(ForceOperations.Kind.HANDOFF),
            () -> forceOperations(ForceOperations.Kind.SPLIT),
            this::restartBroker,
            () -> forceOperations(ForceOperations.Kind.MERGE));
    for (int phase = 0; phase < MAX_PHASE_COUNT && shouldContinue.getAsBoolean(); phase++) {
      phases.get(phase % phases.size()).run();
      replaceWorker();
      for (int step = 0; step < STEPS_PER_PHASE; step++) {
        runStep();
      }
    }
    return deliveredRecordCount;
  }

  private void runStep() {
    for (int i = 0; i < RECORDS_PER_STEP; i++) {
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(sentRecordCount++).array();
      var _ = producers.get(i * PRODUCER_COUNT / RECORDS_PER_STEP).trySend(key, value);
    }
    scheduler.runFor(STEP_NANOS);
    consumers.forEach(consumer -> deliveredRecordCount += consumer.pollNow().getRecordCount());
    for (CompletableFuture<GroupConsumer> join : workers) {
      if (join.state() == Future.State.SUCCESS) {
        GroupConsumer worker = join.resultNow();
        var _ = worker.commitAsync(worker.pollNow());
      }
    }
  }

  private void replaceWorker() {
    workers.add(client.joinGroupAsync(TOPIC, GROUP, GroupOptions.createDefault()));
    if (workers.size() > SLICE_COUNT) {
      var _ = workers.remove().thenCompose(GroupConsumer::closeAsync);
    }
  }

  private void forceOperations(ForceOperations.Kind kind) {
    var _ = client.getAdmin().forceOperationsAsync(TOPIC, kind, 8);
  }

  private void restartBroker() {
    int id = scheduler.splitRandom().nextInt(processes.length);
    processes[id].crash();
    scheduler.runFor(STEPS_PER_PHASE * STEP_NANOS);
    startBroker(id);
  }

  private Broker startBroker(int id) {
    SimulatedProcess process = scheduler.createProcess("broker" + id);
    processes[id] = process;
    EventLoop dataLoop = process.createLoop("data");
    ClusterConfig cluster =
        ClusterConfig.createDefault(id, "rack-" + id % 3, ADDRESSES.get(id), ADDRESSES);
    return Broker.start(
        new BrokerConfig(
            cluster.withShardCount(1),
            CoordinatorConfig.createDefault(),
            StorageConfig.createForSimulation(STORAGE_SCALE),
            DataPlaneConfig.createDefault()),
        new BrokerRuntime(
            process.createLoop("control"),
            dataLoop,
            List.of(process.createLoop("delivery")),
            network.attach(process),
            disks
                .get(id)
                .mount(
                    dataLoop,
                    error -> {
                      throw new IllegalStateException("the simulated disk failed", error);
                    })));
  }

  private RangelogClient createClient(String host) {
    SimulatedProcess process = scheduler.createProcess(host);
    return RangelogClient.create(
        ClientConfig.createDefault(String.join(",", ADDRESSES)),
        process.createLoop("client"),
        network.attach(process));
  }

  private void addConsumer(Cursor cursor) {
    consumers.add(
        await(
            client.createConsumerAsync(
                TOPIC, StartPosition.after(cursor), ConsumerOptions.createDefault())));
  }

  private <T> T await(CompletableFuture<T> call) {
    if (!scheduler.runUntil(call::isDone, CALL_TIMEOUT_NANOS)) {
      throw new IllegalStateException("a call of the warm-up client did not complete");
    }
    return call.join();
  }
}
