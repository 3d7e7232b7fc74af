package io.rangelog.simulator.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.AssignmentListener;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.KeySet;
import io.rangelog.client.Outputs;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.HashKeySet;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.simulator.history.PipelineRecords;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * One join of a {@link Stage}. It counts the records of each key, keeps that state in the
 * changelog, and writes a random number of outputs. It lags, rewinds, commits prefixes and leaves.
 */
final class StageWorker implements AssignmentListener {
  private final Pipeline pipeline;
  private final Stage stage;
  private final ClientSession session;
  private final RandomGenerator random;
  private final Map<String, Integer> recordCountsByKey = new HashMap<>();

  /** A listener cannot block in the simulator, so these keys are loaded after its poll. */
  private IntervalSet unloadedKeys = IntervalSet.EMPTY;

  private boolean closed;

  StageWorker(Pipeline pipeline, Stage stage, ClientSession session) {
    this.pipeline = pipeline;
    this.stage = stage;
    this.session = session;
    this.random = pipeline.getRandom();
  }

  void joinGroup() {
    if (pipeline.hasFailed()) {
      return;
    }
    GroupOptions options =
        GroupOptions.createDefault()
            .withSessionTimeout(Duration.ofMillis(random.nextLong(1_000, 5_000)))
            .withProcessingTimeout(Duration.ofMillis(random.nextLong(3_000, 20_000)))
            .withAssignmentListener(this);
    session.handleResult(
        session.client().joinGroupAsync(stage.inputTopics, stage.group, options),
        consumer -> {
          awaitRecords(consumer);
          session.loop().schedule(Draws.drawNanos(random, 3_000, 200_000), () -> rescale(consumer));
        },
        this::handleFailure);
  }

  @Override
  public void onAssigned(KeySet keys) {
    unloadedKeys = unloadedKeys.union(HashKeySet.getIntervals(keys));
  }

  @Override
  public void onRevoked(KeySet keys) {
    unloadedKeys = unloadedKeys.subtract(HashKeySet.getIntervals(keys));
    recordCountsByKey.keySet().removeIf(key -> keys.contains(key.getBytes(UTF_8)));
  }

  private void rescale(GroupConsumer consumer) {
    if (!closed && !pipeline.isStopped()) {
      close(consumer);
      joinAgain();
    }
  }

  private void close(GroupConsumer consumer) {
    closed = true;
    var _ = consumer.closeAsync();
  }

  private void joinAgain() {
    session
        .loop()
        .schedule(
            Draws.drawNanos(random, 1, 5_000),
            new StageWorker(pipeline, stage, session)::joinGroup);
  }

  private void handleFailure(Throwable failure) {
    if (ClientSession.hasCode(failure, ErrorCode.TIMEOUT)
        || pipeline.isRefusedDuringUpgrade(failure)
        || (ClientSession.hasCode(failure, ErrorCode.GROUP_NOT_FOUND)
            && pipeline.isLossAccepted())) {
      joinAgain();
    } else if (ClientSession.hasCode(failure, ErrorCode.CURSOR_DIVERGED)
        && pipeline.isLossAccepted()) {
      session.handleResult(
          hasDivergedGroup(),
          hasDiverged -> {
            if (hasDiverged) {
              pipeline.fail(failure);
            } else {
              joinAgain();
            }
          },
          this::handleFailure);
    } else {
      pipeline.fail(failure);
    }
  }

