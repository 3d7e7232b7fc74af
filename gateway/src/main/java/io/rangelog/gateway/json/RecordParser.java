package io.rangelog.gateway.json;

import io.rangelog.client.Header;
import io.rangelog.protocol.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Parses one input line. It refuses whatever it would otherwise have to drop or alter. */
public final class RecordParser {
  public static final long MAX_SEQUENCE = Long.MAX_VALUE - 1;

  private RecordParser() {}

  /** The contents of one line. */
  public static final class InputRecord {
    public final byte[] key;
    public final byte[] value;
    public final List<Header> headers;

    /** Is -1 unless the line has one. */
    public final long sequence;

    private InputRecord(byte[] key, byte[] value, List<Header> headers, long sequence) {
      this.key = key;
      this.value = value;
      this.headers = headers;
      this.sequence = sequence;
    }
  }

  /** Throws {@link MalformedDataException} if the line is not exactly one record. */
  public static InputRecord parseLine(byte[] array, int offset, int length) {
    return parseLine(array, offset, length, /* hasSequence= */ false);
  }

  /** With {@code hasSequence}, the field "sequence" is required, and otherwise refused. */
  public static InputRecord parseLine(byte[] array, int offset, int length, boolean hasSequence) {
    if (!RecordJson.isUtf8(array, offset, length)) {
      throw new MalformedDataException(
          "the line is not UTF-8; convert the input, or use keyBase64 and valueBase64");
    }
    try (JsonParser parser =
        RecordJson.FACTORY.createParser(ObjectReadContext.empty(), array, offset, length)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new MalformedDataException(
            "expected an object {\"key\": \"...\", \"value\": \"...\"}");
      }
      InputRecord record = parseRecord(parser, array, offset, hasSequence);
      if (parser.nextToken() != null) {
        throw new MalformedDataException(
            "the line has more than one JSON value; each record must end with a line feed");
      }
      return record;
    } catch (JacksonException e) {
      String reason = e.getOriginalMessage().replaceAll(" \\([^(]*\\[Source: .*", "");
      throw new MalformedDataException("invalid JSON: " + reason, e);
    }
  }

  private static InputRecord parseRecord(
      JsonParser parser, byte[] array, int lineOffset, boolean hasSequence) {
    byte[] key = null;
    byte[] value = null;
    List<Header> headers = null;
    Long sequence = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      switch (name) {
        case RecordJson.KEY -> key = readText(parser, name, key);
        case RecordJson.KEY_BASE64 -> key = readBase64(parser, name, key);
        case RecordJson.VALUE -> value = readText(parser, name, value);
        case RecordJson.VALUE_BASE64 -> value = readBase64(parser, name, value);
        case RecordJson.VALUE_JSON -> value = readJson(parser, array, lineOffset, value);
        case RecordJson.HEADERS -> headers = readHeaders(parser, headers);
        case RecordJson.SEQUENCE -> sequence = readSequence(parser, hasSequence, sequence);
        // Printed by consume; the broker assigns a new one.
        case RecordJson.APPEND_TIME -> readString(parser, name, null);
        // Printed by consume in place of the headers.
        case RecordJson.HEADERS_ERROR -> readString(parser, name, null);
        default -> throw new MalformedDataException("unknown field \"" + name + "\"");
      }
    }
    return new InputRecord(
        requirePresent(RecordJson.KEY, key),
        requirePresent(RecordJson.VALUE, value),
        headers == null ? List.of() : headers,
        hasSequence ? requirePresent(RecordJson.SEQUENCE, sequence) : -1);
  }

  /** Accepts a string too, because JavaScript rounds integers above 2^53. */
  private static long readSequence(JsonParser parser, boolean isExpected, @Nullable Long previous) {
    if (!isExpected) {
      throw new MalformedDataException(
          "field \"sequence\" is valid only over HTTP, with producerId and without firstSequence");
    }
    requireFirst(RecordJson.SEQUENCE, previous);
    parser.nextToken();
    String problem = "field \"sequence\" must be an integer from 0 to " + MAX_SEQUENCE;
    long sequence;
    try {
      sequence = Long.parseLong(parser.getString());
    } catch (NumberFormatException e) {
      throw new MalformedDataException(problem, e);
    }
    if (sequence < 0 || sequence > MAX_SEQUENCE) {
      throw new MalformedDataException(problem);
    }
    return sequence;
  }

  private static List<Header> readHeaders(JsonParser parser, @Nullable List<Header> previous) {
    requireFirst(RecordJson.HEADERS, previous);
    List<Header> headers = new ArrayList<>();
    boolean isArray = parser.nextToken() == JsonToken.START_ARRAY;
    while (isArray && parser.nextToken() == JsonToken.START_OBJECT) {
      headers.add(readHeader(parser));
    }
    if (parser.currentToken() != JsonToken.END_ARRAY) {
      throw new MalformedDataException(
          "field \"headers\" must be an array of {\"name\": \"...\", \"value\": \"...\"}");
    }
    return headers;
  }

  private static Header readHeader(JsonParser parser) {
    byte[] headerName = null;
    byte[] value = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      switch (name) {
        case RecordJson.HEADER_NAME -> headerName = readText(parser, name, headerName);
        case RecordJson.VALUE -> value = readText(parser, name, value);
        case RecordJson.VALUE_BASE64 -> value = readBase64(parser, name, value);
        default -> throw new MalformedDataException("unknown header field \"" + name + "\"");
      }
    }
    return new Header(
        new String(requirePresent("headers[].name", headerName), StandardCharsets.UTF_8),
        requirePresent("headers[].value", value));
  }

  private static byte[] readText(JsonParser parser, String name, byte @Nullable [] previous) {
    String text = readString(parser, name, previous);
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    // getBytes replaces an unpaired surrogate, which a JSON escape can produce, with '?'.
    if (!text.equals(new String(bytes, StandardCharsets.UTF_8))) {
      throw new MalformedDataException("field \"" + name + "\" has an unpaired surrogate escape");
    }
    return bytes;
  }

  /** Returns the bytes of the next value as the line has them, so that no number is rounded. */
  private static byte[] readJson(
      JsonParser parser, byte[] array, int lineOffset, byte @Nullable [] previous) {
    requireFirst(RecordJson.VALUE_JSON, previous);
    parser.nextToken();
    int startOffset = lineOffset + (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    return Arrays.copyOfRange(
        array, startOffset, lineOffset + (int) parser.currentLocation().getByteOffset());
  }

  private static byte[] readBase64(JsonParser parser, String name, byte @Nullable [] previous) {
    try {
      return Base64.getDecoder().decode(readString(parser, name, previous));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(
          "field \"" + name + "\" is not Base64: " + e.getMessage(), e);
    }
  }

  private static String readString(JsonParser parser, String name, byte @Nullable [] previous) {
    requireFirst(name, previous);
    if (parser.nextToken() != JsonToken.VALUE_STRING) {
      throw new MalformedDataException("field \"" + name + "\" must be a string");
    }
    return parser.getString();
  }

  private static void requireFirst(String name, @Nullable Object previous) {
    if (previous != null) {
      throw new MalformedDataException("field \"" + name + "\" repeats an earlier field");
    }
  }

  private static <T> T requirePresent(String name, @Nullable T value) {
    if (value == null) {
      throw new MalformedDataException("field \"" + name + "\" is missing");
    }
    return value;
  }
}
