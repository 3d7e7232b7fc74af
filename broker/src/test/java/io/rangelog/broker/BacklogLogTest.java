package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.BrokerLoad;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogLogTest {
  private static final int TICKS_PER_SECOND = 10;

  private final List<String> lines = new ArrayList<>();
  private final BacklogLog log = new BacklogLog(lines::add);
  private long nowNanos;

  @Test
  void lastingBacklogIsLoggedEachSecondAndThenEachMinute() {
    addSamples(/* seconds= */ 10, /* waitMillis= */ 100);
    assertThat(lines).isEmpty();

    addSamples(/* seconds= */ 30, /* waitMillis= */ 700);
    assertThat(lines).hasSize(30).allMatch(line -> line.contains("waited 700 ms"));
    addSamples(/* seconds= */ 120, /* waitMillis= */ 700);
    assertThat(lines).hasSize(32);

    addSamples(/* seconds= */ 5, /* waitMillis= */ 0);
    addSamples(/* seconds= */ 2, /* waitMillis= */ 300);
    assertThat(lines).hasSize(34).last().asString().contains("waited 300 ms");
  }

  private void addSamples(int seconds, long waitMillis) {
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      nowNanos += 1_000_000_000 / TICKS_PER_SECOND;
      log.addSample(
          nowNanos,
          waitMillis * 1_000_000,
          /* commitNanos= */ 0,
          /* laggingCount= */ 0,
          BrokerLoad.NONE);
    }
  }
}
