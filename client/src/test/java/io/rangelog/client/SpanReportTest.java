package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each broker stores a part of a gapless producer's sequences, and must still keep few spans. */
class SpanReportTest {
  private static final String PRODUCER_NAME = "outbox";

  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  void repeatsDoNotCutTheReportedSpan() {
    openConnections();
    SequencedProducer producer = createProducer();
    for (int sequence = 0; sequence < 10_000; sequence++) {
      sendSequence(producer, sequence);
      if (sequence % 4 == 3) {
        sendSequence(producer, simulation.random.nextInt(sequence));
        simulation.scheduler.runFor(100_000);
      }
    }
    simulation.runForMillis(100);

    assertThat(listKnownSequences()).hasSize(2).allMatch(set -> set.findNextAbsent(0) > 9000);
  }

  @Test
  void flushReportsTheLastRecordsOfEachProcess() {
    openConnections();
    sendFromThreeProcesses();

    assertThat(listKnownSequences()).map(SpanSet::toString).containsOnly("[0..7499]");
  }

  /** Records that were sent before a connection opened are not reported on it. */
  @Test
  void coldClientReportsEverythingAfterItsFirstBurst() {
    sendFromThreeProcesses();

    assertThat(listKnownSequences()).isNotEmpty().allMatch(set -> set.findNextAbsent(3000) == 7500);
  }

  private void sendFromThreeProcesses() {
    for (int firstSequence : List.of(0, 3000, 4500)) {
      SequencedProducer producer = createProducer();
      for (int sequence = firstSequence; sequence < firstSequence + 3000; sequence++) {
        sendSequence(producer, sequence);
      }
      simulation.awaitResult(producer.flushAsync());
    }
    simulation.runForMillis(100);
  }

  @Test
  void producerWithGapsShowsThatItIsEstablished() {
    SequencedProducer producer = createProducer();
    simulation.awaitResult(producer.trySend(10, toBytes(ClientSimulation.LOWER_KEY), toBytes("v")));
    simulation.awaitResult(producer.trySend(20, toBytes(ClientSimulation.UPPER_KEY), toBytes("v")));

    assertThat(simulation.cluster.produceConnections)
        .map(connection -> connection.isLastProducerEstablished)
        .containsExactlyInAnyOrder(false, true);
  }

  @Test
  void recordsThatARestoreDroppedAreNotReported() {
    openConnections();
    SequencedProducer producer = createProducer();
    sendAndFlush(producer, 0, 100);

    restoreEmptyTopic();
    sendAndFlush(producer, 100, 200);

    assertThat(listKnownSequences()).hasSize(2).allMatch(set -> set.getFirst(0) >= 100);
  }

  @Test
  void recordsThatARestoreDroppedAreNotReportedToANewAddress() {
    openConnections();
    SequencedProducer producer = createProducer();
    sendAndFlush(producer, 0, 100);

    restoreEmptyTopic();
    getTopic().moveInterval(HashInterval.ALL, 2);
    sendAndFlush(producer, 100, 150);
    sendAndFlush(producer, 150, 200);
    simulation.runForMillis(3000);
    sendAndFlush(producer, 200, 300);

    assertThat(listKnownSequences()).map(SpanSet::toString).containsExactly("[100..299]");
    List<ProducerSummary> summaries = simulation.cluster.produceConnections.get(0).summaries;
    assertThat(summaries.get(summaries.size() - 1).sequences()).hasToString("[200..299]");
  }

  @Test
  void recordsThatARestoreWithMemoryDroppedAreNotReported() {
    getTopic().lossEpoch = 9;
    openConnections();
    SequencedProducer producer = createProducer();
    sendAndFlush(producer, 0, 100);

    getTopic().storedSequences.clear();
    getTopic().lossEpoch = 5;
    getTopic().minReportedLossEpoch = 5;
    simulation.cluster.produceConnections.clear();
    simulation.network.resetConnections(connection -> true);
    sendAndFlush(producer, 100, 200);
    sendAndFlush(producer, 200, 300);
    sendAndFlush(producer, 300, 400);

    assertThat(listKnownSequences())
        .hasSize(2)
        .allMatch(set -> set.getFirst(0) >= 100 && set.findNextAbsent(200) >= 300);
  }

  @Test
  void spansSurviveANewConnectionToTheSameProcess() {
    openConnections();
    SequencedProducer producer = createProducer();
    sendAndFlush(producer, 0, 100);

    simulation.cluster.produceConnections.clear();
    simulation.network.resetConnections(connection -> true);
    sendAndFlush(producer, 100, 200);

    assertThat(listKnownSequences()).map(SpanSet::toString).containsExactly("[0..199]", "[0..199]");
  }