  /** Is false if only this worker's own positions belong to an erased history. */
  private CompletableFuture<Boolean> hasDivergedGroup() {
    return session
        .client()
        .getGroupAdmin()
        .describeGroupAsync(Collections.min(stage.inputTopics), stage.group)
        .thenCompose(
            group ->
                group.furtherInputs().stream()
                    .map(input -> hasDivergedCursor(input.topic(), input.cursor()))
                    .reduce(
                        hasDivergedCursor(group.topic(), group.cursor()),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr)));
  }

  private CompletableFuture<Boolean> hasDivergedCursor(String topic, Cursor cursor) {
    long historyId = CursorCodec.decode(cursor.toBytes()).timeline().history().id();
    return session
        .client()
        .getAdmin()
        .describeTopicAsync(topic, /* includeRanges= */ false)
        .thenApply(
            state -> !Timeline.fromBytes(state.getTimeline()).history().containsId(historyId));
  }

  private void awaitRecords(GroupConsumer consumer) {
    consumer.notifyWhenReady(() -> runLater(() -> pollRecords(consumer)));
  }

  private void pollRecords(GroupConsumer consumer) {
    GroupBatch batch;
    try {
      batch = consumer.pollNow(1 + random.nextInt(50));
    } catch (DataLostException e) {
      stage.reportedLosses.add(pipeline.parseLoss(e));
      awaitRecords(consumer);
      return;
    } catch (RangelogException e) {
      close(consumer);
      handleFailure(e);
      return;
    }
    if (unloadedKeys.isEmpty()) {
      runLater(() -> processBatch(consumer, batch));
      return;
    }
    KeySet keys = new HashKeySet(unloadedKeys);
    unloadedKeys = IntervalSet.EMPTY;
    new TopicScan(
            pipeline,
            session,
            stage.changelogTopic,
            keys,
            scan -> {
              scan.getEntries()
                  .forEach(
                      entry ->
                          recordCountsByKey.put(
                              entry.key(), stage.getAttempt(entry).recordCount()));
              runLater(() -> processBatch(consumer, batch));
            })
        .readFrom(StartPosition.earliest());
  }

  private void processBatch(GroupConsumer consumer, GroupBatch polled) {
    List<ConsumerRecord> records = new ArrayList<>();
    polled.forEach(records::add);
    boolean rewinds = !records.isEmpty() && pipeline.drawIrregularity();
    int committedCount = rewinds ? random.nextInt(records.size()) : records.size();
    Outputs outputs = Outputs.create();
    List<Stage.Attempt> attempts = new ArrayList<>();
    for (ConsumerRecord record : records) {
      boolean isCommitted = attempts.size() < committedCount;
      Stage.Attempt attempt = processRecord(record, isCommitted ? outputs : Outputs.create());
      if (isCommitted) {
        attempts.add(attempt);
      }
    }
    if (records.isEmpty()) {
      awaitCommit(consumer.commitAsync(polled), attempts);
    } else if (committedCount > 0) {
      awaitCommit(
          consumer.commitAsync(polled.truncateAfter(records.get(committedCount - 1)), outputs),
          attempts);
    }
    if (rewinds) {
      consumer.rewind();
    }
    awaitRecords(consumer);
  }

  private Stage.Attempt processRecord(ConsumerRecord record, Outputs outputs) {
    PipelineRecords.Entry input = pipeline.getEntry(record);
    if (!input.topic().equals(record.getTopic())) {
      throw new Violation(
          Property.PIPELINE, "%s was polled as a record of %s", input, record.getTopic());
    }
    List<PipelineRecords.Entry> entries = new ArrayList<>();
    entries.add(pipeline.createEntry(stage.changelogTopic, input.key()));
    for (int count = random.nextInt(3); count > 0; count--) {
      entries.add(
          pipeline.createEntry(
              stage.outputTopic, random.nextBoolean() ? input.key() : pipeline.drawKey()));
    }
    entries.forEach(
        entry ->
            outputs.add(entry.topic(), entry.key().getBytes(UTF_8), pipeline.encodeValue(entry)));
    Stage.Attempt attempt =
        new Stage.Attempt(input, entries, recordCountsByKey.merge(input.key(), 1, Integer::sum));
    stage.addAttempt(attempt);
    return attempt;
  }

  private void awaitCommit(CompletableFuture<Boolean> commit, List<Stage.Attempt> attempts) {
    session.handleResult(
        commit,
        isCommitted -> {
          if (isCommitted) {
            stage.confirmedAttempts.addAll(attempts);
          }
        },
        failure -> {
          // If a loss has ended the worker, its next poll gets the same error.
          if (!pipeline.isLossAccepted() && !pipeline.isRefusedDuringUpgrade(failure)) {
            ClientSession.requireCode(
                failure,
                attempts.isEmpty() ? ErrorCode.TIMEOUT : ErrorCode.RESOURCE_EXHAUSTED,
                ErrorCode.CLOSED,
                ErrorCode.RESOURCE_EXHAUSTED);
          }
        });
  }

  private void runLater(Runnable task) {
    long lagNanos = pipeline.drawIrregularity() ? Draws.drawNanos(random, 1, 8_000) : 0;
    session
        .loop()
        .schedule(
            lagNanos,
            () -> {
              if (!closed && !pipeline.hasFailed()) {
                task.run();
              }
            });
  }
}
