package io.rangelog.simulator.trace;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.SubstituteLoggerFactory;

/** Sends the product's log messages to the trace of the calling thread's run, or discards them. */
public final class LogCapture extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final ThreadLocal<Consumer<String>> SINK = new ThreadLocal<>();

  static {
    // While another thread initializes SLF4J, it returns substitute loggers.
    while (LoggerFactory.getILoggerFactory() instanceof SubstituteLoggerFactory) {
      Thread.onSpinWait();
    }
    Logger root = (Logger) LoggerFactory.getLogger(org.slf4j.Logger.ROOT_LOGGER_NAME);
    LogCapture appender = new LogCapture();
    appender.start();
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(Level.DEBUG);
  }

  private LogCapture() {}

  public static void setSink(@Nullable Consumer<String> sink) {
    SINK.set(sink);
  }

  @Override
  protected void append(ILoggingEvent event) {
    Consumer<String> sink = SINK.get();
    if (sink != null) {
      sink.accept(
          "LOG %s %s %s"
              .formatted(
                  event.getLevel(),
                  event.getFormattedMessage(),
                  ThrowableProxyUtil.asString(event.getThrowableProxy())));
    }
  }
}
