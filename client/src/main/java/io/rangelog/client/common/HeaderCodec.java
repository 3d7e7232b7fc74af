package io.rangelog.client.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.Header;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Utf8Names;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The header bytes of a record: nothing, or a version byte followed by each header's UTF-8 name and
 * value, both prefixed with a varint length.
 */
public final class HeaderCodec {
  private static final int VERSION = 1;
  private static final byte[] NO_HEADERS = {};

  private HeaderCodec() {}

  public static byte[] encode(List<Header> headers) {
    if (headers.isEmpty()) {
      return NO_HEADERS;
    }
    WireWriter writer = new WireWriter().writeByte(VERSION);
    for (Header header : headers) {
      byte[] name = Utf8Names.encodeName("header name", header.getName());
      byte[] value = header.getValue();
      writer.writeVarint(name.length).writeBytes(name).writeVarint(value.length).writeBytes(value);
    }
    return writer.toByteArray();
  }

  public static List<Header> decode(byte[] array, int offset, int length) {
    if (length == 0) {
      return List.of();
    }
    WireReader reader = new WireReader(array, offset, length);
    byte version = reader.readByte();
    if (version != VERSION) {
      throw new MalformedDataException("headers have version " + version + ", expected " + VERSION);
    }
    List<Header> headers = new ArrayList<>();
    while (reader.hasRemaining()) {
      headers.add(new Header(new String(readField(reader), UTF_8), readField(reader)));
    }
    return List.copyOf(headers);
  }

  private static byte[] readField(WireReader reader) {
    int length = reader.readCount();
    int offset = reader.skip(length);
    return Arrays.copyOfRange(reader.getArray(), offset, offset + length);
  }
}
