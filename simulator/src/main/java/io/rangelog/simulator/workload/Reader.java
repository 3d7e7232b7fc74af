package io.rangelog.simulator.workload;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A consuming application. It restarts its workers from saved cursors, redistributes their slices,
 * lags, and begins a new {@link Read} when its cursor has expired.
 */
final class Reader implements Application {
  /** Bounds how long a corrected clock still takes part in the median of its peers. */
  private static final long CLOCK_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** The stages of a run, in order. */
  enum Stage {
    RUNNING,
    /** No more lag, restarts or new reads, so that a stalled consumer stays stalled. */
    DRAINING,
    /** Reads to the end once more. */
    FINISHING,
    FINISHED
  }

  private final RandomGenerator random;
  private final History history;
  private final HistoryTopic topic;
  private final String name;
  private final ReaderStyle style;
  private final List<Read> reads = new ArrayList<>();
  private final List<SliceWorker> workers = new ArrayList<>();
  private SliceWorker.@Nullable Context context;
  private Stage stage = Stage.RUNNING;
  private boolean finalGeneration;
  private long generationStartNanos;
  private int generation;

  Reader(
      RandomGenerator random, History history, HistoryTopic topic, String name, ReaderStyle style) {
    this.random = random;
    this.history = history;
    this.topic = topic;
    this.name = name;
    this.style = style;
  }

  @Override
  public void start(ClientSession session) {
    workers.clear();
    if (context == null) {
      startRead(session);
    } else {
      startGeneration(createContext(session, context.read(), context.savedState()));
    }
  }

  HistoryTopic getTopic() {
    return topic;
  }

  List<Read> getReads() {
    return reads;
  }

  Stage getStage() {
    return stage;
  }

  boolean isStarted() {
    return context != null || stage == Stage.FINISHED;
  }

  void beginDraining() {
    stage = Stage.DRAINING;
  }

  void beginFinishing() {
    if (stage != Stage.FINISHED) {
      stage = Stage.FINISHING;
      if (context != null) {
        scheduleRestart(context, 0);
      }
    }
  }

  /** Returns whether {@code record}, the last of its key, was processed or can no longer be. */
  boolean hasReceived(SentRecord record) {
    return stage == Stage.FINISHED
        || !style.filter().matchesRecord(record)
        || workers.stream()
            .anyMatch(worker -> record.equals(worker.findLastRecord(record.getKey())));
  }

  int drawPollRecordCount() {
    return stage == Stage.RUNNING
        ? 1 + random.nextInt(style.maxPollRecordCount())
        : Integer.MAX_VALUE;
  }

  long drawLagNanos() {
    return stage == Stage.RUNNING && style.maxLagNanos() > 0 && Draws.drawChance(random, 0.1)
        ? Draws.drawLogUniform(random, 1_000_000, style.maxLagNanos())
        : 0;
  }

  /** Ends a read whose cursor has expired, or whose start time a slow clock has made ambiguous. */
  void handleFailure(SliceWorker.Context current, Throwable failure) {
    if (!isRefusedForClockStep(current.read(), failure, "a leader's clock is behind")
        || !history.hasClockStepSince(current.read().getStartedNanos() - CLOCK_SAMPLE_AGE_NANOS)) {
      ClientSession.requireCode(failure, ErrorCode.CURSOR_EXPIRED);
      current.read().markExpired(current.session().getNowNanos());
    }
    closeWorkers();
    context = null;
    if (stage == Stage.DRAINING) {
      stage = Stage.FINISHED;
    } else {
      startRead(current.session());
    }
  }

  void handleWorkerEnd(SliceWorker.Context current) {
    if (!workers.stream().allMatch(SliceWorker::isAtEnd)) {
      return;
    }
    Map<String, SentRecord> lastByKey = new HashMap<>(current.savedState().getLastByKey());
    current
        .read()
        .addEnd(new Read.End(generationStartNanos, current.session().getNowNanos(), lastByKey));
    if (finalGeneration) {
      closeWorkers();
      stage = Stage.FINISHED;
    } else {
      scheduleRestart(current, Draws.drawNanos(random, 50, 3_000));
    }
  }

