package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The only copy of a stream has missed its closure, and more failovers follow than a topic's
 * recovery log holds. The shard is then destroyed.
 */
class OnlyCopyRebuildTest {
  private static final int BROKER_COUNT = 14;
  private static final int FAILOVER_COUNT = 20;

  @SeededTest
  void recordBelowTheStoredCommitIsKept(long seed) {
    requireKeptRecord(seed, /* secondsBeforeCrash= */ 65);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rebuild-gives-up-undecided-stream.md",
      withExceptions = AssertionError.class)
  void recordAboveTheStoredCommitIsKept() {
    requireKeptRecord(/* seed= */ 1, /* secondsBeforeCrash= */ 2);
  }

  private static void requireKeptRecord(long seed, int secondsBeforeCrash) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(seed).setBrokerCount(BROKER_COUNT).setRepairDelay(Duration.ofHours(1)),
            TopicSettings.getDefaultInstance());
    cluster.runForSeconds(20);
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> otherIds =
        IntStream.range(0, BROKER_COUNT).boxed().filter(id -> !memberIds.contains(id)).toList();
    List<Integer> firstIds = otherIds.subList(0, 3);
    cluster.handOff(Keys.LOWER, firstIds);
    cluster.handOff(Keys.UPPER, memberIds.subList(0, 3));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(secondsBeforeCrash);
    BrokerHost holder = cluster.getBrokers(firstIds).getLast();

    holder.crash();
    // No stream from between the failovers may survive.
    List<Integer> lastIds = otherIds.subList(3, otherIds.size());
    cluster.getBrokers(lastIds).forEach(BrokerHost::crash);
    for (int count = 0; count < FAILOVER_COUNT; count++) {
      cluster.handOff(Keys.LOWER, List.of(memberIds.get(3), memberIds.get(4), memberIds.get(2)));
      StoreSteps.restartBroker(cluster.getBrokers().get(memberIds.get(3)));
      cluster.runForSeconds(2);
    }
    cluster.getBrokers(lastIds).forEach(BrokerHost::start);
    cluster.runForSeconds(15);
    List<Integer> lostIds =
        Stream.of(memberIds, cluster.listShardMemberIds(), firstIds.subList(0, 2))
            .flatMap(List::stream)
            .distinct()
            .toList();
    cluster.handOff(
        Keys.LOWER, lastIds.stream().filter(id -> !lostIds.contains(id)).limit(3).toList());
    cluster.sendRecord(1, Keys.LOWER);
    cluster.getBrokers(lostIds).forEach(BrokerHost::destroy);
    holder.start();

    cluster.destroyAndAccept(lostIds);

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsSubsequence("0", "1");
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }
}
