package io.rangelog.client.outbox;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.ProducerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.produce.BatchProducer;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.StagedBlock;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Sends the committed outputs of one outbox to their topics, in order. Used on the loop. */
final class OutputPublisher {
  static final ProducerOptions PRODUCER_OPTIONS =
      ProducerOptions.createDefault().withStopOnFailure(true);

  private record Block(StagedBlock staged, long startIndex, long endIndex) {}

  private final RangelogClient client;
  private final EventLoop loop;
  private final String producerId;
  private final Predicate<String> isTopicAllowed;
  private final long firstIndex;
  private final SendQueue sends;
  private final Map<String, CompletableFuture<SequencedProducer>> producersByTopic =
      new HashMap<>();

  /** The first one waits for a producer. */
  private final ArrayDeque<Block> waitingBlocks = new ArrayDeque<>();

  private long nextIndex;

  /** Starts at the published count of {@code progress}. */
  OutputPublisher(
      RangelogClient client,
      EventLoop loop,
      String stagingTopic,
      OutboxProgress progress,
      Predicate<String> isTopicAllowed,
      Runnable onProgress,
      Consumer<RangelogException> onFailure) {
    this.client = client;
    this.loop = loop;
    this.isTopicAllowed = isTopicAllowed;
    this.producerId = stagingTopic + "/" + HexFormat.of().toHexDigits(progress.getOutboxId());
    this.firstIndex = progress.getPublishedCount();
    this.nextIndex = firstIndex;
    this.sends = new SendQueue(loop, onProgress, onFailure);
  }

  /** The creation of a producer checks that the topic exists, and that the token may send to it. */
  CompletableFuture<SequencedProducer> openTopic(String topic) {
    return producersByTopic.computeIfAbsent(topic, this::createProducer);
  }

  /**
   * Opens {@code topic}, or checks again that it has the same ID and that the token may send to it.
   */
  CompletableFuture<?> checkTopic(String topic) {
    CompletableFuture<SequencedProducer> opening = producersByTopic.get(topic);
    if (opening == null) {
      return openTopic(topic);
    }
    // The second producer sends nothing, so it may have the same producer ID.
    return opening.thenAcceptBoth(
        createProducer(topic),
        (opened, current) -> {
          if (getTopicId(opened) != getTopicId(current)) {
            throw createReplacedTopicError(topic);
          }
        });
  }

  static long getTopicId(SequencedProducer producer) {
    return ((BatchProducer) producer).getTopicId();
  }

  long getPublishedCount() {
    return firstIndex + sends.getStoredCount();
  }

  /** Returns the index after the added outputs. */
  long getNextIndex() {
    return nextIndex;
  }

  /** Adds the outputs from {@link #getNextIndex} to {@code endIndex}, which {@code block} has. */
  void addBlock(StagedBlock block, long endIndex) {
    waitingBlocks.add(new Block(block, nextIndex, endIndex));
    nextIndex = endIndex;
    if (waitingBlocks.size() == 1) {
      sendBlocks();
    }
  }

  void stop() {
    sends.stop();
  }

  private CompletableFuture<SequencedProducer> createProducer(String topic) {
    if (!isTopicAllowed.test(topic)) {
      return CompletableFuture.failedFuture(
          new RangelogException(
              ErrorCode.PERMISSION_DENIED,
              "the worker's commit has not proven a produce right on topic '" + topic + "'"));
    }
    return client.createProducerAsync(topic, producerId, PRODUCER_OPTIONS);
  }

  private static RangelogException createReplacedTopicError(String topic) {
    return new RangelogException(
        ErrorCode.TOPIC_NOT_FOUND,
        "topic '" + topic + "' was deleted, and another one has its name");
  }

  private void sendBlocks() {
    while (!waitingBlocks.isEmpty()) {
      for (StagedBlock.Topic topic : waitingBlocks.getFirst().staged().getTopicsList()) {
        CompletableFuture<SequencedProducer> producer = openTopic(topic.getName());
        if (!producer.isDone()) {
          // A failure counts only when the first output for that topic is reached.
          SendQueue.handleResult(loop, producer, opened -> sendBlocks(), error -> sendBlocks());
          return;
        }
      }
      sends.addSends(iterateSends(waitingBlocks.removeFirst()));
    }
  }

  private Iterator<SendQueue.Send> iterateSends(Block block) {
    Iterator<StagedBlocks.Output> outputs = StagedBlocks.iterateOutputs(block.staged());
    for (long index = block.staged().getFirstIndex(); index < block.startIndex(); index++) {
      var unused = outputs.next();
    }
    return LongStream.range(block.startIndex(), block.endIndex())
        .mapToObj(index -> outputs.next())
        .<SendQueue.Send>map(output -> () -> sendOutput(output))
        .iterator();
  }

  private CompletableFuture<SendResult> sendOutput(StagedBlocks.Output output) {
    CompletableFuture<SequencedProducer> opening = openTopic(output.topic().getName());
    RangelogException failure = SendQueue.findFailure(opening);
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    SequencedProducer producer = opening.join();
    if (getTopicId(producer) != output.topic().getTopicId()) {
      return CompletableFuture.failedFuture(createReplacedTopicError(output.topic().getName()));
    }
    return producer.trySend(output.sequence(), output.key(), output.value(), output.headers());
  }
}
