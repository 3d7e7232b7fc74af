package io.rangelog.gateway.json;

import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/** Decides which stored values may be copied into a JSON response without quotes. */
final class JsonValues {
  /** Common parsers refuse a whole document from a depth of 64. */
  private static final int MAX_DEPTH = 32;

  /** Any integer of this length is finite as a double. */
  private static final int MAX_NUMBER_LENGTH = 300;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(MAX_NUMBER_LENGTH)
                  // The factory caches thousands of names.
                  .maxNameLength(1000)
                  .build())
          .build();

  private JsonValues() {}

  /**
   * Returns whether the bytes are exactly one JSON value, without the unpaired surrogates, infinite
   * numbers and deep nesting for which a strict parser would refuse the whole response.
   */
  static boolean isEmbeddable(byte[] array, int offset, int length) {
    if (!RecordJson.isUtf8(array, offset, length)) {
      return false;
    }
    boolean checksText = hasUnicodeEscape(array, offset, length);
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), array, offset, length)) {
      do {
        JsonToken token = parser.nextToken();
        if (token == null
            || (token == JsonToken.VALUE_NUMBER_FLOAT && !Double.isFinite(parser.getDoubleValue()))
            || (checksText && hasUnpairedSurrogate(parser.getString()))) {
          return false;
        }
      } while (!parser.streamReadContext().inRoot());
      return parser.nextToken() == null;
    } catch (JacksonException e) {
      return false;
    }
  }

  private static boolean hasUnicodeEscape(byte[] array, int offset, int length) {
    for (int index = offset + 1; index < offset + length; index++) {
      if (array[index - 1] == '\\' && array[index] == 'u') {
        return true;
      }
    }
    return false;
  }

  private static boolean hasUnpairedSurrogate(String text) {
    return text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE);
  }
}