  private void startRead(ClientSession session) {
    Read.Start start = drawStart(session);
    Read read = history.createRead(topic, name + "#" + reads.size(), start, session.getNowNanos());
    read.setFilter(style.filter());
    reads.add(read);
    resolveStart(session, read, start);
  }

  private void resolveStart(ClientSession session, Read read, Read.Start start) {
    session.handleResult(
        session.client().resolveCursorAsync(topic.name(), convertStart(start)),
        cursor -> {
          read.markResolved(session.getNowNanos());
          startGeneration(createContext(session, read, new SavedState(cursor)));
        },
        failure -> {
          if (isRefusedForClockStep(read, failure, "clocks have been ahead")) {
            // Append times that are ahead cannot answer a time.
            startRead(session);
          } else {
            ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
            resolveStart(session, read, start);
          }
        });
  }

  private boolean isRefusedForClockStep(Read read, Throwable failure, String expectedCause) {
    return read.getStart() instanceof Read.AtTime
        && history.getMaxClockLeadNanos() > TimeUnit.SECONDS.toNanos(1)
        && failure.toString().contains(expectedCause)
        && ClientSession.hasCode(failure, ErrorCode.INVALID_ARGUMENT);
  }

  private Read.Start drawStart(ClientSession session) {
    if (style.alwaysFromEarliest() || stage != Stage.RUNNING) {
      return new Read.Earliest();
    }
    long offsetNanos = random.nextLong(TimeUnit.SECONDS.toNanos(-15), TimeUnit.SECONDS.toNanos(2));
    Read.Start atTime = new Read.AtTime(session.loop().getWallClockNanos() + offsetNanos);
    return Draws.drawElement(random, List.of(new Read.Earliest(), new Read.Latest(), atTime));
  }

  private static StartPosition convertStart(Read.Start start) {
    return switch (start) {
      case Read.Earliest _ -> StartPosition.earliest();
      case Read.Latest _ -> StartPosition.latest();
      case Read.AtTime time -> StartPosition.at(Instant.ofEpochSecond(0, time.unixNanos()));
    };
  }

  private SliceWorker.Context createContext(ClientSession session, Read read, SavedState state) {
    return new SliceWorker.Context(session, random, history, read, state, this);
  }

  /** Replaces the workers by new ones that start from the saved cursors. */
  void startGeneration(SliceWorker.Context current) {
    closeWorkers();
    context = current;
    generationStartNanos = current.session().getNowNanos();
    finalGeneration = stage == Stage.FINISHING;
    if (random.nextBoolean()
        && (!history.isLossAccepted() || current.savedState().hasOneHistory())) {
      current
          .savedState()
          .redistributeSlices(1 + random.nextInt(style.maxSliceCount()), history.isLossAccepted());
    }
    boolean stopAtEnd =
        finalGeneration
            || (stage == Stage.RUNNING && Draws.drawChance(random, style.stopAtEndProbability()));
    for (int index = 0; index < current.savedState().getCursors().size(); index++) {
      workers.add(new SliceWorker(current, index));
      workers.getLast().start(style.createOptions().withStopAtEnd(stopAtEnd));
    }
    if (style.maxLifetimeNanos() > 0) {
      scheduleInGeneration(
          current,
          random.nextLong(style.maxLifetimeNanos()),
          () -> {
            if (stage == Stage.RUNNING) {
              restartOrAbandon(current);
            }
          });
    }
  }

  private void restartOrAbandon(SliceWorker.Context current) {
    if (Draws.drawChance(random, 0.15)) {
      closeWorkers();
      context = null;
      startRead(current.session());
    } else {
      startGeneration(current);
    }
  }

  private void scheduleRestart(SliceWorker.Context current, long delayNanos) {
    scheduleInGeneration(current, delayNanos, () -> startGeneration(current));
  }

  private void scheduleInGeneration(SliceWorker.Context current, long delayNanos, Runnable task) {
    int expectedGeneration = generation;
    current
        .session()
        .loop()
        .schedule(
            delayNanos,
            () -> {
              if (generation == expectedGeneration) {
                task.run();
              }
            });
  }

  private void closeWorkers() {
    generation++;
    workers.forEach(SliceWorker::close);
    workers.clear();
  }

  @Override
  public String toString() {
    return name + " (" + stage + ")";
  }
}
