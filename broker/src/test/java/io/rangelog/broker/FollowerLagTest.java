package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Credit;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerLagTest extends DataPlaneFixture {
  private static final int RECORD_COUNT = 100;
  private static final int VALUE_BYTES = 100_000;

  private final TestStream stream = openStream(ALL, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);

  @Test
  void followerIsFailedUntilItHasTheBacklogOfAPartition() {
    network.partition(List.of(a.host), List.of(c.host));
    for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
      producer.waitForOutcome(producer.send(LOWER_KEY, sequence, VALUE_BYTES));
    }
    runForMillis(1500);
    assertThat(listFailedFollowerIds()).containsExactly(2);
    c.disk.setWriteBytesPerSecond(2 << 20);

    network.resetConnections(info -> info.involvesHost(c.host));
    network.heal();
    for (int index = 0; index < 600 && !listFailedFollowerIds().isEmpty(); index++) {
      runForMillis(50);
    }

    assertThat(listFailedFollowerIds()).isEmpty();
    assertThat(c.disk.getWrittenBytes()).isGreaterThan((long) RECORD_COUNT * VALUE_BYTES);
    assertThat(stream.fence(c)).isEqualTo(stream.fence(a));
  }

  @Test
  void followerWithSlowFsyncsIsNotFailedUnderLoad() {
    c.disk.setSyncDelayNanos(300_000_000);
    TestClient consumer = TestClient.createConsumer(this, c, stream, ALL, 0);

    for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
      producer.sendAndWait(LOWER_KEY, sequence);
      runForMillis(50);
      assertThat(listFailedFollowerIds()).isEmpty();
    }
    runForMillis(5000);
    assertThat(consumer.redirects).isEmpty();
  }

  @Test
  void consumerLeavesAFollowerThatFallsBehind() {
    network.setIncomingBandwidth(c.host, 500_000);
    network.resetConnections(info -> info.involvesHost(c.host));
    runForMillis(1000);
    TestClient consumer = TestClient.createConsumer(this, c, stream, ALL, 0);
    consumer.connection.send(FrameType.CREDIT, Credit.newBuilder().setSizeBytes(1 << 30).build());

    for (int sequence = 0; sequence < 1500 && consumer.redirects.isEmpty(); sequence++) {
      producer.waitForOutcome(producer.send(LOWER_KEY, sequence, /* valueBytes= */ 10_000));
      runForMillis(10);
    }

    assertThat(consumer.values).isNotEmpty();
    assertThat(consumer.redirects).isNotEmpty();
  }

  private List<Integer> listFailedFollowerIds() {
    stream.assign();
    runForMillis(1);
    return a.leaderStatuses.getLast().getFailedFollowerBrokerIdsList();
  }
}
