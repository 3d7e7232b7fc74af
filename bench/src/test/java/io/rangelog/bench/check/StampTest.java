package io.rangelog.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.bench.scenario.TopicSpec.ValueFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StampTest {
  @ParameterizedTest
  @EnumSource
  void restoresFieldsAndDetectsEveryBitFlipAndTruncation(ValueFormat format) {
    byte[] key = "PA00000000000001".getBytes(US_ASCII);
    byte[] value = (Stamp.JSON_PREFIX + ",\"status\":\"SORTED\"}").getBytes(US_ASCII);
    Stamp writer = new Stamp(format);
    writer.setFields(7, 1L << 35, (1L << 35) - 9, 0xfedcba98_76543210L, 123_456_789_000L);
    writer.write(key, value);
    RecordBytes record = new RecordBytes();
    record.setKey(key, 0, key.length);
    record.setValue(value, 0, value.length);
    Stamp reader = new Stamp(format);

    assertThat(reader.read(record)).isTrue();
    assertThat(reader.getLaneId()).isEqualTo(7);
    assertThat(reader.getSequence()).isEqualTo(1L << 35);
    assertThat(reader.getPredecessor()).isEqualTo((1L << 35) - 9);
    assertThat(reader.getKeyHashPrefix()).isEqualTo(0xfedcba98);
    assertThat(reader.getScheduledNanos()).isEqualTo(123_456_789_000L);
    for (byte[] bytes : List.of(key, value)) {
      for (int bit = 0; bit < bytes.length * 8; bit++) {
        bytes[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThat(reader.read(record)).as("bit %d", bit).isFalse();
        bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      }
    }
    for (int length = 0; length < value.length; length++) {
      record.setValue(value, 0, length);
      assertThat(reader.read(record)).as("length %d", length).isFalse();
    }
  }
}
