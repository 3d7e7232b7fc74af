package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.Operation;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProducerId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The upper keys have lost data, so each producer has a second, scoped row for them. Odd sequences
 * have the upper key, and the producer reports no span.
 */
class ScopedRowTest extends DataPlaneFixture {
  private static final int RECORD_COUNT = 100;

  private final List<TestDataNode> nodes = List.of(a, b, c, d, e, f);
  private final TestClient lowerClient = TestClient.createProducer(this, a);
  private TestClient upperClient = lowerClient;

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void producerThatIsActiveInAnotherScopeIsRemembered(long idleSequence, boolean hasOneLeader) {
    openStreams(hasOneLeader);
    sendRecord(idleSequence);
    for (long sequence = idleSequence + 1; sequence <= idleSequence + 3; sequence += 2) {
      skipDays(4);
      sendRecord(sequence);
    }
    assertThat(sendRecord(idleSequence)).isEqualTo(DUPLICATE);

    skipDays(8);
    assertThat(sendRecord(idleSequence)).isEqualTo(APPENDED);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void unscopedRowIsFilledFromTheScopedRow(boolean hasOneLeader) {
    openStreams(hasOneLeader);
    sendGaplessSequences();

    assertThat(sendRecord(0)).isEqualTo(DUPLICATE);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/scoped-rows-forgotten.md",
      withExceptions = AssertionError.class)
  void scopedRowOfAGaplessProducerIsRemembered() {
    openStreams(/* hasOneLeader= */ false);
    sendGaplessSequences();

    assertThat(sendRecord(1)).isEqualTo(DUPLICATE);
  }

  private void openStreams(boolean hasOneLeader) {
    openStream(LOWER, a, b, c);
    Operation.Builder open = createOpen(UPPER, 0, hasOneLeader ? a : d).toBuilder();
    open.getOpenBuilder()
        .addScopesBuilder()
        .setInterval(UPPER.toProto())
        .setIdMask(ProducerId.createMask(0x1234_5678_9abc_def0L, /* lossEpoch= */ 1))
        .setLossEpoch(1)
        .setRebuilding(true);
    (hasOneLeader ? new TestStream(a, b, c) : new TestStream(d, e, f)).complete(open.build());
    upperClient = hasOneLeader ? lowerClient : TestClient.createProducer(this, d);
    nodes.forEach(node -> node.setBrokers(nodes));
  }

  private void sendGaplessSequences() {
    for (long sequence = 0; sequence < RECORD_COUNT; sequence++) {
      assertThat(sendRecord(sequence)).isEqualTo(APPENDED);
      runForMillis(20);
    }
    runForMillis(1000);
  }

  private void skipDays(int dayCount) {
    runForMillis(200);
    nodes.forEach(node -> node.process.pause());
    runForMillis(TimeUnit.DAYS.toMillis(dayCount));
    nodes.forEach(node -> node.process.resume());
    runForMillis(35_000);
  }

  private ProduceOutcome sendRecord(long sequence) {
    TestClient client = sequence % 2 == 0 ? lowerClient : upperClient;
    client.lowestUnresolvedSequence = sequence;
    return client.sendAndWait(sequence % 2 == 0 ? LOWER_KEY : UPPER_KEY, sequence);
  }
}
