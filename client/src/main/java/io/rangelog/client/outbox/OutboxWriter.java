package io.rangelog.client.outbox;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.outbox.FragmentAuthenticator;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.StagedBlock;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stages and publishes the outputs of one session of a worker. Used on the loop. After a failure it
 * does nothing more, and the session must end.
 */
public final class OutboxWriter {
  /** A drain reads the staging topic from the latest position that the worker has reported. */
  private static final long ACTIVE_POSITION_INTERVAL_NANOS = 2_000_000_000L;

  /** That position also keeps the other workers' staged records from expiring. */
  private static final long IDLE_POSITION_INTERVAL_NANOS = 60_000_000_000L;

  /**
   * Outputs are staged for this long after a check of their topic's ID and of the produce right.
   */
  private static final long TOPIC_LEASE_NANOS = 5_000_000_000L;

  private record Block(StagedBlock staged, long endIndex, long fragmentEndCount) {}

  /** The outputs from {@code index} on are staged above {@code position}. */
  private record Mark(long index, long position) {}

  private final OutboxClient client;
  private final EventLoop loop;
  private final String stagingTopic;
  private final long outboxId;
  private final FragmentAuthenticator authenticator;
  private final Supplier<CompletableFuture<?>> outboxOpener;
  private final Runnable onProgress;
  private final Consumer<RangelogException> onFailure;
  private final OutputPublisher publisher;
  private final SendQueue stagingSends;
  private final Map<String, Long> nextSequencesByTopic = new HashMap<>();
  private final Map<String, Long> checkNanosByTopic = new HashMap<>();
  private final ArrayDeque<OutputBlock> unsentBlocks = new ArrayDeque<>();
  private final ArrayDeque<Block> unstagedBlocks = new ArrayDeque<>();
  private final ArrayDeque<Block> uncommittedBlocks = new ArrayDeque<>();

  /** Null until the group has the outbox. */
  private @Nullable Producer stagingProducer;

  private boolean isWaiting;
  private boolean stopped;
  private long nextIndex;
  private long fragmentCount;
  private long stagedCount;
  private Mark mark = new Mark(0, 0);

  /** Replaces {@link #mark} once the outputs before it are published. */
  private Mark nextMark = mark;

  private long markNanos;

  /** {@code outboxOpener} registers {@code outboxId} in the group. No callback runs inline. */
  public OutboxWriter(
      OutboxClient client,
      EventLoop loop,
      String stagingTopic,
      long outboxId,
      FragmentAuthenticator authenticator,
      Supplier<CompletableFuture<?>> outboxOpener,
      Runnable onProgress,
      Consumer<RangelogException> onFailure) {
    this.client = client;
    this.loop = loop;
    this.stagingTopic = stagingTopic;
    this.outboxId = outboxId;
    this.authenticator = authenticator;
    this.outboxOpener = outboxOpener;
    this.onProgress = onProgress;
    this.onFailure = onFailure;
    this.publisher =
        new OutputPublisher(
            client,
            loop,
            stagingTopic,
            OutboxProgress.newBuilder().setOutboxId(outboxId).build(),
            topic -> true,
            onProgress,
            this::fail);
    this.stagingSends = new SendQueue(loop, this::countStagedBlocks, this::fail);
  }

  public long getOutboxId() {
    return outboxId;
  }

  public boolean isOpen() {
    return stagingProducer != null;
  }

  public long getStagedCount() {
    return stagedCount;
  }

  public long getPublishedCount() {
    return publisher.getPublishedCount();
  }

  /** Returns a position of the staging topic that all unpublished outputs exceed. */
  public long getStagingPosition() {
    if (nextMark.index() <= getPublishedCount()) {
      mark = nextMark;
    }
    return mark.position();
  }

  public void addBlocks(List<OutputBlock> blocks) {
    unsentBlocks.addAll(blocks);
    stageBlocks();
  }

  /** The group has confirmed the commit of the outputs below {@code committedCount}. */
  public void publishOutputs(long committedCount) {
    while (!uncommittedBlocks.isEmpty()
        && uncommittedBlocks.getFirst().endIndex() <= committedCount) {
      Block block = uncommittedBlocks.removeFirst();
      publisher.addBlock(block.staged(), block.endIndex());
    }
  }

