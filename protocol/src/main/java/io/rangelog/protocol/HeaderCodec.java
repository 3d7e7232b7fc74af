package io.rangelog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The header bytes of a record: nothing, or a version byte followed by each header's UTF-8 name and
 * value, both prefixed with a varint length.
 */
public final class HeaderCodec {
  private static final int VERSION = 1;
  private static final byte[] NO_HEADERS = {};

  private HeaderCodec() {}

  public static <H> byte[] encode(
      List<H> headers, Function<H, String> getName, Function<H, byte[]> getValue) {
    if (headers.isEmpty()) {
      return NO_HEADERS;
    }
    WireWriter writer = new WireWriter().writeByte(VERSION);
    for (H header : headers) {
      byte[] name = Utf8Names.encodeName("header name", getName.apply(header));
      byte[] value = getValue.apply(header);
      writer.writeVarint(name.length).writeBytes(name).writeVarint(value.length).writeBytes(value);
    }
    return writer.toByteArray();
  }

  public static <H> List<H> decode(
      byte[] array, int offset, int length, BiFunction<String, byte[], H> createHeader) {
    if (length == 0) {
      return List.of();
    }
    WireReader reader = new WireReader(array, offset, length);
    byte version = reader.readByte();
    if (version != VERSION) {
      throw new MalformedDataException("headers have version " + version + ", expected " + VERSION);
    }
    List<H> headers = new ArrayList<>();
    while (reader.hasRemaining()) {
      headers.add(createHeader.apply(new String(readField(reader), UTF_8), readField(reader)));
    }
    return List.copyOf(headers);
  }

  /** Returns the offset after the version byte, or {@code limit} if there is no known version. */
  static int findFirstHeader(byte[] array, int offset, int limit) {
    return offset < limit && array[offset] == VERSION ? offset + 1 : limit;
  }

  /**
   * Returns the end of the name or value whose length is at {@code offset}, or -1 if it is
   * malformed or exceeds {@code limit}. Unlike {@link #decode}, it neither allocates nor throws.
   */
  static int findFieldEnd(byte[] array, int offset, int limit) {
    long length = 0;
    int index = offset;
    for (int shift = 0; shift < 63 && index < limit; shift += 7) {
      byte next = array[index++];
      length |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return length <= limit - index ? index + (int) length : -1;
      }
    }
    return -1;
  }

  /** Returns the offset after the length of a field that {@link #findFieldEnd} has accepted. */
  static int findFieldStart(byte[] array, int offset) {
    int index = offset;
    while (array[index] < 0) {
      index++;
    }
    return index + 1;
  }

  private static byte[] readField(WireReader reader) {
    int length = reader.readCount();
    int offset = reader.skip(length);
    return Arrays.copyOfRange(reader.getArray(), offset, offset + length);
  }
}
