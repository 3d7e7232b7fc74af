package io.rangelog.broker.cluster.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureLogTest {
  @Test
  void logsTheFirstFailureAtOnceAndAggregatesTheNextSecond() {
    List<String> lines = new ArrayList<>();
    FailureLog log = new FailureLog(lines::add);

    log.addBroker(7, "by direct evidence");
    log.flushIfDue(0);
    for (int brokerId = 0; brokerId < 333; brokerId++) {
      log.addBroker(brokerId, "by gossip");
      log.flushIfDue(brokerId * 1_000_000L);
    }
    log.flushIfDue(1_000_000_000L);
    log.flushIfDue(2_000_000_000L);

    assertThat(lines)
        .containsExactly(
            "Brokers down by direct evidence: [7]",
            "Brokers down by gossip: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] and 323 more");
  }
}
