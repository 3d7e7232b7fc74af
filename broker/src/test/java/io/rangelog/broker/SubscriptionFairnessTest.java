package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Subscribe;
import org.junit.jupiter.api.Test;

/** A consumer whose keys are at two positions of one stream, and whose credit is the limit. */
class SubscriptionFairnessTest extends DataPlaneFixture {
  private static final int VALUE_BYTES = 2000;
  private static final long UPPER_SEQUENCE = 1_000_000;

  @Test
  void subscriptionsTakeTurnsAtTheCredit() {
    TestStream stream = openStream(ALL, a, b, c);
    TestClient producer = TestClient.createProducer(this, a);
    TestClient consumer = TestClient.createConsumer(this, a, stream, LOWER, 0);
    // The first subscription uses up the initial credit, and keeps a backlog.
    producer.waitForOutcome(producer.send(LOWER_KEY, 0, (1 << 20) - 100));
    producer.waitForOutcome(producer.send(LOWER_KEY, 1, VALUE_BYTES));
    runForMillis(10);
    long position = consumer.position;
    producer.waitForOutcome(producer.send(LOWER_KEY, 2, VALUE_BYTES));
    producer.waitForOutcome(producer.send(UPPER_KEY, UPPER_SEQUENCE, VALUE_BYTES));
    for (int sequence = 3; sequence < 30; sequence++) {
      producer.waitForOutcome(producer.send(LOWER_KEY, sequence, VALUE_BYTES));
    }
    consumer.connection.send(
        FrameType.SUBSCRIBE,
        Subscribe.newBuilder()
            .setStreamId(stream.streamId)
            .addPositions(
                IntervalPosition.newBuilder()
                    .setInterval(UPPER.toProto())
                    .setPosition(position - 1))
            .build());

    for (int index = 0; index < 15; index++) {
      consumer.connection.send(
          FrameType.CREDIT, Credit.newBuilder().setSizeBytes(VALUE_BYTES).build());
      runForMillis(10);
    }

    assertThat(consumer.values).contains(UPPER_SEQUENCE).doesNotContain(29L);
  }
}
