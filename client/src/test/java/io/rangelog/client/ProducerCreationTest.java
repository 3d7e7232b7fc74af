package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Limits;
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

  private void sendRecord(Producer producer) {
    simulation.awaitResult(producer.send(toBytes(LOWER_KEY), toBytes("value")));
  }
}
