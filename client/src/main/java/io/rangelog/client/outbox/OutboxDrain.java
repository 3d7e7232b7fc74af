package io.rangelog.client.outbox;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.outbox.FragmentAuthenticator;
import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.DrainTask;
import io.rangelog.protocol.proto.StagedBlock;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt to publish the outputs of a {@link DrainTask}. Used on the loop of its client. */
public final class OutboxDrain {
  /**
   * Ends an attempt without progress, so that the cause shows and other outboxes get their turn.
   */
  private static final long PROGRESS_TIMEOUT_NANOS = 15_000_000_000L;

  private static final int PREFETCH_BYTES = 2 << 20;
  private static final int MAX_UNPUBLISHED_BYTES = 2 << 20;

  private record PendingBlock(long endIndex, int sizeBytes) {}

  private final OutboxClient client;
  private final EventLoop loop;
  private final DrainTask task;
  private final long maxAgeNanos;
  private final FragmentAuthenticator authenticator;
  private final OutputPublisher publisher;
  private final ConsumerOptions options;
  private final CompletableFuture<DrainResult> result = new CompletableFuture<>();
  private final StagedBlocks blocks = new StagedBlocks();
  private final ArrayDeque<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private long unpublishedBytes;
  private io.rangelog.client.@Nullable Consumer consumer;
  private boolean readsFromEarliest;
  private boolean hasSeenLoss;

  /** The result of the attempt, once the outputs that were read are published. */
  private DrainResult.@Nullable Builder finalResult;

  /** An output that was staged more than {@code maxAgeNanos} ago may no longer be deduplicated. */
  public OutboxDrain(OutboxClient client, EventLoop loop, DrainTask task, long maxAgeNanos) {
    this.client = client;
    this.loop = loop;
    this.task = task;
    this.maxAgeNanos = maxAgeNanos;
    this.hasSeenLoss = task.getPredatesLoss();
    this.authenticator = new FragmentAuthenticator(task.getStagingSecret());
    this.publisher =
        new OutputPublisher(
            client,
            loop,
            task.getStagingTopic(),
            task.getProgress(),
            Set.copyOf(task.getProgress().getOutputTopicsList())::contains,
            this::readBlocks,
            this::fail);
    this.options =
        ConsumerOptions.createDefault()
            .withKey(StagedBlocks.encodeKey(task.getProgress().getOutboxId()))
            .withPrefetchBytes(PREFETCH_BYTES)
            .withStopAtEnd(true);
  }

  /** The future completes normally. The caller then closes the client. */
  public CompletableFuture<DrainResult> start() {
    SendQueue.handleResult(
        loop,
        client.resolveCursorAsync(task.getStagingTopic(), StartPosition.earliest(), options),
        earliest -> openConsumer(StartPosition.after(raiseCursor(earliest))),
        this::handleReadFailure);
    scheduleProgressCheck();
    return result;
  }

  private Cursor raiseCursor(Cursor earliest) {
    TopicCursor cursor = CursorCodec.decode(earliest.toBytes());
    IntervalMap<Long> start = new IntervalMap<>();
    start.put(cursor.getIntervals(), Math.max(0, task.getProgress().getStagingPosition()));
    return Cursor.parse(
        CursorCodec.encode(
            cursor.withPositions(PositionMaps.raisePositions(cursor.positions(), start))));
  }

  private void openConsumer(StartPosition start) {
    closeConsumer();
    SendQueue.handleResult(
        loop,
        client.createConsumerAsync(task.getStagingTopic(), start, options),
        opened -> {
          consumer = opened;
          readBlocks();
        },
        this::handleReadFailure);
  }

  private void readBlocks() {
    while (!pendingBlocks.isEmpty()
        && pendingBlocks.getFirst().endIndex() <= publisher.getPublishedCount()) {
      unpublishedBytes -= pendingBlocks.removeFirst().sizeBytes();
    }
    try {
      while (consumer != null && !result.isDone() && unpublishedBytes < MAX_UNPUBLISHED_BYTES) {
        RecordBatch batch = consumer.pollNow(1);
        if (!batch.isEmpty()) {
          addRecord(batch.iterator().next());
        } else if (consumer.isAtEnd()) {
          handleMissingOutputs(task.getProgress().getCommittedCount());
        } else {
          consumer.notifyWhenReady(() -> loop.execute(this::readBlocks));
          break;
        }
      }
    } catch (RangelogException e) {
      handleReadFailure(e);
    } catch (MalformedDataException e) {
      stopReading("its staged form is malformed: " + e.getMessage());
    }
    finishIfPublished();
  }

