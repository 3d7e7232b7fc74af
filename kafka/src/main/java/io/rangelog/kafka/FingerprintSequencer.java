package io.rangelog.kafka;

import io.rangelog.client.Futures;
import io.rangelog.client.produce.SequenceAccess;
import io.rangelog.client.produce.StoredSequences;
import io.rangelog.protocol.SpanSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.UnknownProducerIdException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.jspecify.annotations.Nullable;

/**
 * Sequences the batches of a fingerprinted producer by {@link BatchSpan}. Before each run, it reads
 * from the topic's leaders which of the producer's batches are stored.
 */
final class FingerprintSequencer implements Sequencer {
  /** How long a batch waits for earlier ones at another listener, before it is refused. */
  private static final Duration GAP_TIMEOUT = Duration.ofSeconds(2);

  /** After this time, the answers of some leaders may decide a batch without the others. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A client without exact retries may return from another listener with a sequence that it has
   * used there. After a pause of this length, its run therefore continues only after a lookup. It
   * is below the first retry delay of KafkaJS.
   */
  static final Duration RECHECK_TIMEOUT = Duration.ofMillis(200);

  /** The default request timeout of Kafka's clients. */
  private static final Duration LATE_LOOKUP_TIMEOUT = Duration.ofSeconds(30);

  private static final long NO_SLOT = -1;
  private static final long MIN_RETRY_DELAY_MILLIS = 2;
  private static final long MAX_RETRY_DELAY_MILLIS = 100;

  private record SentBatch(BatchSpan span, CompletableFuture<?> outcome) {
    boolean hasSucceeded() {
      return outcome.state() == CompletableFuture.State.SUCCESS;
    }
  }

  private record Lookup(BatchSpan span, BatchSpan.Status status, StoredSequences stored) {
    boolean isComplete() {
      return stored.isComplete();
    }
  }

  /** The state of a run that is admitted. */
  private static final class Run {
    SequenceAccess sequences;
    final long firstSlot;
    final Queue<SentBatch> unretiredBatches = new ArrayDeque<>(0);
    long firstUnretiredSlot;
    long nextSlot;
    @Nullable BatchSpan lastSpan;
    Deadline recheckDeadline = Deadline.createAfter(RECHECK_TIMEOUT);

    Run(SequenceAccess sequences, long firstSlot) {
      this.sequences = sequences;
      this.firstSlot = firstSlot;
      this.firstUnretiredSlot = firstSlot;
      this.nextSlot = firstSlot;
    }

    SpanSet collectReportedSpans() {
      SpanSet spans = new SpanSet();
      if (firstUnretiredSlot > firstSlot) {
        spans.add(
            BatchSpan.getSlotStart(firstSlot), BatchSpan.getSlotStart(firstUnretiredSlot) - 1);
      }
      unretiredBatches.forEach(batch -> spans.addAll(batch.span().createDeclaration()));
      return spans;
    }
  }

  private final PartitionProducer.Key key;
  private final ListenerContext context;
  private final SequenceCheck sequenceCheck = new SequenceCheck();
  private @Nullable Run run;

  /** Set once the client was told to leave this epoch. Its later batches must not pass that one. */
  private @Nullable ApiException epochError;

  FingerprintSequencer(PartitionProducer.Key key, ListenerContext context) {
    this.key = key;
    this.context = context;
  }

  @Override
  public boolean continuesRun(Batch batch) {
    return run != null
        && (run.nextSlot & Integer.MAX_VALUE) == batch.baseSequence()
        && run.nextSlot <= BatchSpan.MAX_SLOT
        && (ProducerIds.hasExactRetries(batch.producerId())
            || !(run.recheckDeadline.hasPassed()
                || context
                    .conflicts()
                    .repeatsDisplacedBatch(key, BatchSpan.createInSlot(batch, run.nextSlot))));
  }

