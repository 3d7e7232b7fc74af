package io.rangelog.simulator.loss;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientSession;
import java.util.random.RandomGenerator;

/** Reads a topic from earliest, and continues from the resume cursor of each {@code DATA_LOST}. */
final class ResumingReader {
  private ClientSession session;
  private StartPosition savedStart = StartPosition.earliest();
  private final RandomGenerator random;
  private final History history;
  private final ReadLog log;
  private final ConsumerOptions options;
  private long maxLagNanos;
  private boolean atEnd;

  /** A reader with a positive {@code maxLagNanos} sleeps now and then, without a consumer. */
  ResumingReader(
      ClientSession session,
      RandomGenerator random,
      History history,
      ReadLog log,
      boolean stopAtEnd,
      long maxLagNanos) {
    this.session = session;
    this.random = random;
    this.history = history;
    this.log = log;
    this.options = ConsumerOptions.createDefault().withStopAtEnd(stopAtEnd);
    this.maxLagNanos = maxLagNanos;
  }

  void start() {
    openConsumer(StartPosition.earliest());
  }

  /** Continues in a new process, after the end of the previous one. */
  void restart(ClientSession newSession) {
    session = newSession;
    if (!log.hasEnded()) {
      session.loop().execute(() -> openConsumer(savedStart));
    }
  }

  void stopLagging() {
    maxLagNanos = 0;
  }

  boolean isFinished() {
    return atEnd || log.isTopicMissing();
  }

  private void openConsumer(StartPosition start) {
    savedStart = start;
    session.handleResult(
        session.client().createConsumerAsync(log.getTopic().name(), start, options),
        consumer -> {
          if (start instanceof StartPosition.Earliest) {
            log.setStartCursor(consumer.getCursor());
          }
          awaitRecords(consumer);
        },
        failure -> {
          if (ClientSession.hasCode(failure, ErrorCode.TIMEOUT)) {
            openConsumer(start);
          } else {
            if (start instanceof StartPosition.AfterCursor after) {
              log.setRefusedCursor(after.cursor(), session.scheduler().getNowNanos());
            }
            log.addFinalError(failure);
          }
        });
  }

  private void awaitRecords(Consumer consumer) {
    savedStart = StartPosition.after(consumer.getCursor());
    consumer.notifyWhenReady(() -> session.loop().execute(() -> pollRecords(consumer)));
  }

  private void pollRecords(Consumer consumer) {
    try {
      consumer.pollNow().forEach(received -> log.addRecord(history, received));
    } catch (DataLostException e) {
      history.requireAcceptedLoss(e);
      log.addLossReport(e, consumer.getCursor());
      consumer.close();
      openConsumer(StartPosition.after(e.getResumeCursor()));
      return;
    } catch (RangelogException e) {
      log.setRefusedCursor(consumer.getCursor(), session.scheduler().getNowNanos());
      log.addFinalError(e);
      consumer.close();
      return;
    }
    if (consumer.isAtEnd()) {
      atEnd = true;
      consumer.close();
    } else if (maxLagNanos > 0 && Draws.drawChance(random, 0.2)) {
      savedStart = StartPosition.after(consumer.getCursor());
      consumer.close();
      session.loop().schedule(random.nextLong(maxLagNanos), () -> openConsumer(savedStart));
    } else {
      awaitRecords(consumer);
    }
  }
}
