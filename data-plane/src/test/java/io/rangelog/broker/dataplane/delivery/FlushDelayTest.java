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

  @ParameterizedTest
  @CsvSource({
    "40, 10, 2",
    "40, 50, 6",
    "40, 200, 16",
    "120, 10, 22",
    "120, 100, 36",
    "120, 200, 40",
    "400, 10, 40"
  })
  void pauseFollowsTheCountAndTheMeasuredCostOfWrites(
      int socketCount, long writeMicros, long expectedMillis) {
    TaskMeter meter =
        new TaskMeter(new Scheduler(1).createProcess("broker").createLoop("delivery"));
    IntStream.range(0, socketCount).forEach(_ -> meter.countFrame(200, 0, 0));
    FlushDelay delay = new FlushDelay(new FlushPolicy(), 6_000_000, new LoopUsage(0, 0, 0, 0, 0));
    long busyNanos = 0;
    long pauseNanos = 0;

    for (int second = 1; second <= 5; second++) {
      pauseNanos = delay.computeNanos(meter, 1, /* otherSocketCount= */ 0, /* hasBacklog= */ false);
      busyNanos +=
          Math.min(SECOND_NANOS, SECOND_NANOS * socketCount * writeMicros * 1000 / pauseNanos);
      delay.addSample(new LoopUsage(second * SECOND_NANOS, busyNanos, 0, 0, 0));
    }

    assertThat(pauseNanos).isCloseTo(expectedMillis * 1_000_000, withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"130, 2, 25000", "66, 66, 25000", "2, 130, 4352", "0, 132, 0"})
  void smallerGroupOfALoopPausesLess(int socketCount, int otherSocketCount, long expectedMicros) {
    TaskMeter meter =
        new TaskMeter(new Scheduler(1).createProcess("broker").createLoop("delivery"));
    IntStream.range(0, socketCount).forEach(_ -> meter.countFrame(200, 0, 0));
    FlushDelay delay = new FlushDelay(new FlushPolicy(), 6_000_000, new LoopUsage(0, 0, 0, 0, 0));

    assertThat(delay.computeNanos(meter, 1, otherSocketCount, /* hasBacklog= */ false))
        .isCloseTo(expectedMicros * 1000, withinPercentage(1));
  }
}