  @Override
  public void admitRun(
      Batch batch, RecordSender producer, boolean isLastSender, Deadline deadline) {
    Run previous = run;
    run = null;
    if (epochError != null) {
      throw epochError;
    }
    boolean hasExactRetries = ProducerIds.hasExactRetries(batch.producerId());
    // A lookup misses the records that still wait in this listener.
    CompletableFuture<?> unresolvedSend = context.activeProducers().getResolution(key);
    if (!unresolvedSend.isDone()
        && ((hasExactRetries && producer.hasUnavailableKeys())
            || !deadline.awaitCompletion(unresolvedSend))) {
      throw new UnavailableTopicException("earlier batches of this producer have no outcome");
    }
    SequenceAccess sequences = ((RecordSender.Sequenced) producer).getSequences();
    long resumableSlot =
        previous != null && previous.unretiredBatches.stream().allMatch(SentBatch::hasSucceeded)
            ? previous.nextSlot
            : NO_SLOT;
    long slot;
    try {
      slot = waitForSlot(batch, sequences, isLastSender ? resumableSlot : NO_SLOT, deadline);
    } catch (UnavailableTopicException e) {
      if (hasExactRetries) {
        startLateLookup(sequences);
      }
      throw e;
    }
    run = slot == resumableSlot ? Objects.requireNonNull(previous) : new Run(sequences, slot);
    run.sequences = sequences;
  }

  /**
   * The client has at most five batches in flight on a connection. It has thus received the outcome
   * of the fifth batch before this one, and repeats none up to there that has succeeded.
   */
  @Override
  public long assignSequences(Batch batch, CompletableFuture<?> outcome) {
    Run current = Objects.requireNonNull(run);
    sequenceCheck.recordSend();
    Queue<SentBatch> batches = current.unretiredBatches;
    if (batches.size() == BatchSpan.MAX_IN_FLIGHT_BATCH_COUNT) {
      SentBatch oldest = batches.remove();
      if (oldest.hasSucceeded()) {
        current.firstUnretiredSlot = oldest.span().getNextSlot();
      }
    }
    BatchSpan span = BatchSpan.createInSlot(batch, current.nextSlot);
    batches.add(new SentBatch(span, outcome));
    current.sequences.reportSequences(current.collectReportedSpans());
    current.lastSpan = span;
    current.recheckDeadline = Deadline.createAfter(RECHECK_TIMEOUT);
    current.nextSlot = span.getNextSlot();
    return span.firstSequence();
  }

  /** Every sequence of a retired slot is a duplicate, whichever batch had that slot. */
  @Override
  public Runnable createDuplicateCheck(Deadline deadline) {
    SequenceAccess sequences = Objects.requireNonNull(run).sequences;
    BatchSpan span = Objects.requireNonNull(run.lastSpan);
    return () -> {
      for (int attempt = 0; ; attempt++) {
        StoredSequences stored =
            lookUpSlot(sequences, span.slot(), getLookupTimeout(attempt > 0, deadline));
        if (span.isRetired(stored.spans())) {
          throw new OutOfOrderSequenceException(
              "the producer has had another batch with these sequences acknowledged");
        }
        if (span.mayShareSequences(stored.spans())) {
          throw new UnknownServerException(
              "another batch of this producer may have some native sequences of this one");
        }
        if (stored.isComplete() || span.isStored(stored.spans())) {
          return;
        }
        waitBeforeRetry(attempt, deadline);
      }
    };
  }

  @Override
  public void recordRefusal(Batch batch) {
    sequenceCheck.recordRefusal(batch.baseSequence());
  }

  /** Finds out whether the topic's leaders are only slow, so that the next admission waits. */
  private void startLateLookup(SequenceAccess sequences) {
    var _ =
        sequences
            .lookUpSequences(SpanSet.MAX_VALUE, LATE_LOOKUP_TIMEOUT)
            .thenAccept(
                stored -> {
                  if (stored.isComplete()) {
                    context.lateLookups().addEvent(key.topic());
                  }
                });
  }

