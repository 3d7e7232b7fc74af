package io.rangelog.gateway.api;

import io.rangelog.gateway.http.Request;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The JSON object in a request body. An empty body is an empty object. */
final class JsonBody {
  /** A tree takes many times the memory of its text. */
  private static final int MAX_BYTES = 256 << 10;

  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final JsonNode object;

  private JsonBody(JsonNode object) {
    this.object = object;
  }

  /** Refuses any field that is not in {@code fieldNames}. */
  static JsonBody readBody(Request request, String... fieldNames) throws IOException {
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
    if (!object.isObject() && !object.isMissingNode()) {
      throw new IllegalArgumentException("the body must be a JSON object");
    }
    for (String name : object.propertyNames()) {
      if (!List.of(fieldNames).contains(name)) {
        throw new IllegalArgumentException(
            "unknown field \"" + name + "\"; valid are " + List.of(fieldNames));
      }
    }
    return new JsonBody(object);
  }

  String getString(String name) {
    return findString(name)
        .orElseThrow(() -> new IllegalArgumentException("field \"" + name + "\" is missing"));
  }

  Optional<String> findString(String name) {
    return findField(name, "a string", JsonNode::isString).map(JsonNode::asString);
  }

  Optional<Integer> findPositiveInt(String name) {
    return findField(name, "a positive integer", value -> value.isInt() && value.intValue() > 0)
        .map(JsonNode::intValue);
  }

  Optional<Double> findNumber(String name) {
    return findField(
            name,
            "a number",
            value -> value.isNumber() && Double.isFinite(value.numberValue().doubleValue()))
        .map(value -> value.numberValue().doubleValue());
  }

  Optional<Boolean> findBoolean(String name) {
    return findField(name, "true or false", JsonNode::isBoolean).map(JsonNode::booleanValue);
  }

  private Optional<JsonNode> findField(String name, String type, Predicate<JsonNode> hasType) {
    JsonNode value = object.get(name);
    if (value != null && !hasType.test(value)) {
      throw new IllegalArgumentException(
          "field \"" + name + "\" must be " + type + ", but is " + value);
    }
    return Optional.ofNullable(value);
  }
}
