package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** All copies of a record are destroyed, and its retention ends before or after the acceptance. */
@Execution(ExecutionMode.CONCURRENT)
class ExpiredLossTest {
  private static final int RETENTION_SECONDS = 60;

  private final UncheckedCluster cluster =
      new UncheckedCluster(
          new RunBuilder(1).setBrokerCount(9),
          TopicSettings.newBuilder().setRetentionMillis(RETENTION_SECONDS * 1000L).build());
  private final StartPosition start = StartPosition.after(cluster.resolveEndCursor());
  private final List<Integer> replicaIds = cluster.selectNonMemberIds();

  @BeforeEach
  void destroyClosedStream() {
    List<Integer> survivorIds = cluster.listShardMemberIds().subList(0, 3);
    cluster.handOff(Keys.UPPER, survivorIds);
    cluster.handOff(Keys.LOWER, replicaIds);
    cluster.sendRecord(0, Keys.LOWER);
    cluster.handOff(Keys.LOWER, survivorIds);
    cluster.getBrokers(replicaIds).forEach(BrokerHost::destroy);
  }

  @Test
  void recordThatExpiresBeforeTheAcceptanceIsNotLost() {
    cluster.runForSeconds(RETENTION_SECONDS + 20);
    cluster.destroyAndAccept(replicaIds);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.readToEnd(StartPosition.earliest())).isEmpty();
    assertThatThrownBy(() -> cluster.readToEnd(start)).hasMessageContaining("CURSOR_EXPIRED");
  }

  @Test
  void lostRecordIsNoDuplicateAfterItsLossHasExpired() {
    cluster.destroyAndAccept(replicaIds);
    assertThat(cluster.readToEnd(start))
        .containsExactly(ResumingConsumer.DATA_LOST, ResumingConsumer.DATA_LOST);
    cluster.runForSeconds(RETENTION_SECONDS + 20);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0");
  }
}
