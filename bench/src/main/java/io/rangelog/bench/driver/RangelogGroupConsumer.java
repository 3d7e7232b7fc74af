package io.rangelog.bench.driver;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker of a consumer group, which commits each processed batch within the commit interval. */
final class RangelogGroupConsumer implements DriverConsumer {
  private static final SavedCursor STORED_IN_GROUP = new SavedCursor("of its group", 0);

  private final GroupConsumer consumer;
  private final Driver.GroupMember member;
  private final Executor commitTimer;
  private final RecordBytes view = new RecordBytes();
  private final List<Runnable> refusalHandlers = new ArrayList<>();
  private @Nullable GroupBatch lastUncommittedBatch;
  private @Nullable GroupBatch batch;
  private volatile @Nullable Throwable commitFailure;

  RangelogGroupConsumer(GroupConsumer consumer, Driver.GroupMember member) {
    this.consumer = consumer;
    this.member = member;
    commitTimer =
        CompletableFuture.delayedExecutor(
            member.commitInterval().toNanos(), TimeUnit.NANOSECONDS, Runnable::run);
  }

  @Override
  public int poll(int maxRecordCount) {
    if (commitFailure != null) {
      throw new IllegalStateException("a commit failed: " + commitFailure, commitFailure);
    }
    batch = consumer.pollNow(maxRecordCount);
    return batch.getRecordCount();
  }

  @Override
  public void readRecords(int recordCount, Consumer<RecordBytes> handler) {
    GroupBatch polled = Objects.requireNonNull(batch);
    ConsumerRecord last = RangelogConsumer.passRecords(polled, recordCount, view, handler);
    boolean isWhole = last == null || recordCount == polled.getRecordCount();
    addProcessedBatch(isWhole ? polled : polled.truncateAfter(Objects.requireNonNull(last)));
  }

  @Override
  public SavedCursor saveCursor(int recordCount) {
    return STORED_IN_GROUP;
  }

  @Override
  public void notifyWhenReady(Runnable callback) {
    consumer.notifyWhenReady(callback);
  }

  @Override
  public void close() {
    commitProcessedBatches();
    consumer.close();
  }

  private synchronized void addProcessedBatch(GroupBatch processed) {
    if (lastUncommittedBatch == null) {
      commitTimer.execute(this::commitProcessedBatches);
    } else if (lastUncommittedBatch.getGeneration() != processed.getGeneration()) {
      // The worker may have been replaced, which only a commit of the earlier batch shows.
      commitProcessedBatches();
    }
    lastUncommittedBatch = processed.withoutRecords();
    refusalHandlers.add(member.refusalHandlers().get());
  }

  private synchronized void commitProcessedBatches() {
    if (lastUncommittedBatch == null) {
      return;
    }
    List<Runnable> handlers = List.copyOf(refusalHandlers);
    CompletableFuture<?> _ =
        consumer
            .commitAsync(lastUncommittedBatch)
            .whenComplete(
                (isStored, failure) -> {
                  if (failure != null) {
                    commitFailure = failure;
                  }
                  // A close fails the commits that the cluster has not answered in time.
                  if (failure != null || !isStored) {
                    handlers.forEach(Runnable::run);
                  }
                });
    lastUncommittedBatch = null;
    refusalHandlers.clear();
  }
}
