package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static io.rangelog.protocol.ProduceOutcome.STALE_SEQUENCE;
import static io.rangelog.protocol.ProduceOutcome.TOO_MANY_PRODUCERS;
import static io.rangelog.protocol.ProduceOutcome.TOO_MANY_SPANS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProduceOutcome;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Two replica sets store half of the keys each, and the producer reports no span. */
class RowReconciliationTest extends DataPlaneFixture {
  /** Its spans exceed the hard limit of the fixture's budget. */
  private static final int RECORD_COUNT = 800;

  private final List<TestDataNode> nodes = List.of(a, b, c, d, e, f);
  private final TestStream lowerStream = openStream(LOWER, a, b, c);
  private final TestClient lowerClient = TestClient.createProducer(this, a);
  private final TestClient upperClient = TestClient.createProducer(this, d);

  RowReconciliationTest() {
    openStream(UPPER, d, e, f);
    nodes.forEach(node -> node.setBrokers(nodes));
  }

  @Test
  void gaplessSequencesAreAllRemembered() {
    for (long sequence = 0; sequence < RECORD_COUNT; sequence++) {
      assertThat(sendRecord(sequence, sequence)).isEqualTo(APPENDED);
    }
    runForMillis(1000);

    for (long sequence = 0; sequence < RECORD_COUNT; sequence += 7) {
      assertThat(sendRecord(sequence, sequence)).isEqualTo(DUPLICATE);
    }
  }

  @Test
  void deferredSequenceIsStoredAndIsNoDuplicate() {
    for (long sequence = 0; sequence < RECORD_COUNT; sequence++) {
      if (sequence != 4) {
        sendRecord(sequence, sequence);
      }
    }
    runForMillis(1000);

    assertThat(sendRecord(4, 4)).isEqualTo(APPENDED);
  }

  @Test
  void sequencesWithGapsKeepTheirWindow() {
    for (long sequence = 0; sequence < 120; sequence += 3) {
      sendRecord(sequence, sequence);
    }
    runForMillis(1000);

    assertThat(sendRecord(108, 108)).isEqualTo(DUPLICATE);
    assertThat(sendRecord(110, 110)).isEqualTo(APPENDED);
    assertThat(sendRecord(0, 0)).isEqualTo(STALE_SEQUENCE);
  }

  @Test
  void nothingIsDroppedWhileSomeKeysHaveNoLeader() {
    for (long sequence = 1; sequence < 100; sequence += 2) {
      sendRecord(sequence, 0);
    }
    List.of(e, f).forEach(TestDataNode::losePower);
    d.process.crash();

    for (long sequence = 0; sequence < 100; sequence += 2) {
      sendRecord(sequence, sequence);
    }
    runForMillis(5000);

    assertThat(sendRecord(0, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void newSpansAreRefusedInsteadOfMakingAWaitingSendStale() {
    long sequence = 2;
    while (sequence < 2 * RECORD_COUNT && sendRecord(sequence, 0) == APPENDED) {
      sequence += 2;
    }
    lowerClient.attempt = 1;
    assertThat(sendRecord(sequence, 0)).isEqualTo(TOO_MANY_SPANS);
    lowerClient.attempt = 2;

    lowerClient.producerName = "other";
    assertThat(sendRecord(10, 0)).isEqualTo(APPENDED);
    lowerClient.producerName = "producer";
    assertThat(sendRecord(0, 0)).isEqualTo(APPENDED);
    assertThat(sendRecord(sequence, sequence)).isEqualTo(APPENDED);
    runForMillis(2000);
    assertThat(sendRecord(sequence + 4, sequence + 2)).isEqualTo(APPENDED);
  }

  @Test
  void producerThatIsActiveOnOtherBrokersIsRemembered() {
    sendRecord(0, 0);
    for (long sequence = 1; sequence <= 3; sequence += 2) {
      skipDays(4);
      sendRecord(sequence, sequence);
    }
    runForMillis(2000);
    assertThat(sendRecord(0, 0)).isEqualTo(DUPLICATE);

    skipDays(8);
    assertThat(sendRecord(0, 0)).isEqualTo(APPENDED);
  }

  @Test
  void restartedProducerContinuesOnBrokersAtTheIdLimit() {
    sendRecord(1, 1);
    for (int index = 0; index < createConfig().maxProducerCount(); index++) {
      lowerClient.producerName = "other-" + index;
      sendRecord(0, 0);
    }
    runForMillis(200);
    TestClient consumer = TestClient.createConsumer(this, a, lowerStream, LOWER, 0);

    lowerClient.producerName = "producer";
    long firstSerial = lowerClient.send(LOWER_KEY, 2);
    // This record alone would be admitted at once.
    lowerClient.acknowledgedSequences.add(1);
    assertThat(sendRecord(4, 2)).isEqualTo(APPENDED);
    assertThat(lowerClient.waitForOutcome(firstSerial)).isEqualTo(APPENDED);
    runForMillis(200);
    assertThat(consumer.values).endsWith(2L, 4L);

    lowerClient.producerName = "new";
    lowerClient.acknowledgedSequences.clear();
    assertThat(sendRecord(0, 0)).isEqualTo(TOO_MANY_PRODUCERS);
  }

  private void skipDays(int dayCount) {
    runForMillis(200);
    nodes.forEach(node -> node.process.pause());
    runForMillis(TimeUnit.DAYS.toMillis(dayCount));
    nodes.forEach(node -> node.process.resume());
    runForMillis(2000);
  }

  /** Even sequences have the lower key. */
  private ProduceOutcome sendRecord(long sequence, long lowestUnresolvedSequence) {
    TestClient client = sequence % 2 == 0 ? lowerClient : upperClient;
    client.lowestUnresolvedSequence = lowestUnresolvedSequence;
    runForMillis(2);
    return client.sendAndWait(sequence % 2 == 0 ? LOWER_KEY : UPPER_KEY, sequence);
  }
}
