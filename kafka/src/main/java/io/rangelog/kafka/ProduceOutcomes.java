package io.rangelog.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** Collects the outcomes of one Produce request's batches, and ends it within its timeout. */
final class ProduceOutcomes {
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** See {@link #failOverdueSends}. It exceeds the usual duration of a failover. */
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(3);

  private record Answer(String topic, PartitionProduceResponse response) {
    boolean hasPermanentError() {
      Errors error = Errors.forCode(response.errorCode());
      return error != Errors.NONE && !(error.exception() instanceof RetriableException);
    }
  }

  private record PendingSend(
      String topic, PartitionProducer.Send send, Deadline unavailableDeadline) {}

  private final ListenerContext context;
  private final ClientSoftware software;
  private final Deadline deadline;
  private final Duration timeout;
  private final BooleanSupplier isThrottled;
  private final List<CompletableFuture<Answer>> answers = new ArrayList<>();
  private final List<PendingSend> sends = new ArrayList<>();

  /** Restarts while a quota delays the token. */
  private Deadline storeDeadline;

  ProduceOutcomes(
      ListenerContext context,
      ClientSoftware software,
      Deadline deadline,
      BooleanSupplier isThrottled) {
    this.isThrottled = isThrottled;
    this.storeDeadline = deadline;
    this.context = context;
    this.software = software;
    this.deadline = deadline;
    this.timeout = Duration.ofNanos(deadline.getRemainingNanos());
  }

  int getBatchCount() {
    return answers.size();
  }

  void addRefusal(String topic, int partition, CompletableFuture<?> failedOutcome) {
    addOutcome(topic, partition, /* baseOffset= */ -1, failedOutcome);
  }

  void addSend(String topic, int partition, Batch batch, PartitionProducer.Send send) {
    boolean mayFailEarly = ProducerIds.hasExactRetries(batch.producerId());
    sends.add(
        new PendingSend(
            topic, send, mayFailEarly ? deadline.limitTo(UNAVAILABLE_TIMEOUT) : deadline));
    addOutcome(topic, partition, software.selectBaseOffset(batch.recordCount()), send.outcome());
  }

  /** The request of the batch's first copy enforces the timeout of {@code outcome}. */
  void addRepeat(String topic, int partition, Batch batch, CompletableFuture<?> outcome) {
    addOutcome(topic, partition, software.selectBaseOffset(batch.recordCount()), outcome);
  }

  /** Must follow the last batch. */
  CompletableFuture<ProduceResponseData> createResponse() {
    CompletableFuture<Void> completion =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    if (!completion.isDone()) {
      Future<?> checks =
          ForkJoinPool.commonPool()
              .scheduleWithFixedDelay(
                  this::failOverdueSends,
                  CHECK_INTERVAL_MILLIS,
                  CHECK_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
      var _ = completion.whenComplete((_, _) -> checks.cancel(false));
    }
    return completion.thenApply(_ -> groupAnswers());
  }

  /**
   * Responses leave in order, so a batch with unavailable keys delays those of all other topics. It
   * fails early if its repetition is certain to be recognized. Its records may still be stored. A
   * batch that only waits for a quota, or behind others of its topic, does not time out.
   */
  private void failOverdueSends() {
    if (isThrottled.getAsBoolean()) {
      storeDeadline = Deadline.createAfter(timeout);
    }
    for (PendingSend pending : sends) {
      PartitionProducer.Send send = pending.send();
      if (pending.unavailableDeadline().hasPassed() && send.sender().hasUnavailableKeys()) {
        send.outcome()
            .completeExceptionally(new UnavailableTopicException("some keys have no leader"));
      } else if (storeDeadline.hasPassed()
          && !context.storedBatches().hasEventWithin(pending.topic(), timeout)) {
        send.outcome()
            .completeExceptionally(
                new UnavailableTopicException("the batch was not stored within its timeout"));
      }
    }
  }

  private void addOutcome(
      String topic, int partition, long baseOffset, CompletableFuture<?> outcome) {
    answers.add(
        outcome.handle(
            (_, failure) -> {
              ApiError error =
                  failure == null ? ApiError.NONE : KafkaErrors.convertFailure(failure);
              if (failure == null) {
                context.storedBatches().addEvent(topic);
              } else if (error.is(Errors.NOT_LEADER_OR_FOLLOWER)) {
                context.unavailableBatches().addEvent(topic);
              }
              context.batchListener().accept(error.error());
              // Without a log start, the Java client never starts a new epoch.
              return new Answer(
                  topic,
                  new PartitionProduceResponse()
                      .setIndex(partition)
                      .setBaseOffset(failure == null ? baseOffset : -1)
                      .setLogStartOffset(0)
                      .setErrorCode(error.error().code())
                      .setErrorMessage(error.message()));
            }));
  }

  /** KafkaJS acts only on a response's first error, so a permanent one must come first. */
  private ProduceResponseData groupAnswers() {
    Map<String, TopicProduceResponse> topics = new LinkedHashMap<>();
    answers.stream()
        .map(CompletableFuture::resultNow)
        .sorted(Comparator.comparing(answer -> !answer.hasPermanentError()))
        .forEach(
            answer ->
                topics
                    .computeIfAbsent(
                        answer.topic(), name -> new TopicProduceResponse().setName(name))
                    .partitionResponses()
                    .add(answer.response()));
    ProduceResponseData response = new ProduceResponseData();
    response.responses().addAll(topics.values());
    return response;
  }
}
