package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.Operation;
import org.junit.jupiter.api.Test;

/** Broker b runs at the registered address of broker c, which is stopped. */
class ReusedPeerAddressTest extends DataPlaneFixture {
  private static final long DELETED_END_POSITION = 1000;

  ReusedPeerAddressTest() {
    c.losePower();
    c.address = b.address;
  }

  @Test
  void oneFollowerDoesNotAcknowledgeForTwo() {
    openStream(ALL, a, b, c);
    TestClient producer = TestClient.createProducer(this, a);
    a.disk.setHung(true);

    long serial = producer.send(LOWER_KEY, 0);
    runForMillis(500);
    assertThat(producer.outcomesBySerial).doesNotContainKey(serial);

    a.disk.setHung(false);
    assertThat(producer.waitForOutcome(serial)).isEqualTo(APPENDED);
  }

  @Test
  void anotherBrokersReplyDoesNotProveThatProducerStateIsLost() {
    TestStream stream = new TestStream(a);
    Operation open = createOpenAfterLoss(c);
    for (int round = 0; round < 5; round++) {
      stream.assign(open);
      runForMillis(1000);
    }
    assertThat(stream.findCompletion(open)).isEmpty();

    assertThat(new TestStream(a).complete(createOpenAfterLoss(b))).isPositive();
  }

  /** Returns an Open that gives up its producer state once {@code source} has replied without. */
  private Operation createOpenAfterLoss(TestDataNode source) {
    Operation.Builder open = createOpen(ALL, DELETED_END_POSITION, source).toBuilder();
    open.getOpenBuilder()
        .getRepairBuilder()
        .addBrokers(source.getEndpoint())
        .addRequiredBrokerIds(source.getEndpoint().getBrokerId())
        .addDeletedRuns(createRun(ALL, 0, DELETED_END_POSITION))
        .setLossAccepted(true);
    return open.build();
  }
}
