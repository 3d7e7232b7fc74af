package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.protocol.proto.ForceOperations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One request section has records of two streams of one broker. The second stream has an intact
 * key, and a key that has lost data.
 */
class MixedSectionTest {
  private static final int RECORD_COUNT = 20;
  private static final String OTHER_STREAM_KEY = Keys.LOWER;
  private static final String INTACT_KEY = Keys.ALL.getLast();

  @Test
  void recordOfALostKeyDoesNotInheritTheChecksOfThePreviousRecord() {
    UncheckedCluster cluster = new UncheckedCluster(1, 9);
    List<Integer> lostIds = cluster.selectNonMemberIds();
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> survivorIds = memberIds.subList(0, 3);
    cluster.handOff(
        OTHER_STREAM_KEY, List.of(memberIds.get(0), memberIds.get(3), memberIds.get(4)));
    cluster.await(
        cluster
            .getAdmin()
            .forceOperationsAsync(UncheckedCluster.TOPIC, ForceOperations.Kind.SPLIT, 2));
    cluster.handOff(INTACT_KEY, memberIds.subList(2, 5));
    cluster.handOff(Keys.UPPER, lostIds);
    cluster.sendRecord(0, INTACT_KEY);
    cluster.sendRecord(1, Keys.UPPER);
    cluster.destroyAndAccept(lostIds);
    cluster.handOff(Keys.UPPER, survivorIds);
    cluster.handOff(INTACT_KEY, survivorIds);
    cluster.await(
        cluster
            .getAdmin()
            .forceOperationsAsync(UncheckedCluster.TOPIC, ForceOperations.Kind.MERGE, 2));
    assertThat(cluster.sendRecord(RECORD_COUNT, Keys.UPPER)).isEqualTo(SendResult.APPENDED);
    SequencedProducer producer = cluster.createProducer(cluster.createHost());

    List<CompletableFuture<SendResult>> sends =
        IntStream.rangeClosed(2, RECORD_COUNT)
            .mapToObj(
                sequence -> UncheckedCluster.startSend(producer, sequence, selectKey(sequence)))
            .toList();

    assertThat(sends.stream().map(cluster::await))
        .containsOnlyOnce(SendResult.DUPLICATE)
        .endsWith(SendResult.DUPLICATE);
  }

  private static String selectKey(int sequence) {
    if (sequence == RECORD_COUNT) {
      return Keys.UPPER;
    }
    return sequence < RECORD_COUNT / 2 ? OTHER_STREAM_KEY : INTACT_KEY;
  }
}
