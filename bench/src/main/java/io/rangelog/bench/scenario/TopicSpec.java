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
    boolean isCompressed,
    @Nullable Integer producerIdCount,
    boolean hasNamedProducers,
    KeyHeader header,
    List<KeySpec> keys,
    int keyBytes,
    ValueFormat valueFormat,
    List<ValueSize> valueSizes) {

  public static final int MIN_KEY_BYTES = 16;

  /** Every value starts with a stamp of this size. */
  public static final int MIN_VALUE_BYTES = 32;

  private static final int MAX_KEY_COMPONENT_COUNT = 26;
  private static final double DEFAULT_ZIPF_EXPONENT = 0.99;

  /** What follows the stamp in a value. */
  public enum ValueFormat {
    /** Incompressible bytes. */
    RANDOM,
    /** A parcel scan event in JSON, of about 260 bytes. */
    PARCEL_JSON
  }

  /** One component of the size mixture: uniform from {@code minBytes} to {@code maxBytes}. */
  public record ValueSize(double weight, int minBytes, int maxBytes) {}

  enum KeyType {
    ZIPF,
    SLIDING_WINDOW,
    SEQUENTIAL,
    CONSTANT
  }

  static final class Json {
    @Nullable String name;
    int count = 1;
    @Nullable Double weight;
    @Nullable Double recordsPerSecond;
    @Nullable Integer ranges;
    boolean autoscale = true;
    @Nullable Double splitRate;
    @Nullable Duration retention;
    boolean compression = true;
    @Nullable Integer producerIds;
    boolean namedProducers;
    int headerValues;
    double headerExponent;
    @Nullable List<KeysJson> keys;
    int keyBytes = MIN_KEY_BYTES;
    ValueFormat valueFormat = ValueFormat.RANDOM;
    @Nullable List<ValueSizeJson> valueSizes;

    /** Returns {@code count} topics that share the weight equally. */
    List<TopicSpec> createSpecs(FieldChecker fields) {
      String groupName = fields.requireValue("name", name);
      fields.requireInteger("count", count, 1, 10_000);
      fields.check(
          recordsPerSecond == null || (count == 1 && weight == null),
          "recordsPerSecond",
          "cannot be combined with count or weight");
      double groupWeight = weight == null ? 1 : fields.requireWeight(weight);
      fields.requireInteger("keyBytes", keyBytes, MIN_KEY_BYTES, Limits.MAX_KEY_BYTES);
      List<KeySpec> keySpecs =
          keys == null
              ? List.of(new KeySpec.Zipf(1, 1_000_000, DEFAULT_ZIPF_EXPONENT))
              : fields.requireElements("keys", keys, KeysJson::createSpec);
      fields.check(
          keySpecs.size() <= MAX_KEY_COMPONENT_COUNT,
          "keys",
          "must have at most " + MAX_KEY_COMPONENT_COUNT + " components");
      fields.check(
          valueFormat == ValueFormat.RANDOM || valueSizes == null,
          "valueSizes",
          "applies only to valueFormat \"random\"");
      List<ValueSize> sizes =
          valueSizes == null
              ? List.of(new ValueSize(1, 200, 200))
              : fields.requireElements(
                  "valueSizes",
                  valueSizes,
                  (json, entry) -> json.createSize(entry, Limits.MAX_RECORD_BYTES - keyBytes));
      KeyHeader header =
          new KeyHeader(
              fields.requireInteger("headerValues", headerValues, 0, 1000),
              fields.requireNumber("headerExponent", headerExponent, 0, 1));
      List<TopicSpec> topics = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        topics.add(
            new TopicSpec(
                count == 1 ? groupName : groupName + "-" + i,
                groupName,
                recordsPerSecond == null ? groupWeight / count : 0,
                recordsPerSecond == null
                    ? null
                    : fields.requireNumber("recordsPerSecond", recordsPerSecond, 1e-3, 1e8),
                ranges == null ? null : fields.requireInteger("ranges", ranges, 1, 1_000_000),
                autoscale,
                splitRate == null ? null : fields.requireNumber("splitRate", splitRate, 1e-3, 1e9),
                retention == null ? null : fields.requirePositive("retention", retention),
                compression,
                producerIds == null
                    ? null
                    : fields.requireInteger(
                        "producerIds", producerIds, 1, LoadSpec.MAX_PRODUCER_ID_COUNT),
                namedProducers,
                header,
                keySpecs,
                keyBytes,
                valueFormat,
                sizes));
      }
      return topics;
    }
  }

  static final class KeysJson {
    @Nullable KeyType type;
    double weight = 1;
    @Nullable Integer keyCount;
    @Nullable Double exponent;
    @Nullable Integer recordsPerKey;

    KeySpec createSpec(FieldChecker fields) {
      KeyType keyType = fields.requireValue("type", type);
      boolean isZipf = keyType == KeyType.ZIPF;
      boolean isWindow = keyType == KeyType.SLIDING_WINDOW;
      fields.check(exponent == null || isZipf, "exponent", "does not apply to this type");
      fields.check(
          recordsPerKey == null || isWindow, "recordsPerKey", "does not apply to this type");
      fields.check(
          keyCount == null || isZipf || isWindow, "keyCount", "does not apply to this type");
      fields.requireWeight(weight);
      return switch (keyType) {
        case ZIPF ->
            new KeySpec.Zipf(
                weight,
                fields.requireInteger("keyCount", keyCount, 1, KeySpec.MAX_KEY_COUNT),
                exponent == null
                    ? DEFAULT_ZIPF_EXPONENT
                    : fields.requireNumber("exponent", exponent, 0, 10));
        case SLIDING_WINDOW ->
            new KeySpec.SlidingWindow(
                weight,
                fields.requireInteger("keyCount", keyCount, 1, KeySpec.MAX_KEY_COUNT),
                recordsPerKey == null
                    ? 10
                    : fields.requireInteger("recordsPerKey", recordsPerKey, 1, Integer.MAX_VALUE));
        case SEQUENTIAL -> new KeySpec.Sequential(weight);
        case CONSTANT -> new KeySpec.Constant(weight);
      };
    }
  }

  static final class ValueSizeJson {
    double weight = 1;
    @Nullable Integer bytes;
    @Nullable Integer maxBytes;

    ValueSize createSize(FieldChecker fields, int limitBytes) {
      int minBytes = fields.requireInteger("bytes", bytes, MIN_VALUE_BYTES, limitBytes);
      return new ValueSize(
          fields.requireWeight(weight),
          minBytes,
          maxBytes == null
              ? minBytes
              : fields.requireInteger("maxBytes", maxBytes, minBytes, limitBytes));
    }
  }

  /** Returns whether {@code reference} names this topic or its group. */
  public boolean matchesName(String reference) {
    return name.equals(reference) || groupName.equals(reference);
  }
}
