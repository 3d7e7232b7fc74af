package io.rangelog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.Nulls;
import io.rangelog.runtime.Durations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/**
 * Binds scenario files strictly. Each JSON object has a class whose fields and their initial values
 * are its names and defaults.
 */
public final class ScenarioMapper {
  private static final Duration MAX_DURATION = Duration.ofDays(3650);
  private static final Map<Class<?>, String> TYPE_NAMES =
      Map.of(
          Duration.class, "a duration such as \"250ms\" or \"10s\"",
          int.class, "an integer",
          Integer.class, "an integer",
          long.class, "an integer",
          double.class, "a number",
          Double.class, "a number",
          boolean.class, "true or false",
          Boolean.class, "true or false",
          String.class, "a string",
          List.class, "an array");
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .withCoercionConfig(
              LogicalType.Textual,
              config ->
                  Stream.of(
                          CoercionInputShape.Integer,
                          CoercionInputShape.Float,
                          CoercionInputShape.Boolean)
                      .forEach(shape -> config.setCoercion(shape, CoercionAction.Fail)))
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .changeDefaultVisibility(rule -> rule.withFieldVisibility(JsonAutoDetect.Visibility.ANY))
          .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
          .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
          .build();

  private static final class DurationDeserializer extends ValueDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context) {
      if (!parser.hasToken(JsonToken.VALUE_STRING)) {
        throw MismatchedInputException.from(parser, Duration.class, "not a string");
      }
      try {
        Duration duration = Durations.parseDuration(parser.getString());
        if (duration.compareTo(MAX_DURATION) > 0) {
          throw DatabindException.from(parser, "must be at most 3650d");
        }
        return duration;
      } catch (IllegalArgumentException e) {
        throw DatabindException.from(parser, e.getMessage(), e);
      }
    }
  }

  private ScenarioMapper() {}

  static JsonNode readTree(String json, String sourceName) {
    try {
      return MAPPER.readTree(json);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " in line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          sourceName + ": invalid JSON" + line + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Throws {@link IllegalArgumentException} with the error's JSON path, below {@code path}. */
  public static <T> T bindObject(JsonNode node, Class<T> type, String path) {
    if (!node.isObject()) {
      throw new IllegalArgumentException(path + ": expected an object, found " + node);
    }
    try {
      return MAPPER.treeToValue(node, type);
    } catch (JacksonException e) {
      String suffix =
          e.getPath().stream()
              .map(
                  step ->
                      step.getPropertyName() == null
                          ? "[" + step.getIndex() + "]"
                          : "." + step.getPropertyName())
              .collect(Collectors.joining());
      throw new IllegalArgumentException(path + suffix + describeError(e), e);
    }
  }

  /** Returns {@code constant} as a scenario file spells it. */
  public static String formatEnum(Object constant) {
    return MAPPER.convertValue(constant, String.class);
  }

  private static String describeError(JacksonException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return ": unknown field; expected one of "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    if (error instanceof InvalidTypeIdException) {
      return ".action: expected one of "
          + Stream.of(EventJson.class.getAnnotation(JsonSubTypes.class).value())
              .flatMap(subtype -> Stream.of(subtype.names()))
              .toList();
    }
    if (!(error instanceof MismatchedInputException mismatch) || mismatch.getTargetType() == null) {
      return ": " + error.getOriginalMessage();
    }
    Class<?> type = mismatch.getTargetType();
    return type.isEnum()
        ? ": expected one of "
            + Stream.of(type.getEnumConstants()).map(ScenarioMapper::formatEnum).toList()
        : ": expected "
            + TYPE_NAMES.getOrDefault(
                List.class.isAssignableFrom(type) ? List.class : type, "an object");
  }
}
