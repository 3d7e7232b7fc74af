package io.rangelog.simulator.scale;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The clients that create the topics, send an open-loop load to them and consume it in slices. */
final class ClusterLoad {
  static final String CLIENT_HOST = "client";
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final ClusterShape shape;
  private final ScaleCluster cluster;
  private final EventLoop loop;
  private final List<RangelogClient> clients;
  private final List<TopicLoad> topics = new ArrayList<>();
  private final long sendIntervalNanos;
  private double peakFraction;
  private LongStream.Builder delaysNanos = LongStream.builder();

  ClusterLoad(ClusterShape shape, ScaleCluster cluster) {
    this.shape = shape;
    this.cluster = cluster;
    // Few bursts are cheaper to simulate, but would queue on a CPU of limited speed.
    sendIntervalNanos =
        shape.hardware().equals(SimulatedHardware.UNLIMITED) ? 100_000_000 : 10_000_000;
    SimulatedProcess process = cluster.getScheduler().createProcess(CLIENT_HOST);
    loop = process.createLoop("io");
    Network network = cluster.getNetwork().attach(process);
    clients =
        Stream.generate(
                () ->
                    RangelogClient.create(
                        ClientConfig.createBuilder(cluster.getSeedAddresses())
                            .setSendBufferBytes(1L << 30)
                            .build(),
                        loop,
                        network))
            .limit(shape.clientCount())
            .toList();
  }

  /** Creates all topics at once, and returns when none has a pending operation. */
  void createTopics(Duration retention) {
    TopicSettings settings =
        TopicSettings.newBuilder()
            .setRetentionMillis(retention.toMillis())
            .setSplitRecordsPerSecond(shape.splitRecordsPerSecond() / shape.rateDivisor())
            .build();
    callForTopics(
        topic ->
            clients
                .getFirst()
                .getAdmin()
                .createTopicAsync(topic.name(), topic.rangeCount(), settings));
    cluster.waitUntil(
        "all streams are open",
        () -> cluster.getTopics().stream().allMatch(t -> t.getPendingOperations().isEmpty()),
        CALL_TIMEOUT_NANOS);
  }

  /** Connects each client to each topic. The rate is 0 until it is set. */
  void startLoad() {
    topics.addAll(callForTopics(this::connectClients));
    loop.scheduleRepeating(sendIntervalNanos, this::sendRecords);
  }

  void setPeakFraction(double fraction) {
    peakFraction = fraction;
  }

  /** Forces {@code splitCount} splits of the first topic, and returns when they are done. */
  void forceSplits(int splitCount) {
    String topic = shape.getTopics().getFirst().name();
    awaitResult(
        clients
            .getFirst()
            .getAdmin()
            .forceOperationsAsync(topic, ForceOperations.Kind.SPLIT, splitCount));
  }

  /** Stops sending, waits for the delivery of all records, and returns their count. */
  long finishLoad() {
    peakFraction = 0;
    cluster.waitUntil(
        "all records are delivered",
        () -> topics.stream().allMatch(TopicLoad::isFullyDelivered),
        CALL_TIMEOUT_NANOS);
    return topics.stream().mapToLong(TopicLoad::getSentCount).sum();
  }

  /** Returns the times from send to delivery since the previous call, in ascending order. */
  long[] takeDelaysNanos() {
    long[] sortedNanos = delaysNanos.build().sorted().toArray();
    delaysNanos = LongStream.builder();
    return sortedNanos;
  }

  int getMaxCursorBytes() {
    return topics.stream().mapToInt(TopicLoad::getCursorBytes).max().orElse(0);
  }

  private CompletableFuture<TopicLoad> connectClients(ClusterShape.TopicShape topic) {
    CompletableFuture<List<Consumer>> openedConsumers =
        clients
            .getFirst()
            .resolveCursorAsync(topic.name(), StartPosition.latest())
            .thenApply(cursor -> cursor.split(clients.size()))
            .thenCompose(
                slices ->
                    callClients(
                        index ->
                            clients
                                .get(index)
                                .createConsumerAsync(
                                    topic.name(),
                                    StartPosition.after(slices.get(index)),
                                    ConsumerOptions.createDefault())));
    return callClients(index -> clients.get(index).createProducerAsync(topic.name()))
        .thenCombine(
            openedConsumers,
            (producers, consumers) ->
                new TopicLoad(
                    topic,
                    shape.hardware().getMinValueBytes(),
                    loop,
                    producers,
                    consumers,
                    this::recordDelivery));
  }

  private <T> CompletableFuture<List<T>> callClients(IntFunction<CompletableFuture<T>> call) {
    List<CompletableFuture<T>> futures = IntStream.range(0, clients.size()).mapToObj(call).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  private void sendRecords() {
    double recordsPerSecond = peakFraction * shape.peakRecordsPerSecond() / shape.rateDivisor();
    topics.forEach(topic -> topic.sendRecords(recordsPerSecond * sendIntervalNanos / 1e9));
  }

  private void recordDelivery(long sendNanos) {
    delaysNanos.add(loop.getMonotonicNanos() - sendNanos);
  }

  private <T> List<T> callForTopics(Function<ClusterShape.TopicShape, CompletableFuture<T>> call) {
    List<CompletableFuture<T>> futures = shape.getTopics().stream().map(call).toList();
    return futures.stream().map(this::awaitResult).toList();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    cluster.waitUntil("a client call completes", future::isDone, CALL_TIMEOUT_NANOS);
    return future.join();
  }
}
