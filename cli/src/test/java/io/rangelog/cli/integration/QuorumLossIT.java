package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Promise 5 on six broker processes: a range without a quorum delays only its own keys. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QuorumLossIT {
  private static final String SIBLING_KEY = findKey(HashInterval.ALL.getLowerHalf());
  private static final String CHILD_KEY = findKey(HashInterval.ALL.getUpperHalf());

  /** Longer than every failure detection timeout, so that a recovery is attempted. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(4);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;

  private final Map<String, List<String>> sentValues = createValuesByKey();
  private final Map<String, List<String>> receivedValues = createValuesByKey();

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void splitChildWithoutQuorumIsDelayedWhileItsSiblingServes() throws Exception {
    CLUSTER.startCluster(directory, 6);
    waitUntil(
        "the shards have grown from the three founders to five members",
        () ->
            CLUSTER
                .runCommand("cluster status --json")
                .parseOutput()
                .get("shards")
                .valueStream()
                .allMatch(shard -> shard.get("members").size() == 5));
    CLUSTER.runCommand("topic create parcels --ranges 1 --no-autoscale");
    try (RangelogClient client = CLUSTER.connectClient();
        Consumer consumer = client.createConsumer("parcels", StartPosition.earliest())) {
      Producer producer = client.createProducer("parcels");
      sendAndReceive(producer, consumer, CHILD_KEY);
      sendAndReceive(producer, consumer, SIBLING_KEY);
      CLUSTER.runCommand("topic split parcels --count 1");
      CLUSTER.runCommand("topic handoff parcels --key " + SIBLING_KEY + " --to 0,1,2");
      CLUSTER.runCommand("topic handoff parcels --key " + CHILD_KEY + " --to 3,4,5");
      sendAndReceive(producer, consumer, CHILD_KEY);
      List<String> childValuesBeforeOutage = List.copyOf(sentValues.get(CHILD_KEY));

      // Followers stop first: with two of them alive, a recovery could move the child away.
      CLUSTER.getBroker(5).pause();
      CLUSTER.getBroker(4).pause();
      CLUSTER.getBroker(5).kill();
      CLUSTER.getBroker(4).kill();
      List<CompletableFuture<SendResult>> delayedSends = new ArrayList<>();
      long startNanos = System.nanoTime();
      while (delayedSends.size() < 20
          || System.nanoTime() - startNanos < OUTAGE_DURATION.toNanos()) {
        delayedSends.add(sendRecord(producer, CHILD_KEY));
        sendAndReceive(producer, consumer, SIBLING_KEY);
      }
      try (RangelogClient newClient = CLUSTER.connectClient()) {
        sendAndReceive(newClient.createProducer("parcels"), consumer, SIBLING_KEY);
      }
      assertThat(delayedSends).noneMatch(CompletableFuture::isDone);
      assertThat(receivedValues.get(CHILD_KEY)).isEqualTo(childValuesBeforeOutage);
      CLUSTER
          .tryCommand("consume parcels --until-end --timeout 1s", "")
          .requireFailure("TIMEOUT", "");

      CLUSTER.startMissingBrokers(6);
      sendAndReceive(producer, consumer, CHILD_KEY);
      assertThat(delayedSends).allMatch(send -> send.join() == SendResult.APPENDED);
      assertThat(receivedValues).isEqualTo(sentValues);
    }
    List<String> lines = CLUSTER.runCommand("consume parcels --until-end").getOutputLines();
    sentValues.forEach(
        (key, values) ->
            assertThat(lines)
                .filteredOn(line -> line.contains('"' + key + '"'))
                .isEqualTo(values.stream().map(v -> NumberedRecords.formatLine(key, v)).toList()));
  }

  private CompletableFuture<SendResult> sendRecord(Producer producer, String key) {
    String value = Integer.toString(sentValues.get(key).size());
    sentValues.get(key).add(value);
    return producer.send(key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  private void sendAndReceive(Producer producer, Consumer consumer, String key) throws Exception {
    assertThat(sendRecord(producer, key).get()).isEqualTo(SendResult.APPENDED);
    waitUntil(
        "all records of " + key + " are received",
        () -> {
          for (ConsumerRecord record : consumer.pollNow()) {
            receivedValues
                .get(new String(record.getKey(), UTF_8))
                .add(new String(record.getValue(), UTF_8));
          }
          return receivedValues.get(key).size() >= sentValues.get(key).size();
        });
  }

  private static Map<String, List<String>> createValuesByKey() {
    return Map.of(SIBLING_KEY, new ArrayList<>(), CHILD_KEY, new ArrayList<>());
  }

  private static String findKey(HashInterval interval) {
    return IntStream.range(0, 100)
        .mapToObj(NumberedRecords::getKey)
        .filter(key -> interval.contains(Hashes.hashKey(key.getBytes(UTF_8))))
        .findFirst()
        .orElseThrow();
  }
}
