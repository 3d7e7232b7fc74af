package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_HALF;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadTest {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int VALUE_BYTES = 220;
  private static final int RECORDS_PER_BUFFER = 2900;

  private final ClientSimulation simulation =
      new ClientSimulation(1, builder -> builder.setSendBufferBytes(BUFFER_BYTES));
  private final Producer producer = simulation.createProducer();
  private long maxDelayNanos;

  /** One of 300 clients sends a broker 55 records per second. */
  @ParameterizedTest
  @CsvSource({"30, 2, 300", "100, 2, 1000", "0, 800, 1500", "30, 500, 1500"})
  void backlogStaysBoundedAtABrokerThatIsSlowOrLimitedByPackets(
      int requestCostMillis, int commitDelayMillis, long maxDelayMillis) {
    simulation.cluster.requestCostNanos = MILLISECONDS.toNanos(requestCostMillis);
    simulation.cluster.commitDelayNanos = MILLISECONDS.toNanos(commitDelayMillis);
    sendEvenly(500);
    maxDelayNanos = 0;

    sendEvenly(2000);
    simulation.awaitResult(producer.flushAsync());

    assertThat(NANOSECONDS.toMillis(maxDelayNanos)).isLessThan(maxDelayMillis);
  }

  @Test
  void failsNoSendWhileTheBufferHasRoomForOtherKeys() {
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    sendBurst(LOWER_KEY, RECORDS_PER_BUFFER * 3 / 4);
    simulation.runForMillis(20_000);

    simulation.topic.stalledIntervals.put(LOWER_HALF, null);
    simulation.awaitResult(producer.flushAsync());

    assertThat(simulation.topic.log).hasSize(RECORDS_PER_BUFFER * 3 / 4);
  }

  @Test
  void failsNoSendWhileKeysReturnOneByOneFromATotalOutage() {
    fillBufferDuringTotalOutage();

    simulation.topic.stalledIntervals.put(UPPER_HALF, null);
    simulation.runForMillis(8000);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);
    simulation.awaitResult(producer.flushAsync());

    assertThat(simulation.topic.log).hasSize(RECORDS_PER_BUFFER + 1);
  }

  @Test
  void shedsKeysThatDoNotReturnFromATotalOutage() {
    fillBufferDuringTotalOutage();

    simulation.topic.stalledIntervals.put(UPPER_HALF, null);
    simulation.runForMillis(11_000);
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);

    assertThat(simulation.awaitFailure(producer.flushAsync()).getCode())
        .isEqualTo(ErrorCode.KEY_UNAVAILABLE);
  }

  private void fillBufferDuringTotalOutage() {
    simulation.topic.stalledIntervals.put(HashInterval.ALL, true);
    sendBurst(UPPER_KEY, 1);
    sendBurst(LOWER_KEY, RECORDS_PER_BUFFER);
    simulation.runForMillis(15_000);
  }

  private void sendBurst(String key, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      var unused = producer.trySend(toBytes(key), new byte[VALUE_BYTES]);
    }
  }

  private void sendEvenly(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      long sendNanos = simulation.scheduler.getNowNanos();
      var unused =
          producer
              .trySend(toBytes(LOWER_KEY), new byte[VALUE_BYTES])
              .thenRun(
                  () ->
                      maxDelayNanos =
                          Math.max(maxDelayNanos, simulation.scheduler.getNowNanos() - sendNanos));
      simulation.runForMillis(18);
    }
  }
}
