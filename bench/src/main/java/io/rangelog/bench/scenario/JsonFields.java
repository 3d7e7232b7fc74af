package io.rangelog.bench.scenario;

import io.rangelog.runtime.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Typed access to one JSON object. A null default value makes a field required. */
public final class JsonFields {
  private static final Duration MAX_DURATION = Duration.ofDays(3650);

  private final JsonNode object;
  private final String path;
  private final Set<String> knownNames = new TreeSet<>();

  private JsonFields(JsonNode object, String path) {
    this.object = object;
    this.path = path;
  }

  /** Applies {@code parser} to {@code node}, then refuses any field that it did not ask for. */
  public static <T> T parseObject(JsonNode node, String path, Function<JsonFields, T> parser) {
    if (!node.isObject()) {
      throw new IllegalArgumentException(path + ": expected an object, found " + node);
    }
    JsonFields fields = new JsonFields(node, path);
    T result = parser.apply(fields);
    for (String name : node.propertyNames()) {
      fields.check(
          fields.knownNames.contains(name),
          name,
          "unknown field; expected one of " + fields.knownNames);
    }
    return result;
  }

  void check(boolean condition, String name, String problem) {
    if (!condition) {
      throw createError(name, problem);
    }
  }

  boolean hasField(String name) {
    knownNames.add(name);
    return object.has(name);
  }

  public int readInt(String name, @Nullable Integer defaultValue, int min, int max) {
    return readField(
        name,
        defaultValue,
        "an integer from " + min + " to " + max,
        node -> node.isInt() && node.intValue() >= min && node.intValue() <= max,
        JsonNode::intValue);
  }

  long readLong(String name, long defaultValue) {
    return readField(
        name,
        defaultValue,
        "a 64-bit integer",
        node -> node.isIntegralNumber() && node.canConvertToLong(),
        JsonNode::longValue);
  }

  double readDouble(String name, @Nullable Double defaultValue, double min, double max) {
    return readField(
        name,
        defaultValue,
        "a number from " + min + " to " + max,
        node -> node.isNumber() && node.doubleValue() >= min && node.doubleValue() <= max,
        JsonNode::doubleValue);
  }

  double readWeight() {
    return readDouble("weight", 1.0, 1e-9, 1e9);
  }

  public boolean readBoolean(String name, boolean defaultValue) {
    return readField(
        name, defaultValue, "true or false", JsonNode::isBoolean, JsonNode::booleanValue);
  }

  String readString(String name, @Nullable String defaultValue) {
    return readField(name, defaultValue, "a string", JsonNode::isString, JsonNode::stringValue);
  }

  Duration readDuration(String name, @Nullable Duration defaultValue) {
    Duration duration =
        readField(
            name,
            defaultValue,
            "a duration such as \"250ms\" or \"10s\"",
            JsonNode::isString,
            node -> parseDuration(name, node.stringValue()));
    check(duration.compareTo(MAX_DURATION) <= 0, name, "must be at most 3650d");
    return duration;
  }

  Duration readPositiveDuration(String name, @Nullable Duration defaultValue) {
    Duration duration = readDuration(name, defaultValue);
    check(duration.isPositive(), name, "must be above 0");
    return duration;
  }

  /** Reads an enum constant that is written in lower case, with hyphens for underscores. */
  <E extends Enum<E>> E readEnum(String name, Class<E> type, @Nullable E defaultValue) {
    E[] constants = type.getEnumConstants();
    List<String> names = Arrays.stream(constants).map(JsonFields::formatEnum).toList();
    return readField(
        name,
        defaultValue,
        "one of " + names,
        node -> node.isString() && names.contains(node.stringValue()),
        node -> constants[names.indexOf(node.stringValue())]);
  }

  /** Reads an optional array of enum constants. */
  <E extends Enum<E>> List<E> readEnums(String name, Class<E> type) {
    E[] constants = type.getEnumConstants();
    List<String> names = Arrays.stream(constants).map(JsonFields::formatEnum).toList();
    List<String> values = readStrings(name, List.of());
    check(names.containsAll(values), name, "expected elements of " + names + ", found " + values);
    return values.stream().map(value -> constants[names.indexOf(value)]).toList();
  }

  /** Returns {@code constant} as a scenario file spells it. */
  public static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public List<String> readStrings(String name, List<String> defaultValue) {
    return readField(
        name,
        defaultValue,
        "an array of strings",
        node -> node.isArray() && node.valueStream().allMatch(JsonNode::isString),
        node -> node.valueStream().map(JsonNode::stringValue).toList());
  }

  /** Reads configuration properties. The names of nested objects are joined with dots. */
  public Map<String, String> readProperties(String name) {
    return readObject(name, JsonFields::flattenProperties);
  }

  /** Reads a nested object; an absent one is parsed as an empty object. */
  public <T> T readObject(String name, Function<JsonFields, T> parser) {
    JsonNode node = hasField(name) ? object.get(name) : JsonNodeFactory.instance.objectNode();
    return parseObject(node, path + "." + name, parser);
  }

  /** Reads an array of objects, which may be empty only if {@code defaultValue} is. */
  <T> List<T> readObjects(
      String name, @Nullable List<T> defaultValue, Function<JsonFields, T> parser) {
    boolean mayBeEmpty = defaultValue != null && defaultValue.isEmpty();
    return readField(
        name,
        defaultValue,
        mayBeEmpty ? "an array of objects" : "a non-empty array of objects",
        node -> node.isArray() && (mayBeEmpty || !node.isEmpty()),
        node -> {
          List<T> elements = new ArrayList<>();
          for (int i = 0; i < node.size(); i++) {
            elements.add(parseObject(node.get(i), path + "." + name + "[" + i + "]", parser));
          }
          return List.copyOf(elements);
        });
  }

  private Map<String, String> flattenProperties() {
    Map<String, String> properties = new TreeMap<>();
    for (String name : object.propertyNames()) {
      if (object.get(name).isObject()) {
        readProperties(name).forEach((suffix, value) -> properties.put(name + "." + suffix, value));
      } else {
        properties.put(
            name,
            readField(
                name,
                null,
                "a string, number or boolean",
                node -> node.isValueNode() && !node.isNull(),
                JsonNode::asString));
      }
    }
    return properties;
  }

  private <T> T readField(
      String name,
      @Nullable T defaultValue,
      String expected,
      Predicate<JsonNode> isValid,
      Function<JsonNode, T> converter) {
    if (!hasField(name)) {
      if (defaultValue == null) {
        throw createError(name, "missing; expected " + expected);
      }
      return defaultValue;
    }
    JsonNode node = object.get(name);
    if (!isValid.test(node)) {
      throw createError(name, "expected " + expected + ", found " + node);
    }
    return converter.apply(node);
  }

  private Duration parseDuration(String name, String text) {
    try {
      return Durations.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw createError(name, String.valueOf(e.getMessage()));
    }
  }

  private IllegalArgumentException createError(String name, String problem) {
    return new IllegalArgumentException(path + "." + name + ": " + problem);
  }
}
