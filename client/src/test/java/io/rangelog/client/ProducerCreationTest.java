package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A new producer finds the topic that has its name when the creation begins. */
class ProducerCreationTest {
  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  void burstOfCreationsSharesLookupsOnlyWithinTheirLease() {
    for (int count = 0; count < 1000; count++) {
      simulation.createProducer();
    }

    assertThat(simulation.cluster.controlRequests).hasSizeLessThan(100);

    simulation.scheduler.runFor(Limits.NAME_LEASE_NANOS);
    FakeTopic recreated = simulation.cluster.createTopic(TOPIC);
    sendRecord(simulation.createProducer());

    assertThat(recreated.listValues()).containsExactly("value");
  }

  @Test
  void producerDoesNotShareALookupThatWasAnsweredBeforeItsCreation() {
    CompletableFuture<Producer> earlier = simulation.client.createProducerAsync(TOPIC);
    simulation.runUntil(() -> !simulation.cluster.controlRequests.isEmpty());
    assertThat(earlier).isNotDone();
    FakeTopic recreated = simulation.cluster.createTopic(TOPIC);

    sendRecord(simulation.createProducer());

    assertThat(recreated.listValues()).containsExactly("value");
  }

  @Test
  void producersOfAKnownTopicWaitOnceForUnavailableMetadata() {
    simulation.createProducer();
    simulation.cluster.metadataAvailable = false;
    long startNanos = simulation.scheduler.getNowNanos();

    for (int count = 0; count < 100; count++) {
      sendRecord(simulation.createProducer());
    }

    assertThat(simulation.scheduler.getNowNanos() - startNanos)
        .isLessThan(TimeUnit.SECONDS.toNanos(5));
  }

  @Test
  void burstOfCreationsWithoutMetadataSharesProbes() {
    simulation.createProducer();
    simulation.cluster.metadataAvailable = false;

    for (int count = 0; count < 1000; count++) {
      simulation.createProducer();
    }

    assertThat(simulation.cluster.produceConnections).hasSizeLessThan(100);
  }

  /** A forgotten topic is terminated, so its producer fails without a request. */
  @Test
  void deletedTopicsAreForgottenWithoutAFurtherSend() {
    Producer liveProducer = simulation.createProducer();
    List<Producer> producers = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      String name = "temporary-" + index;
      simulation.cluster.createTopic(name);
      producers.add(simulation.awaitResult(simulation.client.createProducerAsync(name)));
      simulation.cluster.topics.remove(name);
      simulation.runForMillis(100);
    }
    sendRecord(liveProducer);
    simulation.cluster.metadataAvailable = false;

    List<CompletableFuture<SendResult>> sends =
        producers.stream().map(producer -> producer.send(new byte[1], new byte[1])).toList();
    simulation.runForMillis(100);

    assertThat(sends).filteredOn(send -> !send.isCompletedExceptionally()).hasSizeLessThan(100);
  }

  @Test
  void producerDoesNotFallBackToADeletedTopic() {
    simulation.createProducer();
    FakeTopic recreated = simulation.cluster.createTopic(TOPIC);
    simulation.cluster.metadataAvailable = false;

    CompletableFuture<Producer> creation = simulation.client.createProducerAsync(TOPIC);
    simulation.runForMillis(5000);
    assertThat(creation).isNotDone();
    simulation.cluster.metadataAvailable = true;
    sendRecord(simulation.awaitResult(creation));

    assertThat(recreated.listValues()).containsExactly("value");
  }

  @Test
  void producerFallsBackToATopicWhoseStreamsHaveMoved() {
    simulation.topic.moveInterval(HashInterval.ALL, 0);
    simulation.createProducer();
    simulation.topic.moveInterval(HashInterval.ALL, 1);
    simulation.cluster.metadataAvailable = false;

    sendRecord(simulation.createProducer());

    assertThat(simulation.topic.listValues()).containsExactly("value");
  }

  private void sendRecord(Producer producer) {
    simulation.awaitResult(producer.send(toBytes(LOWER_KEY), toBytes("value")));
  }
}
