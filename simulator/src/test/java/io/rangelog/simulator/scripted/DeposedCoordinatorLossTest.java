package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * An accepted loss commits the last proposal of a deposed coordinator, in place of its successor's.
 */
@Execution(ExecutionMode.CONCURRENT)
class DeposedCoordinatorLossTest {
  private static final String UNCOMMITTED_TOPIC = "uncommitted";

  @SeededTest
  void streamsOfBothTermsHaveDistinctIds(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 8);
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> otherIds = cluster.selectNonMemberIds();
    int deposedId =
        cluster
            .await(cluster.getAdmin().getClusterStatusAsync())
            .getShards(0)
            .getCoordinatorBrokerId();
    BrokerHost deposed = cluster.getBrokers().get(deposedId);
    FrameRules.Rule proposals =
        new FrameRules(cluster.getNetwork())
            .hold(
                Frames.isFrom(deposedId)
                    .and(Frames.hasType(FrameType.PEER_CONTROL))
                    .and(frame -> new String(frame.payload(), UTF_8).contains(UNCOMMITTED_TOPIC)));
    ClientHost operator = cluster.createHost();
    var _ =
        operator
            .getSession()
            .client()
            .getAdmin()
            .createTopicAsync(UNCOMMITTED_TOPIC, 8, TopicSettings.getDefaultInstance());
    operator.getSession().scheduler().runFor(Duration.ofMillis(200).toNanos());
    operator.getProcess().crash();
    deposed.losePower();
    cluster.runForSeconds(3);
    cluster.handOff(Keys.LOWER, otherIds);
    cluster.sendRecord(0, Keys.LOWER);

    List<Integer> lostIds = memberIds.stream().filter(id -> id != deposedId).toList();
    cluster.getBrokers(lostIds).forEach(BrokerHost::destroy);
    proposals.release();
    deposed.start();
    cluster.destroyAndAccept(lostIds);

    assertThat(cluster.await(cluster.getAdmin().listTopicsAsync())).contains(UNCOMMITTED_TOPIC);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsOnlyOnce("0");
  }
}
