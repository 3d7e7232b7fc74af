package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.rangelog.gateway.http.Request;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.LogicalType;

/** Binds the JSON object in a request body to a record. An empty body is an empty object. */
final class JsonBody {
  /** Holds the largest cursor of a consumer. {@link ClientPool} reserves each body's heap. */
  static final int MAX_BYTES = 4 << 20;

  /** A tree of short tokens takes many times the memory of its text. */
  private static final int MIN_BYTES_PER_TOKEN = 8;

  private static final int EXEMPT_TOKEN_COUNT = 1 << 15;

  private static final int MAX_DEPTH = 8;

  private static final Map<Class<?>, String> TYPE_NAMES =
      Map.of(
          String.class,
          "a string",
          Integer.class,
          "a positive integer",
          Long.class,
          "an integer",
          Double.class,
          "a number",
          Boolean.class,
          "true or false");

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              config ->
                  config
                      .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  private JsonBody() {}

  /** Absent fields are null. Unknown fields, nulls and values of another type are refused. */
  static <T extends Record> T readBody(Request request, Class<T> type) throws IOException {
    ByteBuf body = request.takeBody();
    if (body.readableBytes() > MAX_BYTES) {
      throw new IllegalArgumentException("the body exceeds the limit of " + MAX_BYTES + " bytes");
    }
    JsonNode object;
    try {
      checkTokenCount(body);
      object = MAPPER.readTree((InputStream) new ByteBufInputStream(body));
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the body is not JSON: " + e.getOriginalMessage(), e);
    }
    if ((!object.isObject() && !object.isMissingNode()) || containsNull(object)) {
      throw new IllegalArgumentException("the body must be a JSON object without null values");
    }
    try {
      return MAPPER.treeToValue(object.isObject() ? object : MAPPER.createObjectNode(), type);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(describeFailure(e), e);
    }
  }

  private static void checkTokenCount(ByteBuf body) {
    int maxCount = Math.max(EXEMPT_TOKEN_COUNT, body.readableBytes() / MIN_BYTES_PER_TOKEN);
    InputStream input = new ByteBufInputStream(body.duplicate());
    try (JsonParser parser = MAPPER.createParser(input)) {
      for (int count = 1; parser.nextToken() != null; count++) {
        if (count > maxCount) {
          throw new IllegalArgumentException(
              "the body has more than %d JSON tokens, the limit for its size".formatted(maxCount));
        }
      }
    }
  }

  static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("field \"" + name + "\" is missing");
    }
    return value;
  }

  static int getPositiveInt(String name, @Nullable Integer value, int defaultValue) {
    if (value != null && value < 1) {
      throw new IllegalArgumentException(
          "field \"" + name + "\" must be a positive integer, but is " + value);
    }
    return value == null ? defaultValue : value;
  }

  private static boolean containsNull(JsonNode node) {
    return node.isNull() || node.valueStream().anyMatch(JsonBody::containsNull);
  }

  private static String describeFailure(JacksonException failure) {
    String field =
        failure.getPath().stream()
            .map(JacksonException.Reference::getPropertyName)
            .filter(Objects::nonNull)
            .reduce((_, innerName) -> innerName)
            .map(name -> "field \"" + name + "\"")
            .orElse("the body");
    return switch (failure) {
      case UnrecognizedPropertyException e ->
          "unknown " + field + "; valid are " + e.getKnownPropertyIds();
      case MismatchedInputException e
          when e.getTargetType() != null && TYPE_NAMES.containsKey(e.getTargetType()) ->
          field + " must be " + TYPE_NAMES.get(e.getTargetType());
      default -> field + " is invalid: " + failure.getOriginalMessage();
    };
  }
}