  /**
   * @param expectedSlot follows the batches that this connection has stored, or is {@link #NO_SLOT}
   */
  private long waitForSlot(
      Batch batch, SequenceAccess sequences, long expectedSlot, Deadline deadline) {
    boolean hasExactRetries = ProducerIds.hasExactRetries(batch.producerId());
    Deadline gapDeadline = deadline.limitTo(GAP_TIMEOUT);
    boolean needsAllLeaders = false;
    for (int attempt = 0; ; attempt++) {
      Lookup lookup = lookUpBatch(batch, sequences, needsAllLeaders, deadline);
      needsAllLeaders = !lookup.isComplete();
      if (lookup.span().slot() > BatchSpan.MAX_SLOT) {
        throw endEpoch("the producer has sent 2^39 records to this partition");
      }
      if (context.conflicts().repeatsDisplacedBatch(key, lookup.span())) {
        context.conflicts().removeConflict(key);
        throw new UnknownServerException("this batch may be stored with an earlier sequence");
      }
      // KafkaJS closes its connection when it changes the leader. See MetadataHandler.
      boolean isExpected = lookup.span().slot() == expectedSlot;
      switch (lookup.status()) {
        case IN_ORDER -> {
          // A leader that has not answered may hold a part of another batch with these sequences.
          if (lookup.isComplete() || hasExactRetries || isExpected) {
            return lookup.span().slot();
          }
        }
        case AFTER_GAP -> {
          // A gap is permanent if the brokers have forgotten an idle producer, or have lost data.
          if (lookup.isComplete() ? sequenceCheck.isRepetition(batch.baseSequence()) : isExpected) {
            return lookup.span().slot();
          }
          if ((hasExactRetries && sequenceCheck.followsRefusedBatch(batch.baseSequence()))
              || (lookup.isComplete() && gapDeadline.hasPassed())) {
            throw SequenceCheck.createGapError();
          }
        }
        case CONFLICTING -> {
          SpanSet spans = lookup.stored().spans();
          if (!hasExactRetries
              && !lookup.span().overlapsSpans(spans)
              && !lookup.span().isRetired(spans)
              && context
                  .conflicts()
                  .addConflict(key, lookup.span().findConflictingSequence(spans))) {
            return lookup.span().slot();
          }
          String message = "another batch of this producer has sequence " + batch.baseSequence();
          // librdkafka's epochs wrap at 2^15, whereas KafkaJS has yet to repeat that other batch.
          throw hasExactRetries ? endEpoch(message) : new OutOfOrderSequenceException(message);
        }
        case STALE ->
            // After an error about its sequences, a client would send the batch as a new one.
            throw new UnknownServerException(
                "the brokers no longer know whether sequence %d of this producer is stored"
                    .formatted(batch.baseSequence()));
        case UNDECIDED -> {}
      }
      waitBeforeRetry(attempt, deadline);
    }
  }

  /** Reads pages from the highest sequence downward, until they decide the batch's status. */
  private static Lookup lookUpBatch(
      Batch batch, SequenceAccess sequences, boolean needsAllLeaders, Deadline deadline) {
    StoredSequences stored =
        lookUpPage(sequences, SpanSet.MAX_VALUE, getLookupTimeout(needsAllLeaders, deadline));
    BatchSpan span = BatchSpan.createNear(batch, stored);
    if (span.slot() > BatchSpan.MAX_SLOT) {
      return new Lookup(span, BatchSpan.Status.UNDECIDED, stored);
    }
    long endSequence = BatchSpan.getSlotStart(span.getNextSlot());
    BatchSpan.Status status = span.findStatus(stored);
    while (status == BatchSpan.Status.UNDECIDED && !deadline.hasPassed()) {
      stored =
          stored.addEarlierPage(
              lookUpPage(
                  sequences,
                  Math.min(endSequence, stored.startSequence()),
                  getLookupTimeout(needsAllLeaders, deadline)));
      status = span.findStatus(stored);
    }
    return new Lookup(span, status, stored);
  }

  private static StoredSequences lookUpSlot(SequenceAccess sequences, long slot, Duration timeout) {
    StoredSequences stored = lookUpPage(sequences, BatchSpan.getSlotStart(slot + 1), timeout);
    while (stored.startSequence() > BatchSpan.getSlotStart(slot)) {
      stored = stored.addEarlierPage(lookUpPage(sequences, stored.startSequence(), timeout));
    }
    return stored;
  }

  private static StoredSequences lookUpPage(
      SequenceAccess sequences, long endSequence, Duration timeout) {
    return Futures.awaitResult(sequences.lookUpSequences(endSequence, timeout));
  }

  /** A leader answers after one commit, so repeated short lookups would never hear a slow one. */
  private static Duration getLookupTimeout(boolean needsAllLeaders, Deadline deadline) {
    return needsAllLeaders
        ? Duration.ofNanos(Math.max(deadline.getRemainingNanos(), LOOKUP_TIMEOUT.toNanos()))
        : LOOKUP_TIMEOUT;
  }

  private ApiException endEpoch(String cause) {
    epochError = new UnknownProducerIdException(cause + "; start a new producer epoch");
    return epochError;
  }

  private static void waitBeforeRetry(int attempt, Deadline deadline) {
    if (deadline.hasPassed()) {
      throw new UnavailableTopicException("not all leaders have reported the producer's batches");
    }
    try {
      Thread.sleep(Math.min(MIN_RETRY_DELAY_MILLIS * (1L + attempt), MAX_RETRY_DELAY_MILLIS));
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }
}
