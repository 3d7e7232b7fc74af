package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_HALF;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A consumer's keys spread to a second broker, while the first still has all of the credit. */
class PrefetchLimitTest {
  private static final int PREFETCH_BYTES = 1_000_000;
  private static final int BURST_RECORD_COUNT = 4000;
  private static final int CONNECTION_COUNT = 2;

  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  @ExpectedToFail(
      value = "journal/bugs/prefetch-exceeds-limit.md",
      withExceptions = AssertionError.class)
  void limitIsExceededByAtMostOneFramePerBroker() {
    simulation.cluster.maxReplicaCount = 1;
    simulation.topic.moveInterval(HashInterval.ALL, 0);
    Consumer consumer =
        simulation.createConsumer(
            StartPosition.earliest(),
            ConsumerOptions.createDefault().withPrefetchBytes(PREFETCH_BYTES));
    // The connections for earlier streams close, and the next grant is then all of the credit.
    simulation.runForMillis(5000);
    simulation.appendRecord(LOWER_KEY, "v".repeat(400));
    simulation.pollValues(consumer, 1);
    simulation.topic.moveInterval(UPPER_HALF, 1);
    simulation.runForMillis(500);

    appendBurst(UPPER_KEY);
    appendBurst(LOWER_KEY);

    int maxFrameBytes =
        simulation.listFrames(FrameType.DELIVERY).stream()
            .mapToInt(frame -> frame.payload().length)
            .max()
            .orElseThrow();
    assertThat(consumer.getPrefetchedBytes())
        .isBetween(PREFETCH_BYTES / 2L, PREFETCH_BYTES + (long) CONNECTION_COUNT * maxFrameBytes);
    assertThat(simulation.pollValues(consumer, 2 * BURST_RECORD_COUNT))
        .hasSize(2 * BURST_RECORD_COUNT);
  }

  private void appendBurst(String key) {
    for (int index = 0; index < BURST_RECORD_COUNT; index++) {
      simulation.appendRecord(key, "v".repeat(400));
    }
    simulation.runForMillis(2000);
  }
}
