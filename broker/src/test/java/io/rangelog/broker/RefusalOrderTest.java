package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static io.rangelog.protocol.ProduceOutcome.TOO_MANY_PRODUCERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.Operation;
import io.rangelog.protocol.ProduceOutcome;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Send order when a leader refuses a record, and would store the next one of its key. */
class RefusalOrderTest extends DataPlaneFixture {
  private final TestStream stream = openStream(ALL, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);

  @BeforeEach
  void fillProducerTable() {
    TestClient other = TestClient.createProducer(this, a);
    for (int i = 0; i < createConfig().maxProducerCount(); i++) {
      other.producerName = "known-" + i;
      other.sendAndWait(UPPER_KEY, 0);
    }
    runForMillis(200);
  }

  @Test
  void recordDoesNotOvertakeOneWhoseRefusalIsLost() {
    long refusedSerial = producer.send(LOWER_KEY, 1);
    // An acknowledgement from any other broker makes the producer admissible.
    producer.acknowledgedSequences.add(0);
    producer.send(LOWER_KEY, 2);
    assertThat(producer.waitForOutcome(refusedSerial)).isEqualTo(TOO_MANY_PRODUCERS);
    runForMillis(100);

    TestClient reconnected = TestClient.createProducer(this, a);
    reconnected.acknowledgedSequences.add(0);
    reconnected.send(LOWER_KEY, 1);
    reconnected.sendAndWait(LOWER_KEY, 2);

    assertThat(readLowerValues()).containsExactly(1L, 2L);
  }

  @Test
  void handoffDoesNotHoldARecordBeyondTheConfirmationOfAnEarlierRefusal() {
    assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(TOO_MANY_PRODUCERS);
    TestStream target = new TestStream(a, d, e);
    target.assign(createOperation(ALL).setPrepare(Operation.Prepare.getDefaultInstance()).build());
    long endPosition = stream.complete(createEnd(ALL, target));
    producer.acknowledgedSequences.add(0);
    // The client has sent this record before it saw the refusal, and the next request after that.
    long laterSerial = producer.send(LOWER_KEY, 2);
    producer.attempt = 1;
    producer.sendReport();
    runForMillis(5);

    target.complete(createOpen(ALL, endPosition, a, b, c));
    runForMillis(200);

    assertThat(producer.outcomesBySerial).doesNotContainKey(laterSerial);
    assertThat(producer.rejections.getLast().getIntervalsList()).containsExactly(ALL.toProto());
  }

  @Test
  void confirmedRefusalCausesNoRetransmission() {
    assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(TOO_MANY_PRODUCERS);
    runForMillis(20);
    producer.attempt = producer.rejections.size();
    producer.acknowledgedSequences.add(0);

    assertThat(producer.sendAndWait(LOWER_KEY, 2)).isEqualTo(APPENDED);
    assertThat(producer.rejections).allMatch(rejection -> rejection.getIntervalsCount() == 0);
  }

  @Test
  void unconfirmedRefusalDoesNotDelayDuplicates() {
    producer.producerName = "known-0";
    for (long sequence = 2; sequence <= 22; sequence += 2) {
      producer.lowestUnresolvedSequence = sequence;
      producer.sendAndWait(LOWER_KEY, sequence);
    }
    List.of(a, b, c).forEach(node -> node.setBrokers(List.of(a, b, c)));
    runForMillis(2000);

    long refusedSerial = producer.send(LOWER_KEY, 1);
    long duplicateSerial = producer.send(LOWER_KEY, 22);
    runForMillis(100);

    assertThat(producer.outcomesBySerial)
        .containsEntry(refusedSerial, ProduceOutcome.STALE_SEQUENCE)
        .containsEntry(duplicateSerial, ProduceOutcome.DUPLICATE);
    assertThat(producer.rejections).allMatch(rejection -> rejection.getIntervalsCount() == 0);
  }

  @Test
  void unconfirmedRefusalDoesNotDelayOtherProducers() {
    assertThat(producer.sendAndWait(LOWER_KEY, 0)).isEqualTo(TOO_MANY_PRODUCERS);
    producer.producerName = "known-0";

    assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(APPENDED);
    assertThat(producer.rejections).allMatch(rejection -> rejection.getIntervalsCount() == 0);
  }

  @Test
  void refusalBeyondTheTrackingLimitEndsTheAttempt() {
    for (int i = 0; i < 5000; i++) {
      producer.producerName = "refused-" + i;
      producer.send(LOWER_KEY, 1);
    }
    producer.acknowledgedSequences.add(0);
    producer.send(LOWER_KEY, 2);
    runForMillis(200);

    assertThat(producer.rejections.getLast().getIntervalsList()).containsExactly(ALL.toProto());
    assertThat(readLowerValues()).isEmpty();
  }

  private List<Long> readLowerValues() {
    TestClient consumer = TestClient.createConsumer(this, a, stream, LOWER, 0);
    runForMillis(200);
    return consumer.values;
  }
}
