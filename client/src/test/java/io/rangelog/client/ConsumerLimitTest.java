package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.Credit;
import org.junit.jupiter.api.Test;

/** A consumer sends nothing for which a broker would close its connection. */
class ConsumerLimitTest {
  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  void unlimitedPrefetchGrantsNoMoreCreditThanABrokerAccepts() {
    var unused =
        simulation.createConsumer(
            StartPosition.earliest(),
            ConsumerOptions.createDefault().withPrefetchBytes(Long.MAX_VALUE));
    simulation.runForMillis(200);

    assertThat(simulation.listFrames(FrameType.CREDIT))
        .isNotEmpty()
        .allMatch(
            frame ->
                Messages.parse(Credit.parser(), frame.payload()).getSizeBytes()
                    <= Limits.MAX_CREDIT_BYTES);
  }

  @Test
  void cursorOfTooManySeparateIntervalsIsRefused() {
    IntervalMap<Long> positions = new IntervalMap<>();
    for (long hash = 0; hash < 66_000; hash += 2) {
      positions.put(new HashInterval(hash, hash), 0L);
    }
    Cursor cursor = createCursor(positions);

    Consumer consumer = simulation.createConsumer(StartPosition.after(cursor));
    simulation.runForMillis(1);

    assertThatThrownBy(consumer::pollNow).hasMessageContainingAll("INVALID_ARGUMENT", "33000");
  }

  /** A coordinator refuses a Locate of more positions with INVALID_ARGUMENT. */
  @Test
  void cursorOfManyStepsIsLocatedInPortions() {
    int maxStepCount = Limits.MAX_SUBSCRIPTION_STEP_COUNT;
    IntervalMap<Long> positions = new IntervalMap<>();
    for (long hash = 0; hash <= maxStepCount; hash++) {
      positions.put(new HashInterval(hash, hash), hash % 2);
    }
    Cursor cursor = createCursor(positions);

    var unused = simulation.createConsumer(StartPosition.after(cursor));
    // The fake brokers then only record the request.
    simulation.cluster.metadataAvailable = false;
    simulation.runForMillis(100);

    assertThat(simulation.cluster.controlRequests)
        .extracting(request -> request.getLocate().getPositionsCount())
        .allMatch(count -> count <= maxStepCount);
  }

  private Cursor createCursor(IntervalMap<Long> positions) {
    TopicCursor whole =
        CursorCodec.decode(
            simulation
                .awaitResult(simulation.client.resolveCursorAsync(TOPIC, StartPosition.earliest()))
                .toBytes());
    return Cursor.parse(CursorCodec.encode(whole.withPositions(positions)));
  }
}
