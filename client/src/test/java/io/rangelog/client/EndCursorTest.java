package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An end cursor is checked like a start cursor, whatever the start is. */
class EndCursorTest {
  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  void endOfAnotherOrADeletedTopicIsRefused() {
    Cursor end =
        simulation.awaitResult(simulation.client.resolveCursorAsync(TOPIC, StartPosition.latest()));
    simulation.cluster.createTopic("other");
    simulation.cluster.createTopic(TOPIC);

    for (StartPosition start : List.of(StartPosition.latest(), StartPosition.earliest())) {
      assertThat(getFailureCode("other", start, end)).isEqualTo(ErrorCode.CURSOR_WRONG_TOPIC);
      assertThat(getFailureCode(TOPIC, start, end)).isEqualTo(ErrorCode.CURSOR_TOPIC_DELETED);
    }
  }

  private ErrorCode getFailureCode(String topic, StartPosition start, Cursor end) {
    ConsumerOptions options = ConsumerOptions.createDefault().withEnd(end);
    return simulation
        .awaitFailure(simulation.client.createConsumerAsync(topic, start, options))
        .getCode();
  }
}
