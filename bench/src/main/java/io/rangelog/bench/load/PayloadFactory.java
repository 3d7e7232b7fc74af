package io.rangelog.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rangelog.bench.check.Stamp;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.bench.scenario.TopicSpec.ValueSize;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Builds one topic's keys and unstamped values. Each array is valid until the next call. */
final class PayloadFactory {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int KEY_DIGIT_COUNT = TopicSpec.MIN_KEY_BYTES - 2;
  private static final Instant FIRST_SCAN_TIME = Instant.parse("2026-12-14T08:00:00Z");
  private static final List<String> STATUSES =
      List.of("ACCEPTED", "ARRIVED", "SORTED", "DEPARTED", "OUT_FOR_DELIVERY", "DELIVERED");
  private static final List<String> CITIES =
      List.of("AMS", "BCN", "CGN", "CPH", "DUB", "LEJ", "LYS", "MAN", "MXP", "VIE", "WAW", "ZRH");

  private final TopicSpec topic;
  private final WeightedChoice sizeChoice;
  private final byte[] key;
  private byte[] value = {};
  private long scanTimeMillis;
  private String scanTime = FIRST_SCAN_TIME.toString();

  PayloadFactory(TopicSpec topic) {
    this.topic = topic;
    sizeChoice =
        new WeightedChoice(
            topic.valueSizes().size(), index -> topic.valueSizes().get(index).weight());
    key = new byte[topic.keyBytes()];
    Arrays.fill(key, (byte) '0');
  }

  /** Returns a parcel ID such as PA00000000004711, whose second letter is the component. */
  byte[] buildKey(int componentIndex, long keyNumber) {
    key[0] = 'P';
    key[1] = (byte) ('A' + componentIndex);
    long remaining = keyNumber;
    for (int i = 1; i <= KEY_DIGIT_COUNT; i++) {
      key[key.length - i] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return key;
  }

  /** Returns a value for the key that was built last. */
  byte[] buildValue(long scheduledNanos, RandomGenerator random) {
    return switch (topic.valueFormat()) {
      case RANDOM -> buildRandomValue(random);
      case PARCEL_JSON -> buildParcelEvent(scheduledNanos, random);
    };
  }

  private byte[] buildRandomValue(RandomGenerator random) {
    ValueSize size = topic.valueSizes().get(sizeChoice.drawIndex(random));
    int length = random.nextInt(size.minBytes(), size.maxBytes() + 1);
    if (value.length != length) {
      value = new byte[length];
    }
    for (int offset = TopicSpec.MIN_VALUE_BYTES; offset < length; offset += Long.BYTES) {
      LONG.set(value, Math.min(offset, length - Long.BYTES), random.nextLong());
    }
    return value;
  }

  private byte[] buildParcelEvent(long scheduledNanos, RandomGenerator random) {
    long millis = scheduledNanos / 1_000_000;
    if (millis != scanTimeMillis) {
      scanTimeMillis = millis;
      scanTime = FIRST_SCAN_TIME.plusMillis(millis).toString();
    }
    String json =
        Stamp.JSON_PREFIX
            + (",\"parcelId\":\"" + new String(key, US_ASCII))
            + ("\",\"status\":\"" + STATUSES.get(random.nextInt(STATUSES.size())))
            + ("\",\"facility\":\"" + CITIES.get(random.nextInt(CITIES.size())))
            + ("-" + random.nextInt(1, 10))
            + ("\",\"scannerId\":" + random.nextInt(100_000))
            + (",\"weightGrams\":" + random.nextInt(50, 30_000))
            + (",\"scannedAt\":\"" + scanTime)
            + "\"}";
    return json.getBytes(US_ASCII);
  }
}