  public void onTick() {
    long intervalNanos =
        nextIndex > mark.index() ? ACTIVE_POSITION_INTERVAL_NANOS : IDLE_POSITION_INTERVAL_NANOS;
    if (isOpen()
        && mark.equals(nextMark)
        && loop.getMonotonicNanos() - markNanos >= intervalNanos) {
      SendQueue.handleResult(
          loop,
          requestPosition(),
          position -> nextMark = new Mark(nextIndex, position),
          error -> {});
    }
  }

  public void stop() {
    stopped = true;
    stagingSends.stop();
    publisher.stop();
  }

  private void stageBlocks() {
    while (!stopped && !isWaiting && !unsentBlocks.isEmpty()) {
      Set<String> topics = unsentBlocks.getFirst().countsByTopic().keySet();
      if (!topics.stream().allMatch(this::hasTopicLease)) {
        renewTopicLeases(topics);
        return;
      }
      if (stagingProducer == null) {
        resumeAfter(openOutbox(), producer -> stagingProducer = producer);
        return;
      }
      stageBlock(unsentBlocks.removeFirst(), stagingProducer);
    }
  }

  private boolean hasTopicLease(String topic) {
    Long checkNanos = checkNanosByTopic.get(topic);
    return checkNanos != null && loop.getMonotonicNanos() - checkNanos < TOPIC_LEASE_NANOS;
  }

  /** All leases start at the last answer, so that slow checks cannot expire each other forever. */
  private void renewTopicLeases(Set<String> topics) {
    resumeAfter(
        CompletableFuture.allOf(
            topics.stream().map(publisher::checkTopic).toArray(CompletableFuture<?>[]::new)),
        checked -> topics.forEach(topic -> checkNanosByTopic.put(topic, loop.getMonotonicNanos())));
  }

  private CompletableFuture<Producer> openOutbox() {
    return outboxOpener
        .get()
        .thenCompose(opened -> requestPosition())
        .thenCompose(
            position -> {
              nextMark = new Mark(0, position);
              return client.createProducerAsync(stagingTopic, OutputPublisher.PRODUCER_OPTIONS);
            });
  }

  /** Each record that is staged after the result has arrived lies above it. */
  private CompletableFuture<Long> requestPosition() {
    markNanos = loop.getMonotonicNanos();
    ConsumerOptions options =
        ConsumerOptions.createDefault().withKey(StagedBlocks.encodeKey(outboxId));
    return client
        .resolveCursorAsync(stagingTopic, StartPosition.latest(), options)
        .thenApply(
            cursor ->
                PositionMaps.findMinPosition(CursorCodec.decode(cursor.toBytes()).positions()));
  }

  private void stageBlock(OutputBlock block, Producer producer) {
    StagedBlock.Builder builder =
        StagedBlock.newBuilder().setFirstIndex(nextIndex).setOutputs(block.outputs());
    block
        .countsByTopic()
        .forEach(
            (topic, count) ->
                builder
                    .addTopicsBuilder()
                    .setName(topic)
                    .setTopicId(OutputPublisher.getTopicId(publisher.openTopic(topic).join()))
                    .setFirstSequence(
                        nextSequencesByTopic.merge(topic, (long) count, Long::sum) - count));
    StagedBlock staged = builder.build();
    List<byte[]> fragments = StagedBlocks.encodeFragments(staged);
    nextIndex += block.getOutputCount();
    fragmentCount += fragments.size();
    unstagedBlocks.add(new Block(staged, nextIndex, fragmentCount));
    byte[] key = StagedBlocks.encodeKey(outboxId);
    stagingSends.addSends(
        fragments.stream()
            .map(authenticator::appendTag)
            .<SendQueue.Send>map(value -> () -> producer.trySend(key, value))
            .iterator());
  }

  private void countStagedBlocks() {
    while (!unstagedBlocks.isEmpty()
        && unstagedBlocks.getFirst().fragmentEndCount() <= stagingSends.getStoredCount()) {
      stagedCount = unstagedBlocks.getFirst().endIndex();
      uncommittedBlocks.add(unstagedBlocks.removeFirst());
    }
    onProgress.run();
  }

  private <T> void resumeAfter(CompletableFuture<T> future, Consumer<T> onSuccess) {
    isWaiting = true;
    SendQueue.handleResult(
        loop,
        future,
        result -> {
          isWaiting = false;
          onSuccess.accept(result);
          stageBlocks();
        },
        this::fail);
  }

  private void fail(RangelogException error) {
    if (!stopped) {
      stop();
      onFailure.accept(error);
    }
  }
}
