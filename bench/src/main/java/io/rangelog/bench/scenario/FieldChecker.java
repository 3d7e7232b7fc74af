package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks the bound fields of the JSON object at {@code path}, which each error names. */
public record FieldChecker(String path) {
  public FieldChecker enterField(String name) {
    return new FieldChecker(path + "." + name);
  }

  public void check(boolean condition, String name, String problem) {
    if (!condition) {
      throw createError(name, problem);
    }
  }

  <T> T requireValue(String name, @Nullable T value) {
    if (value == null) {
      throw createError(name, "missing");
    }
    return value;
  }

  public int requireInteger(String name, @Nullable Integer value, int min, int max) {
    int number = requireValue(name, value);
    check(
        number >= min && number <= max,
        name,
        "expected an integer from " + min + " to " + max + ", found " + number);
    return number;
  }

  double requireNumber(String name, @Nullable Double value, double min, double max) {
    double number = requireValue(name, value);
    check(
        number >= min && number <= max,
        name,
        "expected a number from " + min + " to " + max + ", found " + number);
    return number;
  }

  double requireWeight(double weight) {
    return requireNumber("weight", weight, 1e-9, 1e9);
  }

  Duration requirePositive(String name, @Nullable Duration value) {
    Duration duration = requireValue(name, value);
    check(duration.isPositive(), name, "must be above 0");
    return duration;
  }

  <J, T> List<T> convertElements(
      String name, List<J> elements, BiFunction<J, FieldChecker, T> converter) {
    return IntStream.range(0, elements.size())
        .mapToObj(i -> converter.apply(elements.get(i), enterField(name + "[" + i + "]")))
        .toList();
  }

  /** Converts an array that must not be empty. */
  <J, T> List<T> requireElements(
      String name, List<J> elements, BiFunction<J, FieldChecker, T> converter) {
    check(!elements.isEmpty(), name, "expected a non-empty array of objects");
    return convertElements(name, elements, converter);
  }

  /** Returns configuration properties. The names of nested objects are joined with dots. */
  public Map<String, String> flattenProperties(String name, @Nullable JsonNode object) {
    Map<String, String> properties = new TreeMap<>();
    if (object != null) {
      check(object.isObject(), name, "expected an object");
      enterField(name).addProperties("", object, properties);
    }
    return properties;
  }

  private void addProperties(String prefix, JsonNode object, Map<String, String> properties) {
    object.forEachEntry(
        (name, value) -> {
          if (value.isObject()) {
            addProperties(prefix + name + ".", value, properties);
          } else {
            check(
                value.isValueNode() && !value.isNull(),
                prefix + name,
                "expected a string, number or boolean");
            properties.put(prefix + name, value.asString());
          }
        });
  }

  private IllegalArgumentException createError(String name, String problem) {
    return new IllegalArgumentException(path + "." + name + ": " + problem);
  }
}
