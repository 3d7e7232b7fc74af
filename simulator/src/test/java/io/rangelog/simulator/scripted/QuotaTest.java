package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A token gets its rate on one broker: no less, and no more than the burst above it. */
class QuotaTest {
  private static final int BYTES_PER_SECOND = 100_000;
  private static final int DURATION_SECONDS = 150;
  private static final int MAX_PRODUCER_COUNT = 1000;
  private static final byte[] KEY = {1};

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(1).setMaxProducerCount(MAX_PRODUCER_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final byte[] value = new byte[5 * BYTES_PER_SECOND];
  private SimulatedCluster cluster;
  private RangelogClient unlimited;
  private RangelogClient limited;

  @BeforeEach
  void startCluster() {
    new Random(1).nextBytes(value);
    cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    cluster.disableObservation();
    cluster.requireTokens(
        TokenTable.parse(
            """
            %s
            unlimited %s admin=* produce=* consume=* cluster-admin
            limited %s produce=* consume=* produce-rate=%d consume-rate=%4$d
            restricted %s admin=* produce=* consume=public
            """
                .formatted(
                    Tokens.VERSION_2_HEADER_PREFIX + "0".repeat(64),
                    Tokens.hashToken("unlimited"),
                    Tokens.hashToken("limited"),
                    BYTES_PER_SECOND,
                    Tokens.hashToken("restricted"))));
    cluster.addBroker();
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    unlimited = createClient("unlimited");
    limited = createClient("limited");
  }

  @Test
  void lookupsShareTheConsumeRate() {
    createTopic("parcels");
    waitForResult(waitForResult(unlimited.createProducerAsync("parcels")).trySend(KEY, value));
    long endNanos = scheduler.getNowNanos() + Duration.ofSeconds(DURATION_SECONDS).toNanos();
    int lookupCount = 0;

    for (; scheduler.getNowNanos() < endNanos && lookupCount < 100; lookupCount++) {
      assertThat(waitForResult(limited.getLatestAsync("parcels", KEY))).isPresent();
    }

    int expectedCount = DURATION_SECONDS * BYTES_PER_SECOND / value.length;
    assertThat(lookupCount).isBetween(expectedCount, expectedCount + 2);
  }

  @Test
  void lookupGetsATurnBesideConsumersOfABacklog() {
    createTopic("parcels");
    Producer producer = waitForResult(unlimited.createProducerAsync("parcels"));
    for (int count = 0; count < 200; count++) {
      waitForResult(producer.trySend(KEY, Arrays.copyOf(value, BYTES_PER_SECOND / 2)));
    }
    for (int count = 0; count < 2; count++) {
      waitForResult(
              limited.createConsumerAsync(
                  "parcels", StartPosition.earliest(), ConsumerOptions.createDefault()))
          .pollNow();
    }
    scheduler.runFor(Duration.ofSeconds(5).toNanos());

    assertThat(waitForResult(limited.getLatestAsync("parcels", new byte[] {2}))).isEmpty();
  }

  @Test
  void lookupNeedsTheConsumeRightOnItsTopic() {
    createTopic("parcels");
    createTopic("public");
    RangelogClient restricted = createClient("restricted");

    assertThat(waitForResult(restricted.getLatestAsync("public", KEY))).isEmpty();
    assertThatThrownBy(() -> waitForResult(restricted.getLatestAsync("parcels", KEY)))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void newConsumersShareTheRate() {
    createTopic("parcels");
    waitForResult(waitForResult(unlimited.createProducerAsync("parcels")).trySend(KEY, value));
    long endNanos = scheduler.getNowNanos() + Duration.ofSeconds(DURATION_SECONDS).toNanos();
    int recordCount = 0;

    for (; scheduler.getNowNanos() < endNanos && recordCount < 100; recordCount++) {
      Consumer consumer =
          waitForResult(
              limited.createConsumerAsync(
                  "parcels", StartPosition.earliest(), ConsumerOptions.createDefault()));
      while (consumer.pollNow().isEmpty()) {
        assertThat(scheduler.getNowNanos()).isLessThan(2 * endNanos);
        scheduler.runFor(Duration.ofMillis(50).toNanos());
      }
      consumer.close();
    }

    assertRateIsReached(recordCount);
  }

  @Test
  void newProduceConnectionsShareTheRate() {
    createTopic("parcels");
    long endNanos = scheduler.getNowNanos() + Duration.ofSeconds(DURATION_SECONDS).toNanos();
    int recordCount = 0;

    for (; scheduler.getNowNanos() < endNanos && recordCount < 100; recordCount++) {
      RangelogClient client = createClient("limited", "job-" + recordCount);
      waitForResult(waitForResult(client.createProducerAsync("parcels")).trySend(KEY, value));
    }

    assertRateIsReached(recordCount);
  }

  @Test
  void tokenThatFillsAShardWithGroupsLeavesRoomForAnother() {
    createTopic("parcels");
    int groupCount = 0;
    while (!joinGroup(limited, "run-" + groupCount).isCompletedExceptionally()) {
      groupCount++;
    }

    assertThat(joinGroup(limited, "run-" + groupCount).exceptionNow())
        .hasMessageContaining("GROUP_LIMIT_EXCEEDED");
    for (int index = 0; index < 20; index++) {
      assertThat(joinGroup(unlimited, "billing-" + index)).isCompleted();
    }
  }

  @Test
  void tokenThatFillsATopicWithProducerIdsLeavesRoomForAnother() {
    createTopic("parcels");
    int producerCount = 0;
    while (!sendWithId(unlimited, "run-" + producerCount).isCompletedExceptionally()) {
      assertThat(++producerCount).isLessThan(4 * MAX_PRODUCER_COUNT);
    }

    assertThat(sendWithId(limited, "billing").join()).isEqualTo(SendResult.APPENDED);
  }

  @Test
  void tokenGetsOnlyItsShareOfTheReserveOfProducerIds() {
    createTopic("parcels");

    assertThat(countAdmittedIds(unlimited, "run-")).isEqualTo(MAX_PRODUCER_COUNT);
    // On one broker, the share is a 24th of the free space.
    assertThat(countAdmittedIds(limited, "billing-")).isBetween(39, 41);
    assertThat(countAdmittedIds(unlimited, "later-run-")).isZero();
    assertThat(sendWithId(limited, "billing-0").join()).isEqualTo(SendResult.DUPLICATE);
  }

  private int countAdmittedIds(RangelogClient client, String prefix) {
    int producerCount = 0;
    while (!sendWithId(client, prefix + producerCount).isCompletedExceptionally()) {
      assertThat(++producerCount).isLessThan(4 * MAX_PRODUCER_COUNT);
    }
    return producerCount;
  }

  private CompletableFuture<SendResult> sendWithId(RangelogClient client, String producerId) {
    CompletableFuture<SendResult> result =
        waitForResult(client.createProducerAsync("parcels", producerId))
            .trySend(/* sequence= */ 0, KEY, KEY, List.of());
    assertThat(scheduler.runUntil(result::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return result;
  }

  @Test
  void commitThatRacesWithARefusalReportsItsReason() {
    createTopic("parcels");
    GroupConsumer worker =
        waitForResult(limited.joinGroupAsync("parcels", "billing", GroupOptions.createDefault()));
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    GroupBatch batch = worker.pollNow();
    List<CompletableFuture<Boolean>> commits = new ArrayList<>();
    network.addObserver(
        new FrameObserver() {
          @Override
          public void onDeliver(Frame frame) {
            if (frame.getDestinationHost().equals("limited")) {
              commits.add(worker.commitAsync(batch));
            }
          }
        });
    String text =
        "%s%s\nlimited %s consume=* groups=other"
            .formatted(Tokens.VERSION_2_HEADER_PREFIX, "0".repeat(64), Tokens.hashToken("limited"));

    cluster.getBroker(0).getRunningBroker().broker().replaceTokens(TokenTable.parse(text));
    scheduler.runFor(Duration.ofSeconds(10).toNanos());

    assertThat(commits)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allSatisfy(
            commit -> assertThat(commit.exceptionNow()).hasMessageContaining("PERMISSION_DENIED"));
  }

  private CompletableFuture<?> joinGroup(RangelogClient client, String group) {
    CompletableFuture<?> result =
        client
            .joinGroupAsync("parcels", group, GroupOptions.createDefault())
            .thenCompose(GroupConsumer::closeAsync);
    assertThat(scheduler.runUntil(result::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return result;
  }

  @Test
  void onlyAClusterAdminLearnsWhichTokensLackIsolation() {
    assertThat(
            waitForResult(unlimited.getAdmin().getClusterStatusAsync())
                .getTokensWithoutIsolationList())
        .containsExactly("unlimited", "limited", "restricted");
    assertThat(
            waitForResult(limited.getAdmin().getClusterStatusAsync())
                .getTokensWithoutIsolationList())
        .isEmpty();
  }

  @Test
  void producersOfManyTopicsReachTheRate() {
    List<Producer> producers = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      createTopic("topic-" + index);
      producers.add(waitForResult(limited.createProducerAsync("topic-" + index)));
    }
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();

    producers.forEach(producer -> sendRepeatedly(producer, sends));
    scheduler.runFor(Duration.ofSeconds(DURATION_SECONDS).toNanos());

    assertThat(sends).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertRateIsReached((int) sends.stream().filter(CompletableFuture::isDone).count());
  }

  @Test
  void forwardedProducerReachesTheRate() {
    createTopic("parcels");
    cluster.addBroker();
    scheduler.runFor(Duration.ofSeconds(10).toNanos());
    Producer producer =
        waitForResult(createClient("limited", "remote").createProducerAsync("parcels"));
    waitForResult(producer.trySend(KEY, KEY));
    scheduler.runFor(Duration.ofSeconds(1).toNanos());
    listConnections(ConnectionKind.CLIENT_PRODUCE)
        .forEach(direct -> network.blockLink("remote", direct.serverHost()));
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();

    sendRepeatedly(producer, sends);
    scheduler.runFor(Duration.ofSeconds(DURATION_SECONDS).toNanos());

    assertThat(listConnections(ConnectionKind.PEER_FORWARDING)).isNotEmpty();
    assertThat(sends).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertRateIsReached((int) sends.stream().filter(CompletableFuture::isDone).count());
  }

  private List<ConnectionInfo> listConnections(ConnectionKind kind) {
    return network.listConnections().stream()
        .filter(connection -> connection.hello().getKind() == kind)
        .toList();
  }

  @Test
  void produceQuotaDoesNotDelayTheEndOfAnotherTopic() {
    createTopic("input");
    createTopic("output");
    Producer producer = waitForResult(limited.createProducerAsync("output"));
    for (int count = 0; count < 16; count++) {
      var _ = producer.trySend(KEY, value);
    }
    scheduler.runFor(Duration.ofSeconds(1).toNanos());
    long startNanos = scheduler.getNowNanos();

    waitForResult(limited.resolveCursorAsync("input", StartPosition.latest()));

    assertThat(Duration.ofNanos(scheduler.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(500));
  }

  private void sendRepeatedly(Producer producer, List<CompletableFuture<SendResult>> sends) {
    CompletableFuture<SendResult> send = producer.trySend(KEY, value);
    sends.add(send);
    var _ = send.thenRun(() -> sendRepeatedly(producer, sends));
  }

  private void assertRateIsReached(int recordCount) {
    int expectedCount = DURATION_SECONDS * BYTES_PER_SECOND / value.length;
    assertThat(recordCount).isBetween(expectedCount - 3, expectedCount + 2);
  }

  private void createTopic(String topic) {
    waitForResult(
        unlimited.getAdmin().createTopicAsync(topic, 1, TopicSettings.getDefaultInstance()));
  }

  private RangelogClient createClient(String token) {
    return createClient(token, token);
  }

  private RangelogClient createClient(String token, String hostName) {
    return new ClientHost(
            scheduler,
            network,
            hostName,
            ClientConfig.createBuilder(scenario.getSeedAddresses())
                .setSecurity(ClientSecurity.createTls(null).withToken(token)))
        .getSession()
        .client();
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return future.join();
  }
}
