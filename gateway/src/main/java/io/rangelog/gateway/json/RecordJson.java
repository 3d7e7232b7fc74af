package io.rangelog.gateway.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.OutputStream;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a record. Bytes that are not UTF-8 use the Base64 field instead. */
public final class RecordJson {
  static final String KEY = "key";
  static final String KEY_BASE64 = "keyBase64";
  static final String VALUE = "value";
  static final String VALUE_BASE64 = "valueBase64";
  static final String VALUE_JSON = "valueJson";
  static final String HEADERS = "headers";
  static final String HEADER_NAME = "name";
  static final String HEADERS_ERROR = "headersError";
  static final String SEQUENCE = "sequence";
  static final String APPEND_TIME = "appendTime";

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .rootValueSeparator("")
          .build();

  private RecordJson() {}

  /** Returns a generator for {@link RecordWriter}, which writes nothing between root values. */
  public static JsonGenerator createGenerator(OutputStream output) {
    return FACTORY.createGenerator(ObjectWriteContext.empty(), output);
  }

  /**
   * Returns the key columns of a report. A control character would corrupt a table on a terminal.
   */
  static ObjectNode describeKey(ByteString key) {
    boolean isText =
        key.isValidUtf8() && key.toStringUtf8().chars().noneMatch(Character::isISOControl);
    return JsonNodeFactory.instance
        .objectNode()
        .put(KEY, isText ? key.toStringUtf8() : null)
        .put(KEY_BASE64, isText ? null : Base64.getEncoder().encodeToString(key.toByteArray()));
  }

  static boolean isUtf8(byte[] array, int offset, int length) {
    return UnsafeByteOperations.unsafeWrap(array, offset, length).isValidUtf8();
  }
}
