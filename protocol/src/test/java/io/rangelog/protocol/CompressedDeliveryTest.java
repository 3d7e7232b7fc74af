package io.rangelog.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedDeliveryTest {
  @ParameterizedTest
  @ValueSource(ints = {512, 70_000, Limits.MAX_FRAME_BYTES})
  void payloadWithTheHighestRatioIsRestored(int sizeBytes) {
    byte[] payload = new byte[sizeBytes];

    assertThat(Arrays.mismatch(CompressedDelivery.decompressPayload(compress(payload)), payload))
        .isEqualTo(-1);
  }

  @Test
  void smallOrIncompressiblePayloadIsNotCompressed() {
    byte[] randomBytes = new byte[4096];
    new SplittableRandom(1).nextBytes(randomBytes);

    assertThat(CompressedDelivery.compressPayload(new byte[8], 8)).isNull();
    assertThat(CompressedDelivery.compressPayload(randomBytes, randomBytes.length)).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 999, 1001, Limits.MAX_FRAME_BYTES, (1L << 32) + 1000})
  void wrongDeclaredSizeIsRejected(long declaredBytes) {
    WireReader reader = new WireReader(compress(new byte[1000]));
    assertThat(reader.readVarint()).isEqualTo(1000);
    byte[] malformed =
        new WireWriter()
            .writeVarint(declaredBytes)
            .writeBytes(reader.getArray(), reader.getOffset(), reader.getRemaining())
            .toByteArray();

    assertThatThrownBy(() -> CompressedDelivery.decompressPayload(malformed))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void everyTruncationIsRejected() {
    byte[] compressed = compress(new byte[1000]);

    for (int length = 0; length < compressed.length; length++) {
      byte[] truncated = Arrays.copyOf(compressed, length);
      assertThatThrownBy(() -> CompressedDelivery.decompressPayload(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static byte[] compress(byte[] payload) {
    return requireNonNull(CompressedDelivery.compressPayload(payload, payload.length))
        .toByteArray();
  }
}
