package io.rangelog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RepeatingTaskTest {
  @Test
  void taskRunsAgainAfterAnException() {
    EmbeddedChannel timers = new EmbeddedChannel();
    timers.freezeTime();
    AtomicInteger runCount = new AtomicInteger();
    RepeatingTask.startTask(
        timers.eventLoop(),
        "test task",
        () -> {
          if (runCount.incrementAndGet() == 2) {
            throw new IllegalStateException("planted");
          }
          return Duration.ofSeconds(1);
        });

    for (int second = 0; second < 4; second++) {
      timers.runPendingTasks();
      timers.advanceTimeBy(1, TimeUnit.SECONDS);
    }

    assertThat(runCount).hasValue(4);
  }
}
