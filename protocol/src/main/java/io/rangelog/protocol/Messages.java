package io.rangelog.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Parses Protobuf messages with the protocol's unchecked error type. Unknown fields are discarded,
 * so they take no heap, and no broker forwards or stores them.
 */
public final class Messages {
  /**
   * A Raft log of format version 2 may hold a client's unknown fields of up to 100 levels, inside
   * the levels of a command.
   */
  private static final int MAX_DEPTH = 128;

  /** The densest valid request, a list of positions, has 11 bytes per nested message. */
  private static final int MIN_BYTES_PER_NESTED_MESSAGE = 8;

  private static final int EXEMPT_NESTED_MESSAGE_COUNT = 32;

  private Messages() {}

  public static <T extends Message> T parse(Parser<T> parser, byte[] bytes) {
    return parse(parser, bytes, 0, bytes.length);
  }

  public static <T extends Message> T parse(
      Parser<T> parser, byte[] bytes, int offset, int length) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
    input.setRecursionLimit(MAX_DEPTH);
    try {
      T message = DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (IOException e) {
      throw createParseException(e);
    }
  }

  /**
   * Parses a client's message that has repeated message fields. An empty element takes 2 bytes on
   * the wire and about 48 in the heap, so the elements are counted before any is allocated.
   *
   * @param descriptor of the type that {@code parser} returns
   */
  public static <T extends Message> T parseRequest(
      Parser<T> parser, Descriptor descriptor, byte[] bytes) {
    int nestedCount;
    try {
      nestedCount = countNestedMessages(descriptor, CodedInputStream.newInstance(bytes));
    } catch (IOException e) {
      throw createParseException(e);
    }
    int maxCount = EXEMPT_NESTED_MESSAGE_COUNT + bytes.length / MIN_BYTES_PER_NESTED_MESSAGE;
    if (nestedCount > maxCount) {
      throw new MalformedDataException(
          "%s of %d bytes has %d nested messages; the limit for that size is %d"
              .formatted(descriptor.getName(), bytes.length, nestedCount, maxCount));
    }
    return parse(parser, bytes);
  }

  private static int countNestedMessages(Descriptor descriptor, CodedInputStream input)
      throws IOException {
    int count = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = descriptor.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count += 1 + countNestedMessages(field.getMessageType(), input);
        input.popLimit(outerLimit);
      } else if (!input.skipField(tag)) {
        throw new IOException("end-group tag " + tag + " has no start-group tag");
      }
    }
    return count;
  }

  private static MalformedDataException createParseException(IOException cause) {
    return new MalformedDataException("invalid Protobuf message: " + cause.getMessage(), cause);
  }
}
