package io.rangelog.gateway.api;

import io.rangelog.gateway.http.Request;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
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
  /** A tree takes many times the memory of its text. */
  private static final int MAX_BYTES = 256 << 10;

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
      JsonMapper.builder()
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
    InputStream input = request.openBody();
    if (input.available() > MAX_BYTES) {
      throw new IllegalArgumentException("the body exceeds the limit of " + MAX_BYTES + " bytes");
    }
    JsonNode object;
    try {
      object = MAPPER.readTree(input);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the body is not JSON: " + e.getOriginalMessage(), e);
    }
    if ((!object.isObject() && !object.isMissingNode())
        || object.valueStream().anyMatch(JsonNode::isNull)) {
      throw new IllegalArgumentException("the body must be a JSON object without null values");
    }
    try {
      return MAPPER.treeToValue(object.isObject() ? object : MAPPER.createObjectNode(), type);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(describeFailure(e), e);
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

  private static String describeFailure(JacksonException failure) {
    String field =
        failure.getPath().isEmpty()
            ? "the body"
            : "field \"" + failure.getPath().getFirst().getPropertyName() + "\"";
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
