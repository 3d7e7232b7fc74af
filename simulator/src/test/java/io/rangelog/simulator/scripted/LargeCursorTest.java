package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A cursor has more steps than one Locate request or one session may have. */
class LargeCursorTest {
  private static final String TOPIC = "parcels";
  private static final int STEP_COUNT = 70_000;
  private static final long HASHES_PER_STEP = Long.divideUnsigned(-1, STEP_COUNT);
  private static final int KEY_COUNT = 200;

  private final SimulationScenario scenario = new RunBuilder(1).setBrokerCount(1).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());

  @Test
  void consumerReadsEachKeyFromItsOwnPosition() {
    RangelogClient client = startCluster();
    Producer producer = waitForResult(client.createProducerAsync(TOPIC));
    TopicCursor early = resolveLatest(client);
    sendRecords(producer, "first");
    TopicCursor late = resolveLatest(client);
    sendRecords(producer, "second");
    IntervalMap<Long> positions = new IntervalMap<>(late.positions());
    for (long step = 0; step < STEP_COUNT; step += 2) {
      long firstHash = step * HASHES_PER_STEP;
      positions.put(
          new HashInterval(firstHash, firstHash + HASHES_PER_STEP - 1),
          early.positions().get(firstHash));
    }
    assertThat(positions.getStepCount()).isEqualTo(STEP_COUNT);

    Consumer consumer =
        waitForResult(
            client.createConsumerAsync(
                TOPIC,
                StartPosition.after(
                    Cursor.parse(CursorCodec.encode(late.withPositions(positions)))),
                ConsumerOptions.createDefault()));
    List<String> values = readValues(consumer);
    network.resetConnections(_ -> true);
    sendRecords(producer, "third");
    values.addAll(readValues(consumer));

    for (int index = 0; index < KEY_COUNT; index++) {
      String key = formatKey(index);
      long step = Long.divideUnsigned(Hashes.hashKey(key.getBytes(UTF_8)), HASHES_PER_STEP);
      assertThat(values)
          .filteredOn(value -> value.startsWith(key))
          .isEqualTo(
              List.of(key + "first", key + "second", key + "third").subList((int) step % 2, 3));
    }
  }

  private RangelogClient startCluster() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    cluster.disableObservation();
    cluster.addBroker();
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    RangelogClient client =
        new ClientHost(
                scheduler,
                network,
                "client",
                ClientConfig.createBuilder(scenario.getSeedAddresses()))
            .getSession()
            .client();
    waitForResult(client.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    return client;
  }

  private TopicCursor resolveLatest(RangelogClient client) {
    return CursorCodec.decode(
        waitForResult(client.resolveCursorAsync(TOPIC, StartPosition.latest())).toBytes());
  }

  private void sendRecords(Producer producer, String suffix) {
    CompletableFuture<?>[] sends = new CompletableFuture<?>[KEY_COUNT];
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = formatKey(index);
      sends[index] = producer.trySend(key.getBytes(UTF_8), (key + suffix).getBytes(UTF_8));
    }
    waitForResult(CompletableFuture.allOf(sends));
  }

  private List<String> readValues(Consumer consumer) {
    List<String> values = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      scheduler.runFor(Duration.ofMillis(100).toNanos());
      consumer.pollNow().forEach(record -> values.add(new String(record.getValue(), UTF_8)));
    }
    return values;
  }

  private static String formatKey(int index) {
    return "key-" + index + ".";
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return future.join();
  }
}
