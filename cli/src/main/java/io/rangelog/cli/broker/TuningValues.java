package io.rangelog.cli.broker;

import io.rangelog.runtime.Durations;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Overrides numeric components of nested configuration records by their dotted path, so that each
 * record stays the only definition of its names and defaults.
 */
final class TuningValues {
  private static final Map<Class<?>, Function<String, Number>> PARSERS =
      Map.of(int.class, Integer::valueOf, long.class, Long::valueOf, double.class, Double::valueOf);

  /** Components that have an option of their own. */
  private static final Set<String> OPTION_NAMES = Set.of("cluster.brokerId", "cluster.clusterId");

  private final Map<String, String> values;
  private final TuningBounds bounds;
  private final List<String> knownNames = new ArrayList<>();

  private TuningValues(Map<String, String> values, TuningBounds bounds) {
    this.bounds = bounds;
    this.values = values;
  }

  /** Returns a copy of {@code config} with {@code values}. A name in Nanos takes a duration. */
  static <T extends Record> T applyValues(
      T config, Class<T> type, Map<String, String> values, TuningBounds bounds) {
    if (values.isEmpty()) {
      return config;
    }
    T result = type.cast(new TuningValues(values, bounds).copyRecord(config, ""));
    List<String> names = listNames(config, bounds);
    for (String name : values.keySet()) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException(
            "unknown tuning value '" + name + "'. The names are:\n  " + String.join("\n  ", names));
      }
    }
    return result;
  }

  /** Returns the dotted names of all tuning values of {@code config}. */
  static List<String> listNames(Record config, TuningBounds bounds) {
    TuningValues tuning = new TuningValues(Map.of(), bounds);
    tuning.copyRecord(config, "");
    return tuning.knownNames;
  }

  private Object copyRecord(Object original, String prefix) {
    RecordComponent[] components = original.getClass().getRecordComponents();
    Object[] arguments = new Object[components.length];
    try {
      for (int i = 0; i < components.length; i++) {
        RecordComponent component = components[i];
        arguments[i] =
            selectValue(
                prefix + component.getName(),
                component.getType(),
                component.getAccessor().invoke(original));
      }
      Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
      return original.getClass().getConstructor(types).newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(prefix + e.getTargetException().getMessage(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot copy " + original.getClass(), e);
    }
  }

  private Object selectValue(String name, Class<?> type, Object defaultValue) {
    if (type.isRecord()) {
      return copyRecord(defaultValue, name + ".");
    }
    Function<String, Number> parser = PARSERS.get(type);
    if (parser == null || OPTION_NAMES.contains(name)) {
      return defaultValue;
    }
    knownNames.add(name);
    String text = values.get(name);
    if (text == null) {
      return defaultValue;
    }
    Number value;
    try {
      value = name.endsWith("Nanos") ? Durations.parseDuration(text).toNanos() : parser.apply(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(name + ": '" + text + "' is not of type " + type, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
    }
    bounds.checkValue(name, value, (Number) defaultValue);
    return value;
  }
}