  @Test
  void spansSurviveTheFirstConnectionToAnotherLeader() {
    openConnections();
    SequencedProducer producer = createProducer();
    sendAndFlush(producer, 0, 100);

    getTopic().moveInterval(ClientSimulation.UPPER_HALF.getUpperHalf(), 2);
    sendAndFlush(producer, 100, 200);
    sendAndFlush(producer, 200, 300);
    simulation.runForMillis(3000);
    sendAndFlush(producer, 300, 400);

    assertThat(listKnownSequences()).hasSize(3).map(SpanSet::toString).containsOnly("[0..399]");
  }

  private void sendAndFlush(SequencedProducer producer, int firstSequence, int endSequence) {
    for (int sequence = firstSequence; sequence < endSequence; sequence++) {
      sendSequence(producer, sequence);
    }
    simulation.awaitResult(producer.flushAsync());
    simulation.runForMillis(100);
  }

  /** A restore restarts every broker. */
  private void restoreEmptyTopic() {
    getTopic().storedSequences.clear();
    simulation.cluster.produceConnections.clear();
    for (int index = 0; index < simulation.brokers.length; index++) {
      simulation.brokers[index].crash();
      simulation.startBroker(index);
    }
  }

  @Test
  void duplicateAfterAnAcceptedLossIsNotReported() {
    getTopic().lossEpoch = 1;
    openConnections();
    SequencedProducer producer = createProducer();
    // The rows of the old scope still list the lost records.
    simulation.cluster.forcedOutcome = ProduceOutcome.DUPLICATE;
    for (int sequence = 0; sequence < 100; sequence++) {
      sendSequence(producer, sequence);
    }
    simulation.awaitResult(producer.flushAsync());
    simulation.runForMillis(100);

    assertThat(listKnownSequences()).hasSize(2).allMatch(SpanSet::isEmpty);
  }

  @Test
  void producerWithGapsReportsWhenNothingIsUnresolved() {
    SequencedProducer producer = createProducer();
    for (int sequence = 0; sequence <= 1000; sequence += 10) {
      sendSequence(producer, sequence);
    }
    simulation.runForMillis(100);

    assertThat(simulation.cluster.produceConnections)
        .map(connection -> connection.summaries.get(connection.summaries.size() - 1))
        .map(ProducerSummary::lowestUnresolvedSequence)
        .containsExactly(1001L, 1001L);
  }

  @Test
  void interleavedAutomaticProducersGiveEachBrokerOneSectionAndOneSpanEach() {
    List<Producer> producers = List.of(simulation.createProducer(), simulation.createProducer());
    for (int i = 0; i < 1000; i++) {
      assertThat(producers.get(i % 2).trySend(toBytes("key-" + i), toBytes("v"))).isNotDone();
    }
    simulation.runForMillis(100);

    assertThat(simulation.cluster.produceConnections)
        .hasSize(2)
        .allSatisfy(
            connection -> {
              assertThat(connection.summaries).hasSize(2);
              assertThat(connection.maxSpanCount).isEqualTo(1);
            });
  }

  @Test
  void waitingRecordsOfAnAutomaticProducerAreNoGaps() {
    Producer producer = simulation.createProducer();
    getTopic().stalledIntervals.put(HashInterval.ALL.getLowerHalf(), true);
    for (int index = 0; index < 500; index++) {
      for (String key : List.of(ClientSimulation.LOWER_KEY, ClientSimulation.UPPER_KEY)) {
        assertThat(producer.trySend(toBytes(key), toBytes("v"))).isNotDone();
      }
      simulation.runForMillis(10);
    }
    CompletableFuture<Void> flush = producer.flushAsync();
    simulation.runForMillis(100);

    assertThat(flush).isNotDone();
    assertThat(simulation.cluster.produceConnections)
        .allMatch(connection -> connection.maxSpanCount < 5);
    getTopic().stalledIntervals.put(HashInterval.ALL.getLowerHalf(), null);
    simulation.awaitResult(flush);
    assertThat(getTopic().listValues()).hasSize(1000);
  }

  /** A record that is sent before a connection opens is never reported. */
  private void openConnections() {
    Producer producer = simulation.createProducer();
    for (String key : List.of(ClientSimulation.LOWER_KEY, ClientSimulation.UPPER_KEY)) {
      simulation.awaitResult(producer.trySend(toBytes(key), toBytes("v")));
    }
    simulation.runForMillis(100);
  }

  private FakeTopic getTopic() {
    return simulation.cluster.topics.get(TOPIC);
  }

  private SequencedProducer createProducer() {
    return simulation.awaitResult(simulation.client.createProducerAsync(TOPIC, PRODUCER_NAME));
  }

  private List<SpanSet> listKnownSequences() {
    return simulation.cluster.produceConnections.stream()
        .map(connection -> connection.knownSequences.get(ProducerId.fromName(PRODUCER_NAME)))
        .toList();
  }

  private static void sendSequence(SequencedProducer producer, long sequence) {
    assertThat(producer.trySend(sequence, toBytes("key-" + sequence), toBytes("v"))).isNotDone();
  }
}
