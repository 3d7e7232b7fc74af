package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.Futures;
import io.rangelog.client.Header;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendException;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.produce.UnresolvedRecords.SendFailure;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of a producer that runs on application threads: it checks and encodes records. */
abstract class ProducerHandle implements KeyAvailability, SendTimeoutControl, BatchProducer {
  /** Lets {@link WireWriter} write three length varints without growing its array. */
  private static final int LENGTH_PREFIX_CAPACITY_BYTES = 16;

  private final Sender sender;
  private final ProducerSendState state;
  private volatile boolean closed;

  /** Set by a refusal that stops the producer. The records before it are still sent. */
  private volatile @Nullable SendFailure stopFailure;

  private ProducerHandle(Sender sender, ProducerSendState state) {
    this.sender = sender;
    this.state = state;
  }

  @Override
  public final IntervalSet getUnavailableKeys() {
    return state.topic.getUnavailableKeys();
  }

  @Override
  public final void excludeQueueTime() {
    state.excludesQueueTime = true;
  }

  @Override
  public final long getTopicId() {
    return state.topic.getTopicId();
  }

  @Override
  public final CompletableFuture<Long> lookUpSendSeconds() {
    return sender.submitTimeLookup(state.topic);
  }

  @Override
  public final CompletableFuture<SendResult> sendInBatch(
      SendBatch batch, long sequence, byte[] key, byte[] value, List<Header> headers) {
    if (batch.hasRefusedKey(key)) {
      return refuseRecord(SendBatch.STOP_FAILURE.notStored());
    }
    CompletableFuture<SendResult> result =
        submitRecord(
            batch, state.automatic ? 0 : sequence, key, value, headers, /* mayBlock= */ true);
    if (result.isCompletedExceptionally()) {
      batch.addRefusedKey(key);
    }
    return result;
  }

  public final void flush() {
    Futures.awaitResult(flushAsync());
  }

  public final CompletableFuture<Void> flushAsync() {
    return sender.submitFlush(state, /* reportsFailure= */ true);
  }

  public final void close() {
    closed = true;
    try {
      Futures.awaitResult(sender.submitFlush(state, /* reportsFailure= */ false));
    } catch (SendException e) {
      // The future of the failed send has reported it, and the next flush throws it.
    } catch (RangelogException e) {
      if (e.getCode() == ErrorCode.INTERRUPTED) {
        throw e;
      }
      // A closing client refuses the flush, but still completes the sends.
      sender.awaitClose();
    }
  }

  final CompletableFuture<SendResult> submitRecord(
      long sequence, byte[] key, byte[] value, List<Header> headers, boolean mayBlock) {
    return submitRecord(/* batch= */ null, sequence, key, value, headers, mayBlock);
  }

  private CompletableFuture<SendResult> submitRecord(
      @Nullable SendBatch batch,
      long sequence,
      byte[] key,
      byte[] value,
      List<Header> headers,
      boolean mayBlock) {
    Objects.requireNonNull(key, "key must not be null; it may be empty");
    Objects.requireNonNull(value, "value must not be null; it may be empty");
    Objects.requireNonNull(headers, "headers must not be null; they may be empty");
    if (sequence < 0 || sequence > SpanSet.MAX_VALUE) {
      throw new IllegalArgumentException(
          "sequence must be from 0 to " + SpanSet.MAX_VALUE + ", but is " + sequence);
    }
    if (closed) {
      return refuseRecord(ErrorCode.CLOSED, "the producer is closed");
    }
    SendFailure stop = stopFailure != null ? stopFailure : state.stopFailure;
    if (stop != null) {
      return refuseRecord(stop.notStored());
    }
    if (key.length > Limits.MAX_KEY_BYTES) {
      return refuseRecord(
          ErrorCode.RECORD_TOO_LARGE,
          "key of "
              + key.length
              + " bytes exceeds the limit of "
              + Limits.MAX_KEY_BYTES
              + " bytes");
    }
    byte[] encodedHeaders = HeaderCodec.encode(headers, Header::getName, Header::getValue);
    long contentBytes = (long) key.length + value.length + encodedHeaders.length;
    if (contentBytes > Limits.MAX_RECORD_BYTES) {
      return refuseRecord(
          ErrorCode.RECORD_TOO_LARGE,
          String.format(
              "record of %d bytes exceeds the limit of %d bytes",
              contentBytes, Limits.MAX_RECORD_BYTES));
    }
    WireWriter writer = new WireWriter((int) contentBytes + LENGTH_PREFIX_CAPACITY_BYTES);
    RecordView.write(writer, key, value, encodedHeaders);
    PendingRecord record =
        new PendingRecord(
            state, sequence, Hashes.hashKey(key), writer.getArray(), writer.getSize());
    record.batch = batch;
    record.sendSeconds = batch == null ? 0 : batch.sendSeconds;
    record.flushEpoch = state.flushes.getEpoch();
    SendException failure = sender.submitRecord(record, mayBlock);
    if (failure == null) {
      return record.future;
    }
    // A caller of trySend handles a full buffer as backpressure, so a flush does not report it.
    return mayBlock || failure.getCode() != ErrorCode.BUFFER_FULL
        ? refuseRecord(failure)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<SendResult> refuseRecord(ErrorCode code, String detail) {
    return refuseRecord(new SendException(code, SendException.Outcome.NOT_STORED, detail));
  }

  private CompletableFuture<SendResult> refuseRecord(SendException failure) {
    if (state.stopsOnFailure && stopFailure == null && state.stopFailure == null) {
      stopFailure = SendFailure.createForStoppedProducer(failure);
    }
    state.flushes.recordRefusal(failure);
    return CompletableFuture.failedFuture(failure);
  }

  /** The loop assigns each sequence at its record's first transmission. */
  static final class Automatic extends ProducerHandle implements Producer {
    Automatic(Sender sender, ProducerSendState state) {
      super(sender, state);
    }

    @Override
    public CompletableFuture<SendResult> send(byte[] key, byte[] value, List<Header> headers) {
      return submitRecord(0, key, value, headers, /* mayBlock= */ true);
    }

    @Override
    public CompletableFuture<SendResult> trySend(byte[] key, byte[] value, List<Header> headers) {
      return submitRecord(0, key, value, headers, /* mayBlock= */ false);
    }
  }

  static final class Sequenced extends ProducerHandle implements SequencedProducer, SequenceAccess {
    Sequenced(Sender sender, ProducerSendState state) {
      super(sender, state);
    }

    @Override
    public CompletableFuture<StoredSequences> lookUpSequences(long endSequence, Duration timeout) {
      return super.sender.submitLookup(super.state, endSequence, timeout.toNanos());
    }

    @Override
    public void reportSequences(SpanSet spans) {
      super.state.retiredSequences = spans;
    }

    @Override
    public CompletableFuture<SendResult> send(
        long sequence, byte[] key, byte[] value, List<Header> headers) {
      return submitRecord(sequence, key, value, headers, /* mayBlock= */ true);
    }

    @Override
    public CompletableFuture<SendResult> trySend(
        long sequence, byte[] key, byte[] value, List<Header> headers) {
      return submitRecord(sequence, key, value, headers, /* mayBlock= */ false);
    }
  }
}
