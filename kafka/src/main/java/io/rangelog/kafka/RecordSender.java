package io.rangelog.kafka;

import io.rangelog.client.Header;
import io.rangelog.client.Producer;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.produce.KeyAvailability;
import io.rangelog.client.produce.SequenceAccess;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A native producer of either kind. */
sealed interface RecordSender {
  /** Blocks while the send buffer is full. */
  CompletableFuture<SendResult> sendRecord(
      long sequence, byte[] key, byte[] value, List<Header> headers);

  CompletableFuture<Void> flushAsync();

  boolean hasUnavailableKeys();

  /** Ignores the sequences. */
  record Automatic(Producer producer) implements RecordSender {
    @Override
    public CompletableFuture<SendResult> sendRecord(
        long sequence, byte[] key, byte[] value, List<Header> headers) {
      return producer.send(key, value, headers);
    }

    @Override
    public CompletableFuture<Void> flushAsync() {
      return producer.flushAsync();
    }

    @Override
    public boolean hasUnavailableKeys() {
      return !((KeyAvailability) producer).getUnavailableKeys().isEmpty();
    }
  }

  record Sequenced(SequencedProducer producer) implements RecordSender {
    @Override
    public CompletableFuture<SendResult> sendRecord(
        long sequence, byte[] key, byte[] value, List<Header> headers) {
      return producer.send(sequence, key, value, headers);
    }

    @Override
    public CompletableFuture<Void> flushAsync() {
      return producer.flushAsync();
    }

    @Override
    public boolean hasUnavailableKeys() {
      return !((KeyAvailability) producer).getUnavailableKeys().isEmpty();
    }

    SequenceAccess getSequences() {
      return (SequenceAccess) producer;
    }
  }
}
