package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HeartbeatTest extends DataPlaneFixture {
  @Test
  void heartbeatsOfIdleProducersAreSpreadOverTheTick() {
    for (int i = 0; i < 500; i++) {
      TestClient.createProducer(this, a);
    }
    runForMillis(500);
    Map<Long, Integer> countsByMillis = new TreeMap<>();
    network.addObserver(
        new FrameObserver() {
          @Override
          public void onSend(Frame frame) {
            if (frame.type() == FrameType.HEARTBEAT) {
              countsByMillis.merge(scheduler.getNowNanos() / 1_000_000, 1, Integer::sum);
            }
          }
        });

    runForMillis(1000);

    assertThat(countsByMillis.values()).allMatch(count -> count <= 64);
    assertThat(countsByMillis.values().stream().mapToInt(Integer::intValue).sum())
        .isGreaterThanOrEqualTo(4 * 500);
  }
}
