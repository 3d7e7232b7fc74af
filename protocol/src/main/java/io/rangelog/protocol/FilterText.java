package io.rangelog.protocol;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.proto.Filter;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text form of a filter's condition, as {@link HeaderFilter#parse} describes it. */
final class FilterText {
  private static final String SPECIAL_CHARACTERS = "\\=,*";

  /** An escaped byte takes four characters. */
  private static final int MAX_TEXT_LENGTH = 4 * HeaderFilter.MAX_ENCODED_BYTES;

  private final String text;
  private int index;

  private FilterText(String text) {
    this.text = text;
  }

  static Filter.Condition parseCondition(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "filter has %d characters; the limit is %d bytes"
              .formatted(text.length(), HeaderFilter.MAX_ENCODED_BYTES));
    }
    return new FilterText(text).readCondition();
  }

  static String formatCondition(Filter.Condition condition) {
    return Stream.concat(
            condition.getValuesList().stream().map(FilterText::escapeBytes),
            condition.getPrefixesList().stream().map(prefix -> escapeBytes(prefix) + "*"))
        .collect(Collectors.joining(",", escapeBytes(condition.getNameBytes()) + "=", ""));
  }

  static ByteString encodeValue(String value) {
    return ByteString.copyFrom(Utf8Names.encodeName("filter text", value));
  }

  private Filter.Condition readCondition() {
    ByteString name = readBytes();
    if (!skipCharacter('=') || !name.isValidUtf8()) {
      throw createError("expected NAME=VALUE[,VALUE...]");
    }
    Filter.Condition.Builder condition = Filter.Condition.newBuilder().setNameBytes(name);
    do {
      ByteString value = readBytes();
      if (skipCharacter('*')) {
        condition.addPrefixes(value);
      } else {
        condition.addValues(value);
      }
    } while (skipCharacter(','));
    if (index < text.length()) {
      // As a value, "b=2" in "a=1,b=2" would silently select other records than were meant.
      throw createError(
          text.charAt(index) == '='
              ? "a condition has one header name; write '\\=' for an equals sign in a value"
              : "'*' must end a value; write '\\*' for an asterisk");
    }
    return condition.build();
  }

  /** Reads up to the next unescaped special character. */
  private ByteString readBytes() {
    WireWriter bytes = new WireWriter();
    while (true) {
      int start = index;
      while (index < text.length() && !isSpecial(text.charAt(index))) {
        index++;
      }
      bytes.writeBytes(Utf8Names.encodeName("filter text", text.substring(start, index)));
      if (!skipCharacter('\\')) {
        return ByteString.copyFrom(bytes.toByteArray());
      }
      bytes.writeByte(readEscapedByte());
    }
  }

  private int readEscapedByte() {
    if (index < text.length() && isSpecial(text.charAt(index))) {
      return text.charAt(index++);
    }
    if (skipCharacter('x')
        && index + 2 <= text.length()
        && text.substring(index, index + 2).chars().allMatch(HexFormat::isHexDigit)) {
      index += 2;
      return HexFormat.fromHexDigits(text, index - 2, index);
    }
    throw createError("a backslash must precede one of \\ = , * or xHH");
  }

  private boolean skipCharacter(char expected) {
    boolean isPresent = index < text.length() && text.charAt(index) == expected;
    index += isPresent ? 1 : 0;
    return isPresent;
  }

  private IllegalArgumentException createError(String reason) {
    return new IllegalArgumentException("filter '%s' is malformed: %s".formatted(text, reason));
  }

  private static boolean isSpecial(int character) {
    return SPECIAL_CHARACTERS.indexOf(character) >= 0;
  }

  private static String escapeBytes(ByteString bytes) {
    if (!bytes.isValidUtf8() || bytes.toStringUtf8().chars().anyMatch(Character::isISOControl)) {
      return HexFormat.of().withPrefix("\\x").formatHex(bytes.toByteArray());
    }
    return bytes.toStringUtf8().replaceAll("[\\\\=,*]", "\\\\$0");
  }
}
