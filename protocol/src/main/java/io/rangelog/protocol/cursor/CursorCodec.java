package io.rangelog.protocol.cursor;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The byte format of a {@link TopicCursor}.
 *
 * <pre>
 * int8   format version
 * int64  topic ID
 * int32  topic name hash
 * in version 2:
 *   varint count of the timeline's forks
 *   the latest 8 forks, each an int32 ID and a varint position
 * in version 3: int64 history ID, not 0
 * from version 2: varint latest time position, or 0
 * varint highest position
 * steps that cover the hash space in order, each:
 *   int8   bits 0 to 5: trailing zero bits of the step's hash count, or 63 for the last step
 *          bit 6: the step is outside the key slice
 *          bit 7: the top bit of the hash count below, which a 63-bit varint cannot hold
 *   varint hash count without its trailing zero bits; absent in the last step
 *   varint highest position minus the step's position; absent outside the key slice
 * from version 2: a varint for each other time position, the latest first
 * int32  CRC32C of all preceding bytes
 * </pre>
 *
 * <p>Version 1 stands for the initial timeline without a time position, and is written for that.
 * Version 3 is written only with a history ID.
 */
public final class CursorCodec {
  private static final int MIN_VERSION = 1;
  private static final int FORK_VERSION = 2;
  private static final int VERSION = 3;
  private static final int SHIFT_MASK = 0x3f;
  private static final int LAST_STEP = SHIFT_MASK;
  private static final int MAX_SHIFT = LAST_STEP - 1;
  private static final int ABSENT_FLAG = 0x40;
  private static final int TOP_BIT_FLAG = 0x80;

  private CursorCodec() {}

  public static byte[] encode(TopicCursor cursor) {
    List<IntervalMap.Entry<Long>> entries = cursor.positions().getEntries();
    long highestPosition = 0;
    for (IntervalMap.Entry<Long> entry : entries) {
      highestPosition = Math.max(highestPosition, entry.value());
    }
    WireWriter writer = new WireWriter();
    int version = selectVersion(cursor);
    writer.writeByte(version).writeLong(cursor.topicId()).writeInt(cursor.topicNameHash());
    if (version == VERSION) {
      writer.writeLong(cursor.timeline().history().id());
    } else if (version == FORK_VERSION) {
      cursor.timeline().writeTo(writer);
    }
    if (version >= FORK_VERSION) {
      writer.writeVarint(cursor.getLatestTimePosition());
    }
    writer.writeVarint(highestPosition);
    long first = 0;
    for (IntervalMap.Entry<Long> entry : entries) {
      if (entry.interval().first() != first) {
        writeStep(writer, new HashInterval(first, entry.interval().first() - 1), ABSENT_FLAG);
      }
      writeStep(writer, entry.interval(), 0);
      writer.writeVarint(highestPosition - entry.value());
      first = entry.interval().last() + 1;
    }
    if (first != 0) {
      writeStep(writer, new HashInterval(first, -1), ABSENT_FLAG);
    }
    cursor.timePositions().stream().skip(1).forEach(writer::writeVarint);
    return writer.writeInt(computeChecksum(writer.getArray(), writer.getSize())).toByteArray();
  }

