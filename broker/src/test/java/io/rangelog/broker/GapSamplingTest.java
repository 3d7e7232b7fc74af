package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static io.rangelog.protocol.ProduceOutcome.STALE_SEQUENCE;
import static io.rangelog.protocol.ProduceOutcome.TOO_MANY_SPANS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProduceOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker {@code a} exceeds its span budget while it gets no reply from the other leader. */
class GapSamplingTest extends DataPlaneFixture {
  /** Half of the sequences below it exceed the hard limit of the fixture's budget. */
  private static final int END_SEQUENCE = 800;

  private final TestClient lowerClient = TestClient.createProducer(this, a);
  private final TestClient upperClient = TestClient.createProducer(this, d);

  GapSamplingTest() {
    openStream(LOWER, a, b, c);
    openStream(UPPER, d, e, f);
    setRunningBrokers(List.of(a, b, c, d, e, f));
  }

  @Test
  void producerWithGapsIsServedWhileOtherKeysHaveNoLeader() {
    crashUpperReplicas();

    assertSequencesWithGapsAreAppended();
  }

  @Test
  void producerWithGapsIsServedWhileALinkIsCut() {
    cutLink(d);

    assertSequencesWithGapsAreAppended();
  }

  @Test
  void gaplessSequencesAreRememberedWhileALinkIsCut() {
    cutLink(d);

    sendGaplessSequencesUntilRefused();

    assertThat(sendRecord(0, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void gaplessSequencesAreRememberedDuringAPartition() {
    List.of(d, e, f).forEach(this::cutLink);

    sendGaplessSequencesUntilRefused();

    assertThat(sendRecord(0, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void gaplessSequencesAreRememberedWhilePartitionedBrokersAreMarkedDown() {
    network.partition(List.of(a.host, b.host, c.host), List.of(d.host, e.host, f.host));
    setRunningBrokers(List.of(a, b, c));
    setRunningBrokers(List.of(d, e, f));

    sendGaplessSequencesUntilRefused();

    assertThat(sendRecord(0, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void gaplessSequencesFromBeforeAnOutageAreRemembered() {
    for (long sequence = 1; sequence < 520; sequence += 2) {
      sendRecord(sequence, 0);
    }
    // The broker list is outdated, so all lookups fail until the row is complete.
    List.of(d, e, f).forEach(node -> node.process.crash());
    for (long sequence = 0; sequence < 520; sequence += 2) {
      assertThat(sendRecord(sequence, sequence)).isEqualTo(APPENDED);
    }
    setRunningBrokers(List.of(a, b, c));
    runForMillis(10_000);

    assertThat(sendRecord(0, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void waitingSendIsKeptInARowWithConfirmedGaps() {
    crashUpperReplicas();
    long waitingSequence = 1000;
    for (long sequence = 0; sequence < waitingSequence; sequence += 2) {
      sendRecord(sequence, sequence);
    }
    long sequence = waitingSequence + 2;
    while (sequence < 2 * waitingSequence && sendRecord(sequence, waitingSequence) == APPENDED) {
      sequence += 2;
    }
    runForMillis(1000);
    lowerClient.attempt = 1;

    assertThat(lowerClient.lowestUnresolvedSequence).isEqualTo(waitingSequence);
    assertThat(lowerClient.sendAndWait(LOWER_KEY, waitingSequence)).isEqualTo(APPENDED);
  }

  private void assertSequencesWithGapsAreAppended() {
    for (long sequence = 0; sequence < END_SEQUENCE; sequence += 2) {
      assertThat(sendRecord(sequence, sequence)).as("sequence %d", sequence).isEqualTo(APPENDED);
    }
    assertThat(sendRecord(END_SEQUENCE - 4, END_SEQUENCE - 4)).isEqualTo(DUPLICATE);
    assertThat(sendRecord(0, 0)).isEqualTo(STALE_SEQUENCE);
  }

  private void sendGaplessSequencesUntilRefused() {
    for (long sequence = 0; sequence < END_SEQUENCE; sequence++) {
      if (sendRecord(sequence, sequence) == TOO_MANY_SPANS) {
        break;
      }
    }
    runForMillis(1000);
    lowerClient.attempt = lowerClient.rejections.size();
  }

  private void crashUpperReplicas() {
    List.of(d, e, f).forEach(node -> node.process.crash());
    setRunningBrokers(List.of(a, b, c));
  }

  private void cutLink(TestDataNode node) {
    network.partition(List.of(a.host), List.of(node.host));
  }

  private void setRunningBrokers(List<TestDataNode> nodes) {
    nodes.forEach(node -> node.setBrokers(List.of(a, b, c, d, e, f), nodes));
  }

  /**
   * Even sequences have the lower key. A record is sent while its predecessor is unresolved,
   * because a leader never refuses the lowest unresolved sequence.
   */
  private ProduceOutcome sendRecord(long sequence, long maxUnresolvedSequence) {
    TestClient client = sequence % 2 == 0 ? lowerClient : upperClient;
    client.lowestUnresolvedSequence = Math.clamp(sequence - 2, 0, maxUnresolvedSequence);
    runForMillis(100);
    return client.sendAndWait(sequence % 2 == 0 ? LOWER_KEY : UPPER_KEY, sequence);
  }
}
