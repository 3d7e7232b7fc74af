package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.produce.SequenceAccess;
import io.rangelog.client.produce.StoredSequences;
import io.rangelog.protocol.SpanSet;
import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What the Kafka listener reads from, and reports to, the producer tables. */
@Execution(ExecutionMode.CONCURRENT)
class SequenceLookupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @SeededTest
  void lookupJoinsAllLeadersAlsoFromOutdatedRoutes(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 6);
    SequencedProducer idleProducer = cluster.createProducer(cluster.createHost());
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.handOff(Keys.UPPER, List.of(3, 4, 5));
    cluster.sendRecord(10, Keys.LOWER);
    cluster.sendRecord(11, Keys.UPPER);
    cluster.sendRecord(20, Keys.UPPER);

    assertThat(lookUpSequences(cluster, idleProducer, SpanSet.MAX_VALUE))
        .isEqualTo(new StoredSequences(createSpans(10, 11, 20), 0, 0, /* isComplete= */ true));
    assertThat(lookUpSequences(cluster, idleProducer, 11).spans()).isEqualTo(createSpans(10));
  }

  @SeededTest
  void lookupWithoutOneLeaderIsIncomplete(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 6);
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.handOff(Keys.UPPER, List.of(3, 4, 5));
    cluster.sendRecord(10, Keys.LOWER);
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    cluster.getBrokers(List.of(4, 5)).forEach(BrokerHost::crash);

    assertThat(lookUpSequences(cluster, producer, SpanSet.MAX_VALUE))
        .isEqualTo(new StoredSequences(createSpans(10), 0, 0, /* isComplete= */ false));
  }

  @SeededTest
  void pagesCoverAllSpans(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    int[] sequences = IntStream.range(0, 600).map(index -> 2 * index).toArray();
    for (int sequence : sequences) {
      var _ = UncheckedCluster.startSend(producer, sequence, Keys.LOWER);
    }
    cluster.await(producer.flushAsync());

    StoredSequences stored = lookUpSequences(cluster, producer, SpanSet.MAX_VALUE);
    assertThat(stored.spans().getSpanCount()).isEqualTo(256);
    while (stored.startSequence() > 0) {
      stored = stored.addEarlierPage(lookUpSequences(cluster, producer, stored.startSequence()));
    }
    assertThat(stored.spans()).isEqualTo(createSpans(sequences));
  }

  @SeededTest
  void retiredRangeBecomesOneSpan(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    cluster.await(UncheckedCluster.startSend(producer, 100, Keys.LOWER));
    cluster.await(UncheckedCluster.startSend(producer, 300, Keys.LOWER));
    SpanSet retired = new SpanSet();
    retired.add(0, 399);
    ((SequenceAccess) producer).reportSequences(retired);
    cluster.await(UncheckedCluster.startSend(producer, 500, Keys.LOWER));

    SpanSet expected = createSpans(500);
    expected.add(0, 399);
    assertThat(lookUpSequences(cluster, producer, SpanSet.MAX_VALUE).spans()).isEqualTo(expected);
    assertThat(cluster.sendRecord(200, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }

  @SeededTest
  void reportedSpanAboveARecordIsCommittedWithItInEachStream(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 6);
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.handOff(Keys.UPPER, List.of(3, 4, 5));
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    ((SequenceAccess) producer).reportSequences(createSpans(900, 901));
    cluster.await(UncheckedCluster.startSend(producer, 100, Keys.UPPER));
    cluster.await(UncheckedCluster.startSend(producer, 101, Keys.LOWER));
    cluster.getBrokers(List.of(4, 5)).forEach(BrokerHost::crash);

    assertThat(lookUpSequences(cluster, producer, SpanSet.MAX_VALUE).spans().toString())
        .contains("101", "900..901");
  }

  @SeededTest
  void lookupAfterAnAcceptedLossReadsTheRowsOfItsScope(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 9);
    List<Integer> replicaIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.UPPER, replicaIds);
    cluster.destroyAndAccept(replicaIds);
    cluster.runForSeconds(10);
    cluster.sendRecord(7, Keys.UPPER);

    assertThat(
            lookUpSequences(
                cluster, cluster.createProducer(cluster.createHost()), SpanSet.MAX_VALUE))
        .isEqualTo(new StoredSequences(createSpans(7), 0, 0, /* isComplete= */ true));
  }

  @SeededTest
  void lookupInADeletedTopicFails(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    cluster.await(cluster.getAdmin().deleteTopicAsync(UncheckedCluster.TOPIC));
    cluster.runForSeconds(10);

    assertThatThrownBy(() -> lookUpSequences(cluster, producer, SpanSet.MAX_VALUE))
        .hasMessageContaining("TOPIC_NOT_FOUND");
  }

  private static StoredSequences lookUpSequences(
      UncheckedCluster cluster, SequencedProducer producer, long endSequence) {
    return cluster.await(((SequenceAccess) producer).lookUpSequences(endSequence, TIMEOUT));
  }

  private static SpanSet createSpans(int... sequences) {
    SpanSet spans = new SpanSet();
    IntStream.of(sequences).forEach(spans::add);
    return spans;
  }
}
