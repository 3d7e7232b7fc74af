package io.rangelog.protocol;

/**
 * The broker's final answer for a record. A PRODUCE_ACKNOWLEDGEMENT payload is an outcome code and
 * a {@link SpanSet} of record serial numbers. Acknowledgements arrive in any order, and may name
 * records that the client has already taken back after a rejection.
 *
 * <p>Two optional varints follow: the recommended {@link Linger}, and the nanoseconds since the
 * last acknowledged record reached the broker. Only a request that states a backlog gets that time,
 * and only while the broker reads its connection without pauses.
 */
public enum ProduceOutcome {
  APPENDED(1),
  /** Known to be stored. */
  DUPLICATE(2),
  /** Not appended now, and too old to tell whether it was appended before. */
  STALE_SEQUENCE(3),
  /** Not appended now: too few replicas of the stream have disk space. */
  DISK_FULL(10),
  /** Not appended now: the producer has too many spans that the brokers cannot drop yet. */
  TOO_MANY_SPANS(11),
  /** Not appended now: it may repeat a deleted record whose producer state is lost. */
  PRODUCER_STATE_LOST(12),
  /** Not appended now: the producer ID is new, and the broker holds its limit of IDs. */
  TOO_MANY_PRODUCERS(4);

  private final int code;

  ProduceOutcome(int code) {
    this.code = code;
  }

  public void write(WireWriter writer) {
    writer.writeByte(code);
  }

  public static ProduceOutcome read(WireReader reader) {
    byte code = reader.readByte();
    for (ProduceOutcome outcome : values()) {
      if (outcome.code == code) {
        return outcome;
      }
    }
    throw new MalformedDataException("unknown produce outcome " + code);
  }
}
