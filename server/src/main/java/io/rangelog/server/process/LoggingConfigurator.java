package io.rangelog.server.process;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Logs to stderr, at the level in {@code RANGELOG_LOG_LEVEL}. Configuration in code keeps an XML
 * parser out of every start; the property {@code logback.configurationFile} still replaces it.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  private static final String PROJECT_LOGGER_NAME = "io.rangelog";
  private static final String CONSOLE_APPENDER_NAME = "console";
  private static final int MAX_QUEUED_EVENT_COUNT = 8192;
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX, UTC} %-5level [%thread] %logger{0}: %msg%n";

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (hasConfigurationFile()) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(loggerContext);
    encoder.setPattern(PATTERN);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setName(CONSOLE_APPENDER_NAME);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    loggerContext.getLogger(PROJECT_LOGGER_NAME).setLevel(selectLevel(Level.WARN));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Changes the default level to INFO, at which a broker logs its state changes. Events then pass
   * through a queue, and are dropped while it is full, so a blocked stderr blocks no broker thread.
   */
  public static void useServerLevel() {
    if (hasConfigurationFile()) {
      return;
    }
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.getLogger(PROJECT_LOGGER_NAME).setLevel(selectLevel(Level.INFO));
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.setQueueSize(MAX_QUEUED_EVENT_COUNT);
    queue.setDiscardingThreshold(0);
    queue.setNeverBlock(true);
    queue.addAppender(root.getAppender(CONSOLE_APPENDER_NAME));
    queue.start();
    root.detachAppender(CONSOLE_APPENDER_NAME);
    root.addAppender(queue);
  }

  /** Writes the queued events before the process ends, but waits for at most a second. */
  public static synchronized void stopLogging() {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }

  /** Runs {@code action}, and discards what the calling thread logs meanwhile. */
  public static void runWithoutLogging(Runnable action) {
    Thread mutedThread = Thread.currentThread();
    TurboFilter filter =
        new TurboFilter() {
          @Override
          public FilterReply decide(
              Marker marker,
              Logger logger,
              Level level,
              String format,
              Object[] arguments,
              Throwable error) {
            return Thread.currentThread().equals(mutedThread)
                ? FilterReply.DENY
                : FilterReply.NEUTRAL;
          }
        };
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.addTurboFilter(filter);
    action.run();
    context.getTurboFilterList().remove(filter);
  }

  private static boolean hasConfigurationFile() {
    return System.getProperty("logback.configurationFile") != null;
  }

  private static Level selectLevel(Level defaultLevel) {
    return Level.toLevel(System.getenv("RANGELOG_LOG_LEVEL"), defaultLevel);
  }
}
