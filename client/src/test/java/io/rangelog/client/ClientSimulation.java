package io.rangelog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One client, three fake brokers and one topic, in virtual time. */
final class ClientSimulation {
  static final String TOPIC = "parcels";
  static final HashInterval LOWER_HALF = HashInterval.ALL.getLowerHalf();
  static final HashInterval UPPER_HALF = HashInterval.ALL.getUpperHalf();
  static final String LOWER_KEY = findKey(LOWER_HALF);
  static final String UPPER_KEY = findKey(UPPER_HALF);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final RandomGenerator random;
  final FakeCluster cluster = new FakeCluster(List.of("b0:7400", "b1:7400", "b2:7400"));
  final FakeTopic topic = cluster.createTopic(TOPIC);
  final SimulatedProcess[] brokers = new SimulatedProcess[3];
  final SimulatedProcess clientProcess;
  final RangelogClient client;
  final List<Frame> sentFrames = new ArrayList<>();
  final List<String> malformedFrameErrors = new ArrayList<>();
  boolean expectsMalformedFrames;

  ClientSimulation() {
    this(1, builder -> builder);
  }

  ClientSimulation(long seed, UnaryOperator<ClientConfig.Builder> configure) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    random = scheduler.splitRandom();
    network.addObserver(
        new FrameObserver() {
          @Override
          public void onSend(Frame frame) {
            sentFrames.add(frame);
          }

          @Override
          public void onMalformedFrame(Frame frame, MalformedDataException exception) {
            assertThat(expectsMalformedFrames).as("%s", exception).isTrue();
            malformedFrameErrors.add(exception.getMessage());
          }
        });
    for (int index = 0; index < brokers.length; index++) {
      startBroker(index);
    }
    clientProcess = scheduler.createProcess("client");
    ClientConfig config = configure.apply(ClientConfig.createBuilder(cluster.addresses)).build();
    client =
        RangelogClient.create(
            config, clientProcess.createLoop("io"), network.attach(clientProcess));
  }

  void startBroker(int index) {
    brokers[index] = scheduler.createProcess("b" + index);
    cluster.startBroker(index, brokers[index].createLoop("main"), network.attach(brokers[index]));
  }

  void runForMillis(long durationMillis) {
    scheduler.runFor(TimeUnit.MILLISECONDS.toNanos(durationMillis));
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_NANOS)).as("condition reached").isTrue();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return Futures.awaitResult(future);
  }

  RangelogException awaitFailure(CompletableFuture<?> future) {
    runUntil(future::isDone);
    return catchThrowableOfType(RangelogException.class, () -> Futures.awaitResult(future));
  }

  Producer createProducer() {
    return awaitResult(client.createProducerAsync(TOPIC));
  }

  Consumer createConsumer(StartPosition start) {
    return createConsumer(start, ConsumerOptions.createDefault());
  }

  Consumer createConsumer(StartPosition start, ConsumerOptions options) {
    return awaitResult(client.createConsumerAsync(TOPIC, start, options));
  }

  /** Commits a record without a client. */
  void appendRecord(String key, String value) {
    WireWriter writer = new WireWriter();
    RecordView.write(writer, toBytes(key), toBytes(value), new byte[0]);
    topic.appendRecord(new ProducerId(0, 0), topic.log.size(), writer.toByteArray());
  }

  /** Polls until {@code recordCount} records have arrived, and returns their values. */
  List<String> pollValues(Consumer consumer, int recordCount) {
    List<String> values = new ArrayList<>();
    runUntil(
        () -> {
          consumer
              .pollNow(recordCount - values.size())
              .forEach(record -> values.add(toText(record.getValue())));
          return values.size() == recordCount;
        });
    return values;
  }

  List<String> readToEnd(StartPosition start) {
    List<String> values = new ArrayList<>();
    try (Consumer consumer =
        createConsumer(start, ConsumerOptions.createDefault().withStopAtEnd(true))) {
      runUntil(
          () -> {
            consumer.pollNow().forEach(record -> values.add(toText(record.getValue())));
            return consumer.isAtEnd();
          });
    }
    return values;
  }

  List<Frame> listFrames(FrameType type) {
    return sentFrames.stream().filter(frame -> frame.type() == type).toList();
  }

  /** Starts a random fault, which ends by itself. */
  void injectFault() {
    int index = random.nextInt(brokers.length);
    SimulatedProcess broker = brokers[index];
    String host = broker.getHost();
    long durationNanos = TimeUnit.MILLISECONDS.toNanos(random.nextInt(1500));
    HashInterval interval = createRandomInterval();
    switch (random.nextInt(12)) {
      case 0 -> network.resetConnections(connection -> connection.involvesHost(host));
      case 1 -> {
        network.blockLink(host, "client");
        scheduler.schedule(durationNanos, () -> network.unblockLink(host, "client"));
      }
      case 2 -> {
        network.blockLink("client", host);
        scheduler.schedule(durationNanos, () -> network.unblockLink("client", host));
      }
      case 3 -> {
        broker.crash();
        startBroker(index);
      }
      case 4, 5 -> {
        topic.stalledIntervals.put(interval, true);
        scheduler.schedule(durationNanos / 4, () -> topic.stalledIntervals.put(interval, null));
      }
      case 6 -> {
        cluster.metadataAvailable = false;
        scheduler.schedule(durationNanos, () -> cluster.metadataAvailable = true);
      }
      case 7 -> {
        cluster.fencedBrokerIndexes.add(index);
        scheduler.schedule(durationNanos, () -> cluster.fencedBrokerIndexes.remove(index));
      }
      default -> {
        cluster.sendsHints = random.nextBoolean();
        topic.moveInterval(interval, index);
      }
    }
  }

  static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }

  static String toText(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  static String findKey(HashInterval interval) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "key-" + number)
        .filter(key -> interval.contains(Hashes.hashKey(toBytes(key))))
        .findFirst()
        .orElseThrow();
  }

  private HashInterval createRandomInterval() {
    HashInterval interval = HashInterval.ALL;
    for (int depth = random.nextInt(4); depth > 0; depth--) {
      interval = random.nextBoolean() ? interval.getLowerHalf() : interval.getUpperHalf();
    }
    return interval;
  }
}
