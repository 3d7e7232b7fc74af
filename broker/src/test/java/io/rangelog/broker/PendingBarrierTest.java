package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceOutcome;
import org.junit.jupiter.api.Test;

/** Barrier requests wait for a commit as records do, so they count toward the same limit. */
class PendingBarrierTest extends DataPlaneFixture {
  private static final int REQUEST_COUNT = 20_000;

  @Test
  void leaderThatCannotCommitHoldsFewRequests() {
    a.config = createConfig(/* maxBufferedBytes= */ 256 << 10);
    a.restart();
    openStream(ALL, a, b, c);
    TestClient client = TestClient.createProducer(this, a);
    runForMillis(100);
    holdFrames(
        frame ->
            frame.type() != FrameType.HEARTBEAT
                && frame.getDestinationHost().equals(a.host)
                && frame.type() != FrameType.BARRIER_REQUEST);

    for (int index = 0; index < REQUEST_COUNT; index++) {
      client.sendBarrier();
    }
    runForMillis(500);
    releaseFrames();
    runForMillis(2000);

    // The backlog has stalled the leader, which then drops requests. Their clients repeat them.
    assertThat(client.barriers.size()).isBetween(1, 2000);
    assertThat(client.sendAndWait(LOWER_KEY, 0)).isEqualTo(ProduceOutcome.APPENDED);
  }
}
