package io.rangelog.simulator.workload;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.RangelogException;
import io.rangelog.simulator.history.GroupHistory;
import io.rangelog.simulator.history.GroupHistory.Batch;
import io.rangelog.simulator.history.GroupHistory.Delivery;
import io.rangelog.simulator.scenario.Draws;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One join of a {@link GroupApplication}. It lags, commits late, commits prefixes, rewinds and
 * leaves, and its checkpoint store fails with known and unknown outcomes.
 */
final class GroupWorker {
  /** A failure of the checkpoint store. */
  static final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A batch, and its entry in the history. */
  private record Polled(GroupBatch batch, Batch entry) {}

  private final GroupApplication application;
  private final GroupHistory group;
  private final ClientSession session;
  private final RandomGenerator random;
  private final GroupConsumer consumer;
  private final String name;
  private final @Nullable CheckingListener listener;
  private int rewindCount;
  private boolean closed;
  private boolean refused;

  GroupWorker(
      GroupApplication application,
      ClientSession session,
      GroupConsumer consumer,
      String name,
      @Nullable CheckingListener listener) {
    this.application = application;
    this.group = application.getHistory();
    this.session = session;
    this.random = application.getRandom();
    this.consumer = consumer;
    this.name = name;
    this.listener = listener;
  }

  void awaitRecords() {
    if (!closed) {
      consumer.notifyWhenReady(() -> session.loop().execute(this::pollRecords));
    }
  }

  void close() {
    closed = true;
    var _ = consumer.closeAsync();
  }

  /** Returns whether the application has replaced this worker after a refusal of its claim. */
  boolean wasRefused() {
    return refused;
  }

  private void pollRecords() {
    if (closed) {
      return;
    }
    GroupBatch batch;
    try {
      batch = consumer.pollNow(application.drawPollRecordCount());
    } catch (StoreException _) {
      runLater(this::awaitRecords);
      return;
    } catch (DataLostException e) {
      application.requireAcceptedLoss(e);
      awaitRecords();
      return;
    } catch (RangelogException e) {
      if (application.isErasedStartRefusal(e)) {
        refused = true;
        close();
        application.recreateGroup(session);
        return;
      }
      ClientSession.requireCode(e, ErrorCode.CURSOR_EXPIRED);
      group.getRead().markExpired(session.getNowNanos());
      close();
      return;
    }
    if (listener != null) {
      listener.checkBatch(batch);
    }
    List<Delivery> deliveries = new ArrayList<>();
    for (ConsumerRecord received : batch) {
      deliveries.add(new Delivery(application.findRecord(received), received.getAppendTimeNanos()));
    }
    String worker = name + "." + rewindCount;
    Polled polled =
        new Polled(
            batch, group.addPoll(worker, batch.getGeneration(), deliveries, session.getNowNanos()));
    runLater(() -> finishBatch(polled));
  }

  private void finishBatch(Polled polled) {
    if (group.usesStore()) {
      if (!application.drawIrregularity()) {
        commitToStore(application.drawIrregularity() ? drawPrefix(polled) : polled);
      }
    } else if (application.drawIrregularity()) {
      commitToCluster(drawPrefix(polled));
      consumer.rewind();
      rewindCount++;
    } else {
      // Later polls overtake this commit, and commits overtake each other.
      runLater(() -> commitToCluster(polled));
    }
    awaitRecords();
  }

  private Polled drawPrefix(Polled polled) {
    if (polled.batch().isEmpty()) {
      return polled;
    }
    List<ConsumerRecord> records = new ArrayList<>();
    polled.batch().forEach(records::add);
    int count = 1 + random.nextInt(records.size());
    Batch entry = polled.entry();
    return new Polled(
        polled.batch().truncateAfter(records.get(count - 1)),
        new Batch(
            entry.worker(),
            entry.number(),
            entry.generation(),
            entry.deliveries().subList(0, count)));
  }

  private void commitToCluster(Polled polled) {
    group.addCommitStart(polled.entry());
    session.handleResult(
        consumer.commitAsync(polled.batch()),
        isCommitted -> {
          if (isCommitted) {
            group.addCommitSuccess(polled.entry());
          }
        },
        failure -> ClientSession.requireCode(failure, ErrorCode.TIMEOUT, ErrorCode.CLOSED));
  }

  private void commitToStore(Polled polled) {
    try {
      var _ =
          consumer.commit(
              polled.batch(),
              MemoryCheckpointStore.skipLeaseCheck(
                  (_, _, expected, next) -> runTransaction(polled, expected, next)));
    } catch (StoreException _) {
      // The next poll resumes at the stored checkpoint.
    }
  }

  private boolean runTransaction(Polled polled, Checkpoint expected, Checkpoint next) {
    Runnable writeOutput = () -> group.addOutput(polled.entry(), session.getNowNanos());
    if (!application.drawIrregularity()) {
      return application.getStore().commitCheckpoint(expected, next, writeOutput);
    }
    if (random.nextBoolean()) {
      // The transaction reaches the store later, even if this process has ended by then.
      session
          .scheduler()
          .schedule(
              Draws.drawLogUniform(random, 10_000, 10_000_000_000L),
              () -> application.getStore().commitCheckpoint(expected, next, writeOutput));
    }
    throw new StoreException();
  }

  private void runLater(Runnable task) {
    session
        .loop()
        .schedule(
            application.drawLagNanos(),
            () -> {
              if (!closed) {
                task.run();
              }
            });
  }
}
