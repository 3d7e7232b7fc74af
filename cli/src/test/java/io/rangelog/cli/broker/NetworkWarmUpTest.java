package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class NetworkWarmUpTest {
  @Test
  void completesAllConnections() throws InterruptedException {
    List<Throwable> errors = new CopyOnWriteArrayList<>();

    long connectionCount = NetworkWarmUp.run(Duration.ofMinutes(1), errors::add);

    assertThat(connectionCount).isEqualTo(NetworkWarmUp.CONNECTION_COUNT);
    assertThat(errors).isEmpty();
  }
}
