package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.StoreSteps.archiveRecord;
import static io.rangelog.simulator.scripted.StoreSteps.releaseAllStreams;
import static io.rangelog.simulator.scripted.StoreSteps.startCluster;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Which reads depend on the store, and when a broker stops serving an archived stream. */
class ArchiveReadTest {
  private static final long HANG_NANOS = Duration.ofMinutes(1).toNanos();

  @SeededTest
  void cursorAfterTheLastReleasedRecordDoesNotNeedTheStore(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    cluster.sendRecord(0, Keys.UPPER);
    Cursor cursor = cluster.resolveEndCursor();
    cluster.handOff(Keys.UPPER, List.of(2, 1, 0));
    cluster.handOff(Keys.LOWER, List.of(2, 1, 0));
    releaseAllStreams(cluster);
    cluster.getArchive().getStore().setFailureProbability(1);
    cluster.sendRecord(1, Keys.UPPER);

    assertThat(cluster.readToEnd(StartPosition.after(cursor))).containsExactly("1");
  }

  @Test
  void keyReadOfALocalCopyDoesNotWaitBehindReadsOfReleasedRecords() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + 1)
                .setBrokerCount(3)
                .setRollSizeBytes(256 << 10)
                .setMaxReadBytes(256),
            TopicSettings.getDefaultInstance());
    archiveRecord(cluster, 0);
    releaseAllStreams(cluster);
    cluster.await(
        cluster.getAdmin().createTopicAsync("recent", 1, TopicSettings.getDefaultInstance()));
    sendRecords(cluster, "recent", 400);
    cluster.await(
        cluster.getAdmin().forceOperationsAsync("recent", ForceOperations.Kind.HANDOFF, 1));
    cluster.runForSeconds(15);
    cluster.getArchive().getStore().setDelayNanos(HANG_NANOS, HANG_NANOS);
    IntStream.range(0, 100)
        .mapToObj(
            _ ->
                cluster
                    .createClient()
                    .createConsumerAsync(
                        TOPIC, StartPosition.earliest(), ConsumerOptions.createDefault()))
        .toList()
        .forEach(future -> cluster.await(future).pollNow());
    cluster.runForSeconds(1);

    ResumingConsumer reader =
        new ResumingConsumer(
            cluster.createHost(),
            "recent",
            StartPosition.earliest(),
            ConsumerOptions.createDefault()
                .withKey(Keys.LOWER.getBytes(UTF_8))
                .withStopAtEnd(true));

    assertThat(reader.pollValues()).hasSize(400);
  }

  @SeededTest
  void consumerOfAReleasedStreamFailsSoonAfterTheDeletionOfItsTopic(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    archiveRecord(cluster, 0);
    releaseAllStreams(cluster);
    // The read of the stream takes several requests, and outlasts the deletion.
    long delayNanos = Duration.ofSeconds(2).toNanos();
    cluster.getArchive().getStore().setDelayNanos(delayNanos, delayNanos);
    Consumer consumer =
        cluster.await(
            cluster
                .createClient()
                .createConsumerAsync(
                    TOPIC,
                    StartPosition.earliest(),
                    ConsumerOptions.createDefault().withKey(Keys.LOWER.getBytes(UTF_8))));
    cluster.runForSeconds(2);
    assertThat(consumer.pollNow()).isEmpty();

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(9);

    assertThatThrownBy(consumer::pollNow).hasMessageContaining("TOPIC_NOT_FOUND");
  }

  @Test
  void smallChunkCacheDoesNotCostAReadOfTheStorePerChunk() {
    long seed =
        LongStream.iterate(ArchivePlan.FIRST_SEED, each -> each + 1)
            .filter(
                each -> ArchivePlan.draw(each).orElseThrow().sizes().rowGroupBytes() > 200 << 10)
            .findFirst()
            .orElseThrow();
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(seed)
                .setBrokerCount(3)
                .setMaxReadBytes(256)
                .setChunkCacheBytes(16 << 10),
            TopicSettings.getDefaultInstance());
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    for (int sequence = 0; sequence < 100; sequence++) {
      cluster.await(producer.trySend(sequence, Keys.LOWER.getBytes(UTF_8), new byte[300]));
    }
    archiveRecord(cluster, 100);
    releaseAllStreams(cluster);
    // The consumer polls for 5 s, which allows for 50 consecutive requests.
    long delayNanos = Duration.ofMillis(100).toNanos();
    cluster.getArchive().getStore().setDelayNanos(delayNanos, delayNanos);

    assertThat(cluster.readToEnd(StartPosition.earliest()).size()).isEqualTo(101);
  }

  private static void sendRecords(UncheckedCluster cluster, String topic, int recordCount) {
    SequencedProducer producer =
        cluster.await(cluster.createClient().createProducerAsync(topic, "producer"));
    for (int sequence = 0; sequence < recordCount; sequence++) {
      cluster.await(UncheckedCluster.startSend(producer, sequence, Keys.LOWER));
    }
  }
}
