package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client that uses forwarders has a backlog of several MiB for one leader. */
class BacklogPathTest {
  @Test
  void backlogStaysOnTheDirectPathUntilItIsStored() {
    ForwardedRun test = new ForwardedRun(1);
    test.producer.startTraffic(test.keys, Duration.ofMillis(50));
    setSyncDelay(test.run, Duration.ofMillis(400));
    test.run.runFor(Duration.ofSeconds(3));

    test.producer.setValueBytes(10_000);
    List<SentRecord> backlog =
        IntStream.range(0, 1000).mapToObj(_ -> test.producer.send(test.keys.getFirst())).toList();
    test.producer.setValueBytes(32);
    int pathChangeCount = 0;
    for (int tick = 0; tick < 60; tick++) {
      boolean wasDirect = test.isDirect(0);
      test.run.runFor(Duration.ofMillis(100));
      pathChangeCount += test.isDirect(0) == wasDirect ? 0 : 1;
    }

    assertThat(pathChangeCount).isEqualTo(1);
    assertThat(backlog.getLast().isAcknowledged()).isFalse();
    setSyncDelay(test.run, Duration.ZERO);
    test.run.runFor(Duration.ofSeconds(10));
    assertThat(backlog).allMatch(SentRecord::isAcknowledged);
    assertThat(test.isDirect(test.run.getReplicaIds(test.keys.getFirst()).getFirst())).isFalse();
  }

  private static void setSyncDelay(ScriptedRun run, Duration delay) {
    for (int brokerId = 0; brokerId < ForwardedRun.BROKER_COUNT; brokerId++) {
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(delay.toNanos());
    }
  }
}
