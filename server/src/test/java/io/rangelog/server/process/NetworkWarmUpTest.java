package io.rangelog.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class NetworkWarmUpTest {
  @Test
  void completesAllConnections() throws InterruptedException {
    List<Throwable> errors = new CopyOnWriteArrayList<>();

    long connectionCount = NetworkWarmUp.run(Duration.ofMinutes(1), errors::add);

    assertThat(connectionCount).isEqualTo(NetworkWarmUp.CONNECTION_COUNT);
    assertThat(errors).isEmpty();
  }

  @Test
  void timeoutDuringConnectsLogsNoWarning() throws InterruptedException {
    List<Throwable> errors = new CopyOnWriteArrayList<>();
    Logger logger = (Logger) LoggerFactory.getLogger("io.netty");
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    try {
      for (int i = 0; i < 100; i++) {
        NetworkWarmUp.run(Duration.ofMillis(1 + i % 10), errors::add);
      }
    } finally {
      logger.detachAppender(appender);
    }

    assertThat(appender.list).noneMatch(event -> event.getLevel().isGreaterOrEqual(Level.WARN));
    assertThat(errors).isEmpty();
  }
}
