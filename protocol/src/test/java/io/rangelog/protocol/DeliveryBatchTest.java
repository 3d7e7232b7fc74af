package io.rangelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryBatchTest {
  private final DeliveryBatch batch = new DeliveryBatch();

  @Test
  void largestBatchesAreReadBack() {
    assertThat(readPositions(buildPayload(DeliveryBatch.MAX_DELIVERY_COUNT, 100)))
        .isEqualTo(LongStream.rangeClosed(1, DeliveryBatch.MAX_DELIVERY_COUNT).boxed().toList());
    assertThat(DeliveryBatch.readDeliveries(buildPayload(1, DeliveryBatch.MAX_DELIVERY_BYTES)))
        .extracting(Delivery::getSizeBytes)
        .containsExactly(DeliveryBatch.MAX_DELIVERY_BYTES);
  }

  @Test
  void batchBeyondALimitIsRefused() {
    assertRefused(buildPayload(DeliveryBatch.MAX_DELIVERY_COUNT + 1, 100), "more than 256");
    assertRefused(buildPayload(1, DeliveryBatch.MAX_CONTENT_BYTES), "expected 1 to 1048576");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1, Integer.MAX_VALUE})
  void wrongDeclaredSizeIsRefused(int errorBytes) {
    byte[] payload = buildPayload(3, 100);
    WireReader reader = new WireReader(payload);
    WireWriter changed = new WireWriter().writeVarint(reader.readVarint() + errorBytes);
    changed.writeBytes(payload, reader.getOffset(), reader.getRemaining());

    assertRefused(changed.toByteArray(), "declare");
  }

  @Test
  void noTruncationOrFlippedBitChangesADelivery() {
    byte[] payload = buildPayload(3, 100);
    int refusedCount = 0;

    for (int bit = 0; bit < payload.length * Byte.SIZE; bit++) {
      assertRefused(Arrays.copyOf(payload, bit / Byte.SIZE), "");
      byte[] corrupt = payload.clone();
      corrupt[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        assertThat(readPositions(corrupt)).containsExactly(1L, 2L, 3L);
      } catch (MalformedDataException e) {
        refusedCount++;
      }
    }

    // The format ignores a few bits.
    assertThat(refusedCount).isGreaterThan((payload.length - 4) * Byte.SIZE);
  }

  private byte[] buildPayload(int deliveryCount, int deliveryBytes) {
    for (int position = 1; position <= deliveryCount; position++) {
      byte[] header = Delivery.encodeHeader(IntervalSet.ALL, position, 0);
      batch.addDelivery(header, ByteBuffer.allocate(deliveryBytes - header.length));
    }
    return batch.buildPayload().toByteArray();
  }

  private static List<Long> readPositions(byte[] payload) {
    return DeliveryBatch.readDeliveries(payload).stream()
        .map(Delivery::getThroughPosition)
        .toList();
  }

  private static void assertRefused(byte[] payload, String expectedText) {
    assertThatThrownBy(() -> DeliveryBatch.readDeliveries(payload))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedText);
  }
}
