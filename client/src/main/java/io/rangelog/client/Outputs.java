package io.rangelog.client;

import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The records that result from one batch, for {@link GroupConsumer#commit(GroupBatch, Outputs)}. An
 * instance belongs to one commit, and is not thread-safe.
 */
public final class Outputs {
  /** One added record. Its arrays must not be modified. */
  @SuppressWarnings("ArrayRecordComponent") // A commit encodes them without another copy.
  public record Output(String topic, byte[] key, byte[] value, List<Header> headers) {}

  private final List<Output> records = new ArrayList<>();
  private boolean isTaken;

  private Outputs() {}

  public static Outputs create() {
    return new Outputs();
  }

  public void add(String topic, byte[] key, byte[] value) {
    add(topic, key, value, List.of());
  }

  /**
   * Adds a record for any topic. Arrays may be reused as soon as this returns.
   *
   * @throws RangelogException with {@link ErrorCode#RECORD_TOO_LARGE}, and without adding it
   * @throws IllegalStateException if this instance was already passed to a commit
   */
  public void add(String topic, byte[] key, byte[] value, List<Header> headers) {
    Objects.requireNonNull(topic, "topic");
    checkNotTaken();
    byte[] encodedHeaders = HeaderCodec.encode(headers, Header::getName, Header::getValue);
    checkSize(topic, "key", key.length, Limits.MAX_KEY_BYTES);
    checkSize(
        topic,
        "record",
        (long) key.length + value.length + encodedHeaders.length,
        Limits.MAX_RECORD_BYTES);
    records.add(new Output(topic, key.clone(), value.clone(), List.copyOf(headers)));
  }

  public int getRecordCount() {
    return records.size();
  }

  /** Returns the records, and refuses further calls. A commit calls this, and a unit test may. */
  public List<Output> takeRecords() {
    checkNotTaken();
    isTaken = true;
    return records;
  }

  private static void checkSize(String topic, String subject, long sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new RangelogException(
          ErrorCode.RECORD_TOO_LARGE,
          "%s of %d bytes for topic '%s' exceeds the limit of %d bytes"
              .formatted(subject, sizeBytes, topic, maxBytes));
    }
  }

  private void checkNotTaken() {
    if (isTaken) {
      throw new IllegalStateException(
          "these outputs were already passed to a commit; create new ones for each batch");
    }
  }
}
