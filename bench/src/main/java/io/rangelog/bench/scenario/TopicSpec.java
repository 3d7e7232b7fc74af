package io.rangelog.bench.scenario;

import io.rangelog.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A topic, its scaling policy and its records. A null setting keeps the broker's default.
 *
 * @param groupName the name in the file, which the copies made by {@code count} share
 * @param weight the topic's share of the load, relative to the other topics
 * @param producerIdCount replaces the count of {@link LoadSpec} for this topic
 */
public record TopicSpec(
    String name,
    String groupName,
    double weight,
    @Nullable Double recordsPerSecond,
    @Nullable Integer rangeCount,
    boolean autoscale,
    @Nullable Double splitRecordsPerSecond,
    @Nullable Duration retention,
    @Nullable Integer producerIdCount,
    List<KeySpec> keys,
    int keyBytes,
    ValueFormat valueFormat,
    List<ValueSize> valueSizes) {

  public static final int MIN_KEY_BYTES = 16;

  /** Every value starts with a stamp of this size. */
  public static final int MIN_VALUE_BYTES = 32;

  private static final int MAX_KEY_COMPONENT_COUNT = 26;

  /** What follows the stamp in a value. */
  public enum ValueFormat {
    /** Incompressible bytes. */
    RANDOM,
    /** A parcel scan event in JSON, of about 260 bytes. */
    PARCEL_JSON
  }

  /** One component of the size mixture: uniform from {@code minBytes} to {@code maxBytes}. */
  public record ValueSize(double weight, int minBytes, int maxBytes) {}

  private enum KeyType {
    ZIPF,
    SLIDING_WINDOW,
    SEQUENTIAL,
    CONSTANT
  }

  /** Parses one entry of the file into {@code count} topics that share its weight equally. */
  static List<TopicSpec> parse(JsonFields fields) {
    String name = fields.readString("name", null);
    int count = fields.readInt("count", 1, 1, 10_000);
    Double rate =
        fields.hasField("recordsPerSecond")
            ? fields.readDouble("recordsPerSecond", null, 1e-3, 1e8)
            : null;
    fields.check(
        rate == null || (count == 1 && !fields.hasField("weight")),
        "recordsPerSecond",
        "cannot be combined with count or weight");
    double weight = rate == null ? fields.readWeight() : 0;
    Integer rangeCount =
        fields.hasField("ranges") ? fields.readInt("ranges", null, 1, 1_000_000) : null;
    boolean autoscale = fields.readBoolean("autoscale", true);
    Double splitRate =
        fields.hasField("splitRate") ? fields.readDouble("splitRate", null, 1e-3, 1e9) : null;
    Duration retention =
        fields.hasField("retention") ? fields.readPositiveDuration("retention", null) : null;
    Integer producerIdCount =
        fields.hasField("producerIds")
            ? fields.readInt("producerIds", null, 1, LoadSpec.MAX_PRODUCER_ID_COUNT)
            : null;
    List<KeySpec> keys =
        fields.readObjects(
            "keys", List.of(new KeySpec.Zipf(1, 1_000_000, 0.99)), TopicSpec::parseKeys);
    fields.check(
        keys.size() <= MAX_KEY_COMPONENT_COUNT,
        "keys",
        "must have at most " + MAX_KEY_COMPONENT_COUNT + " components");
    int keyBytes = fields.readInt("keyBytes", MIN_KEY_BYTES, MIN_KEY_BYTES, Limits.MAX_KEY_BYTES);
    ValueFormat format = fields.readEnum("valueFormat", ValueFormat.class, ValueFormat.RANDOM);
    fields.check(
        format == ValueFormat.RANDOM || !fields.hasField("valueSizes"),
        "valueSizes",
        "applies only to valueFormat \"random\"");
    List<ValueSize> sizes =
        fields.readObjects(
            "valueSizes",
            List.of(new ValueSize(1, 200, 200)),
            size -> parseValueSize(size, Limits.MAX_RECORD_BYTES - keyBytes));
    List<TopicSpec> topics = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      topics.add(
          new TopicSpec(
              count == 1 ? name : name + "-" + i,
              name,
              weight / count,
              rate,
              rangeCount,
              autoscale,
              splitRate,
              retention,
              producerIdCount,
              keys,
              keyBytes,
              format,
              sizes));
    }
    return topics;
  }

  /** Returns whether {@code reference} names this topic or its group. */
  public boolean matchesName(String reference) {
    return name.equals(reference) || groupName.equals(reference);
  }

  private static KeySpec parseKeys(JsonFields fields) {
    double weight = fields.readWeight();
    return switch (fields.readEnum("type", KeyType.class, null)) {
      case ZIPF ->
          new KeySpec.Zipf(
              weight,
              fields.readInt("keyCount", null, 1, KeySpec.MAX_KEY_COUNT),
              fields.readDouble("exponent", 0.99, 0, 10));
      case SLIDING_WINDOW ->
          new KeySpec.SlidingWindow(
              weight,
              fields.readInt("keyCount", null, 1, KeySpec.MAX_KEY_COUNT),
              fields.readInt("recordsPerKey", 10, 1, Integer.MAX_VALUE));
      case SEQUENTIAL -> new KeySpec.Sequential(weight);
      case CONSTANT -> new KeySpec.Constant(weight);
    };
  }

  private static ValueSize parseValueSize(JsonFields fields, int limitBytes) {
    int minBytes = fields.readInt("bytes", null, MIN_VALUE_BYTES, limitBytes);
    return new ValueSize(
        fields.readWeight(), minBytes, fields.readInt("maxBytes", minBytes, minBytes, limitBytes));
  }
}
