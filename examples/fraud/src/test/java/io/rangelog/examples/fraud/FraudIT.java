package io.rangelog.examples.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.examples.testing.ExampleFixture;
import io.rangelog.examples.testing.ExampleProcess;
import io.rangelog.protocol.proto.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Worker processes and one broker process. */
@Timeout(300)
class FraudIT {
  private static final int PARCEL_COUNT = 200;

  private ExampleFixture fixture;
  private RangelogClient client;
  private Producer routes;
  private Producer scans;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    fixture = new ExampleFixture(directory);
    fixture.getCluster().startBrokers(1);
    client = RangelogClient.connect(fixture.getCluster().getBootstrap());
    fixture.getCluster().waitUntilReady();
    Stream.of(
            FraudWorker.ROUTES,
            FraudWorker.SCANS,
            FraudWorker.ALERTS,
            FraudWorker.CHANGELOG,
            FraudWorker.DEAD_LETTERS)
        .forEach(client.getAdmin()::createTopic);
    routes = client.createProducer(FraudWorker.ROUTES);
    scans = client.createProducer(FraudWorker.SCANS);
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    fixture.close();
  }

  @Test
  void eachAlertIsStoredOnceAndInOrderWhileWorkersJoinDieAndPause() throws Exception {
    ExampleProcess first = startWorker();
    sendToEachParcel(scans, "early");
    sendToEachParcel(routes, "ams,ber");
    sendToEachParcel(scans, "ams");
    sendToEachParcel(scans, "not a hub");
    waitForAlerts(1);

    ExampleProcess second = startWorker();
    waitUntilStable(2);
    sendToEachParcel(scans, "scaled");
    first.killProcess();
    sendToEachParcel(scans, "killed");
    waitForAlerts(3);

    startWorker();
    waitUntilStable(2);
    ExampleProcess.sendSignal(second.process().pid(), "STOP");
    sendToEachParcel(scans, "paused");
    waitForAlerts(4);
    ExampleProcess.sendSignal(second.process().pid(), "CONT");
    waitUntilStable(2);
    sendToEachParcel(scans, "resumed");
    sendToEachParcel(scans, "delivered");

    ExampleFixture.waitUntil(
        "all states are deleted",
        () ->
            readValues(FraudWorker.CHANGELOG).values().stream()
                .allMatch(values -> values.getLast().isEmpty()));
    waitForAlerts(5);
    assertThat(readValues(FraudWorker.ALERTS).values())
        .hasSize(PARCEL_COUNT)
        .containsOnly(List.of("early", "scaled", "killed", "paused", "resumed"));
    assertThat(readValues(FraudWorker.DEAD_LETTERS).values())
        .hasSize(PARCEL_COUNT)
        .containsOnly(List.of("not a hub"));
  }

  @Test
  void oldParcelsAreRewrittenAndAnExpiredChangelogStopsTheWorker() throws Exception {
    client
        .getAdmin()
        .alterTopic(
            FraudWorker.CHANGELOG, TopicSettings.newBuilder().setRetentionMillis(6_000).build());
    sendToEachParcel(routes, "ams");
    Instant startTime = Instant.now();
    try (RangelogClient workerClient =
        RangelogClient.connect(fixture.getCluster().getBootstrap())) {
      Thread.ofPlatform()
          .start(() -> FraudWorker.runWorker(workerClient, createStore(workerClient)));
      ExampleFixture.waitUntil("the first changes have expired", () -> isExpired(startTime));
      assertThat(readValues(FraudWorker.CHANGELOG)).hasSize(PARCEL_COUNT);
    }

    ExampleFixture.waitUntil(
        "all changes have expired", () -> readValues(FraudWorker.CHANGELOG).isEmpty());

    assertThatThrownBy(() -> FraudWorker.runWorker(client, createStore(client)))
        .hasMessageContaining("may lack some parcels");
  }

  private static ParcelStore createStore(RangelogClient storeClient) {
    return new ParcelStore(storeClient, Duration.ofSeconds(1), /* acceptsLostState= */ false);
  }

  private ExampleProcess startWorker() throws IOException {
    return fixture.startProcess(FraudWorker.class, fixture.getCluster().getBootstrap());
  }

  private static void sendToEachParcel(Producer producer, String value) {
    for (int index = 0; index < PARCEL_COUNT; index++) {
      var _ = producer.send(("P-" + index).getBytes(UTF_8), value.getBytes(UTF_8));
    }
    producer.flush();
  }

  private void waitForAlerts(int countPerParcel) throws Exception {
    ExampleFixture.waitUntil(
        countPerParcel + " alerts per parcel",
        () ->
            readValues(FraudWorker.ALERTS).values().stream().mapToInt(List::size).sum()
                >= countPerParcel * PARCEL_COUNT);
  }

  private void waitUntilStable(int workerCount) throws Exception {
    ExampleFixture.waitUntil(
        workerCount + " workers have keys",
        () -> {
          GroupDescription group =
              client.getGroupAdmin().describeGroup(FraudWorker.ROUTES, FraudWorker.GROUP);
          return group.workers().size() == workerCount && !group.rebalancing();
        });
  }

  private boolean isExpired(Instant time) {
    try {
      readValues(FraudWorker.CHANGELOG, StartPosition.at(time));
      return false;
    } catch (RangelogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
      return true;
    }
  }

  /** Starts again if retention overtakes the read. */
  private Map<String, List<String>> readValues(String topic) {
    try {
      return readValues(topic, StartPosition.earliest());
    } catch (RangelogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
      return readValues(topic);
    }
  }

  private Map<String, List<String>> readValues(String topic, StartPosition start) {
    Map<String, List<String>> valuesByKey = new HashMap<>();
    try (Consumer consumer =
        client.createConsumer(topic, start, ConsumerOptions.createDefault().withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          valuesByKey
              .computeIfAbsent(new String(record.getKey(), UTF_8), _ -> new ArrayList<>())
              .add(new String(record.getValue(), UTF_8));
        }
      }
    }
    return valuesByKey;
  }
}
