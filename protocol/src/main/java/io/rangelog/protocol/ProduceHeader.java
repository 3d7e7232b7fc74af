package io.rangelog.protocol;

import java.util.concurrent.TimeUnit;

/**
 * The fields of a {@link ProduceRequest} that apply to all of its sections. From wire version 6,
 * they are the topic ID, the bytes 0x80 and 0x00, the attempt, a byte with one bit per further
 * field that is not 0, and those fields as varints. Version 5 has its attempt in the position of
 * those two bytes, and no varint is written that way.
 *
 * @param attempt the count of PRODUCE_REJECTION frames that the client has processed on the
 *     connection
 * @param lossEpoch the loss epoch since which the client has seen all reported spans acknowledged
 * @param lingerNanos the client's {@link Linger}, or 0
 * @param ageMillis how long the first record has waited in the client, or 0 for a short wait
 * @param backlogBytes the records of this topic and leader that the client's window still holds
 *     back after this request. Like the age, it is only a hint. Version 5 lacks it.
 */
public record ProduceHeader(
    long topicId,
    long attempt,
    long lossEpoch,
    long lingerNanos,
    long ageMillis,
    long backlogBytes) {
  private static final int LOSS_EPOCH_FLAG = 1;
  private static final int LINGER_FLAG = 2;
  private static final int AGE_FLAG = 4;
  private static final int BACKLOG_FLAG = 8;
  private static final int ALL_FLAGS = 15;
  private static final byte[] FORMAT_MARK = {(byte) 0x80, 0};

  public ProduceHeader(long topicId, long attempt) {
    this(topicId, attempt, 0, 0, 0, 0);
  }

  public long getAgeNanos() {
    return TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }

  /** Returns whether {@code payload} has the format of wire version 6. */
  static boolean hasFormatMark(byte[] payload) {
    return payload.length >= Long.BYTES + FORMAT_MARK.length
        && payload[Long.BYTES] == FORMAT_MARK[0]
        && payload[Long.BYTES + 1] == FORMAT_MARK[1];
  }

  static int findAttemptOffset(byte[] payload) {
    return Long.BYTES + (hasFormatMark(payload) ? FORMAT_MARK.length : 0);
  }

  static ProduceHeader read(WireReader reader) {
    long topicId = reader.readLong();
    reader.skip(FORMAT_MARK.length);
    long attempt = reader.readVarint();
    int flags = reader.readByte();
    if ((flags & ~ALL_FLAGS) != 0) {
      throw new MalformedDataException("unknown produce header flags " + (flags & 0xff));
    }
    return new ProduceHeader(
        topicId,
        attempt,
        (flags & LOSS_EPOCH_FLAG) == 0 ? 0 : reader.readVarint(),
        (flags & LINGER_FLAG) == 0 ? 0 : Linger.limitNanos(reader.readVarint()),
        (flags & AGE_FLAG) == 0 ? 0 : reader.readVarint(),
        (flags & BACKLOG_FLAG) == 0 ? 0 : reader.readVarint());
  }

  public void write(WireWriter writer, int wireVersion) {
    if (wireVersion < WireVersion.V0_5) {
      MarkerSections.writeHeader(writer, this);
      return;
    }
    writer.writeLong(topicId).writeBytes(FORMAT_MARK).writeVarint(attempt);
    writer.writeByte(
        (lossEpoch == 0 ? 0 : LOSS_EPOCH_FLAG)
            | (lingerNanos == 0 ? 0 : LINGER_FLAG)
            | (ageMillis == 0 ? 0 : AGE_FLAG)
            | (backlogBytes == 0 ? 0 : BACKLOG_FLAG));
    writeUnlessZero(writer, lossEpoch);
    writeUnlessZero(writer, lingerNanos);
    writeUnlessZero(writer, ageMillis);
    writeUnlessZero(writer, backlogBytes);
  }

  static void writeUnlessZero(WireWriter writer, long value) {
    if (value != 0) {
      writer.writeVarint(value);
    }
  }
}
