package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.simulated.Scheduler;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushDelayTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int SOCKET_COUNT = 200;

  @ParameterizedTest
  @CsvSource({"10, 10", "40, 24", "200, 40"})
  void pauseFollowsTheMeasuredCostOfWrites(long writeMicros, long expectedMillis) {
    TaskMeter meter =
        new TaskMeter(new Scheduler(1).createProcess("broker").createLoop("delivery"));
    IntStream.range(0, SOCKET_COUNT).forEach(_ -> meter.countFrame(200, 0, 0));
    FlushDelay delay = new FlushDelay(new FlushPolicy(), 6_000_000, new LoopUsage(0, 0, 0, 0, 0));
    long busyNanos = 0;
    long pauseNanos = 0;

    for (int second = 1; second <= 5; second++) {
      pauseNanos = delay.computeNanos(meter, 1, /* hasBacklog= */ false);
      busyNanos +=
          Math.min(SECOND_NANOS, SECOND_NANOS * SOCKET_COUNT * writeMicros * 1000 / pauseNanos);
      delay.addSample(new LoopUsage(second * SECOND_NANOS, busyNanos, 0, 0, 0));
    }

    assertThat(pauseNanos).isCloseTo(expectedMillis * 1_000_000, withinPercentage(1));
  }
}