  /** Decodes {@code bytes}, or throws {@link MalformedDataException} if they are damaged. */
  public static TopicCursor decode(byte[] bytes) {
    int contentLength = bytes.length - Integer.BYTES;
    if (contentLength < 1
        || new WireReader(bytes, contentLength, Integer.BYTES).readInt()
            != computeChecksum(bytes, contentLength)) {
      throw new MalformedDataException("checksum mismatch in cursor of " + bytes.length + " bytes");
    }
    WireReader reader = new WireReader(bytes, 0, contentLength);
    byte version = reader.readByte();
    if (version < MIN_VERSION || version > VERSION) {
      throw new MalformedDataException(
          "cursor has version %d, expected %d to %d".formatted(version, MIN_VERSION, VERSION));
    }
    long topicId = reader.readLong();
    int topicNameHash = reader.readInt();
    Timeline timeline = readTimeline(reader, version);
    long latestTimePosition = version >= FORK_VERSION ? reader.readVarint() : 0;
    long highestPosition = reader.readVarint();
    IntervalMap<Long> positions = new IntervalMap<>();
    long first = 0;
    do {
      int tag = reader.readByte();
      HashInterval interval = readInterval(reader, tag, first);
      positions.put(interval, readPosition(reader, tag, highestPosition));
      first = interval.last() + 1;
    } while (first != 0);
    List<Long> timePositions = new ArrayList<>();
    if (latestTimePosition != 0) {
      timePositions.add(latestTimePosition);
      while (reader.hasRemaining()) {
        timePositions.add(reader.readVarint());
      }
    }
    if (reader.hasRemaining() || positions.isEmpty()) {
      throw new MalformedDataException("cursor has trailing bytes or an empty key slice");
    }
    TopicCursor cursor =
        new TopicCursor(topicId, topicNameHash, positions, timeline, timePositions);
    if (!cursor.timePositions().equals(timePositions)) {
      throw new MalformedDataException(
          "cursor has time positions that are unordered or belong to no key");
    }
    return cursor;
  }

  /** Returns the history ID of an intact cursor, or 0 if it has none or {@code bytes} is empty. */
  public static long readHistoryId(ByteString bytes) {
    return bytes.isEmpty() || bytes.byteAt(0) < VERSION
        ? 0
        : decode(bytes.toByteArray()).timeline().history().id();
  }

  private static int selectVersion(TopicCursor cursor) {
    if (cursor.timeline().hasHistoryId()) {
      return VERSION;
    }
    return cursor.timeline().equals(Timeline.INITIAL) && cursor.timePositions().isEmpty()
        ? MIN_VERSION
        : FORK_VERSION;
  }

  private static Timeline readTimeline(WireReader reader, int version) {
    if (version < VERSION) {
      return version == FORK_VERSION ? Timeline.readFrom(reader) : Timeline.INITIAL;
    }
    long historyId = reader.readLong();
    if (historyId == 0) {
      throw new MalformedDataException("cursor of version " + version + " has no history ID");
    }
    return Timeline.fromHistoryId(historyId);
  }

  private static void writeStep(WireWriter writer, HashInterval interval, int flags) {
    if (interval.last() == -1) {
      writer.writeByte(flags | LAST_STEP);
      return;
    }
    long hashCount = interval.last() - interval.first() + 1;
    int shift = Math.min(MAX_SHIFT, Long.numberOfTrailingZeros(hashCount));
    long shiftedCount = hashCount >>> shift;
    writer.writeByte(flags | shift | (shiftedCount < 0 ? TOP_BIT_FLAG : 0));
    writer.writeVarint(shiftedCount & Long.MAX_VALUE);
  }

  private static HashInterval readInterval(WireReader reader, int tag, long first) {
    int shift = tag & SHIFT_MASK;
    if (shift == LAST_STEP) {
      return new HashInterval(first, -1);
    }
    long shiftedCount = reader.readVarint() | ((tag & TOP_BIT_FLAG) != 0 ? Long.MIN_VALUE : 0);
    if (shiftedCount == 0 || Long.numberOfLeadingZeros(shiftedCount) < shift) {
      throw new MalformedDataException("invalid hash count " + shiftedCount + " << " + shift);
    }
    return new HashInterval(first, first + (shiftedCount << shift) - 1);
  }

  private static @Nullable Long readPosition(WireReader reader, int tag, long highestPosition) {
    if ((tag & ABSENT_FLAG) != 0) {
      return null;
    }
    long position = highestPosition - reader.readVarint();
    if (position < 0) {
      throw new MalformedDataException("cursor position " + position + " is negative");
    }
    return position;
  }

  private static int computeChecksum(byte[] array, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, 0, length);
    return (int) checksum.getValue();
  }
}
