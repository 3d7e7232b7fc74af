package io.rangelog.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses Protobuf messages with the protocol's unchecked error type. */
public final class Messages {
  private Messages() {}

  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    return parse(parser, bytes, 0, bytes.length);
  }

  public static <T> T parse(Parser<T> parser, byte[] bytes, int offset, int length) {
    try {
      return parser.parseFrom(bytes, offset, length);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("invalid Protobuf message: " + e.getMessage(), e);
    }
  }
}