  private void addRecord(ConsumerRecord record) {
    byte[] fragment = authenticator.extractFragment(record.getValue());
    StagedBlock block = fragment == null ? null : blocks.addFragment(fragment);
    if (block == null) {
      return;
    }
    long committedCount = task.getProgress().getCommittedCount();
    long endIndex =
        Math.min(committedCount, block.getFirstIndex() + StagedBlocks.countOutputs(block));
    if (block.getFirstIndex() > publisher.getNextIndex()) {
      handleMissingOutputs(Math.min(committedCount, block.getFirstIndex()));
    } else if (endIndex <= publisher.getNextIndex()) {
      return;
    } else if (loop.getWallClockNanos() - record.getAppendTimeNanos() > maxAgeNanos) {
      stopReading(
          "it was staged at %s, so its topic may no longer recognize an earlier copy"
              .formatted(record.getAppendTime()));
    } else {
      pendingBlocks.add(new PendingBlock(endIndex, block.getSerializedSize()));
      unpublishedBytes += block.getSerializedSize();
      publisher.addBlock(block, endIndex);
      if (endIndex == committedCount) {
        stopReading(DrainResult.newBuilder().setPublishedCount(endIndex));
      }
    }
  }

  /** The staging topic lacks the outputs from the publisher's next index to {@code endIndex}. */
  private void handleMissingOutputs(long endIndex) {
    if (!readsFromEarliest) {
      // After a loss, later records can lie below the task's position.
      readsFromEarliest = true;
      openConsumer(StartPosition.earliest());
    } else if (hasSeenLoss) {
      stopReading(DrainResult.newBuilder().setPublishedCount(endIndex).setHasLostOutputs(true));
    } else {
      stopReading("it is missing from topic '" + task.getStagingTopic() + "'");
    }
  }

  private void handleReadFailure(RangelogException error) {
    if (error instanceof DataLostException loss) {
      hasSeenLoss = true;
      openConsumer(StartPosition.after(loss.getResumeCursor()));
    } else if (error.getCode() == ErrorCode.TOPIC_NOT_FOUND) {
      readsFromEarliest = true;
      handleMissingOutputs(task.getProgress().getCommittedCount());
    } else {
      stopReading(Objects.requireNonNull(error.getMessage()));
    }
    finishIfPublished();
  }

  private void stopReading(String error) {
    stopReading(
        DrainResult.newBuilder().setPublishedCount(publisher.getNextIndex()).setError(error));
  }

  private void stopReading(DrainResult.Builder newResult) {
    closeConsumer();
    finalResult = newResult;
  }

  private void closeConsumer() {
    if (consumer != null) {
      consumer.close();
      consumer = null;
    }
  }

  private void finishIfPublished() {
    if (finalResult != null && publisher.getPublishedCount() == publisher.getNextIndex()) {
      result.complete(finalResult.build());
    }
  }

  private void scheduleProgressCheck() {
    long publishedCount = publisher.getPublishedCount();
    loop.schedule(
        PROGRESS_TIMEOUT_NANOS,
        () -> {
          if (publisher.getPublishedCount() > publishedCount) {
            scheduleProgressCheck();
          } else if (!result.isDone()) {
            String cause =
                pendingBlocks.isEmpty()
                    ? "topic '" + task.getStagingTopic() + "'"
                    : "the output's topic";
            fail(new RangelogException(ErrorCode.TIMEOUT, cause + " does not answer"));
          }
        });
  }

  private void fail(RangelogException error) {
    publisher.stop();
    result.complete(
        DrainResult.newBuilder()
            .setPublishedCount(publisher.getPublishedCount())
            .setError(Objects.requireNonNull(error.getMessage()))
            .build());
  }
}
