package io.rangelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockTest {
  private static final long[] HASHES = {-1, 5, 1L << 62, 4, 5, -1, 0};
  private static final List<Integer> SORTED_INDEXES = List.of(6, 3, 1, 4, 2, 0, 5);

  private record DeliveredRecord(int arrivalIndex, long position) {}

  private final Block block = buildBlock();

  @Test
  void positionsFollowTheStableSortByKeyHash() {
    List<DeliveredRecord> records = deliver(IntervalSet.ALL, 0);
    assertThat(records).extracting(DeliveredRecord::arrivalIndex).isEqualTo(SORTED_INDEXES);

    for (int i = 0; i < records.size(); i++) {
      assertThat(deliver(IntervalSet.ALL, records.get(i).position()))
          .isEqualTo(records.subList(i + 1, records.size()));
    }
  }

  @Test
  void sliceHoldsOnlyItsKeys() {
    IntervalSet slice =
        IntervalSet.copyOf(List.of(new HashInterval(5, 5), HashInterval.ALL.getUpperHalf()));

    assertThat(deliver(slice, 0))
        .containsExactly(
            new DeliveredRecord(1, 1002),
            new DeliveredRecord(4, 1003),
            new DeliveredRecord(0, 1005),
            new DeliveredRecord(5, 1006));
  }

  @Test
  void positionsIncreaseWhenTheClockStepsBack() {
    BlockBuilder builder = new BlockBuilder(1);
    Block first = builder.buildMarkerBlock(1000, List.of());
    Block second = builder.buildMarkerBlock(10, List.of());

    assertThat(second.getPreviousPosition()).isEqualTo(first.getLastPosition());
    assertThat(second.getLastPosition()).isEqualTo(1001);
  }

  @Test
  void anyFlippedBitIsDetected() {
    assertThat(Block.read(new WireReader(block.getArray())).getRecordCount()).isEqualTo(7);
    for (int bit = 0; bit < block.getSizeBytes() * Byte.SIZE; bit++) {
      byte[] damaged = block.getArray().clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThatThrownBy(() -> Block.read(new WireReader(damaged)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void keyHashIsXxh3() {
    assertThat(Hashes.hashKey(new byte[0])).isEqualTo(0x2d06800538d394c2L);
    assertThat(Hashes.hashKey("a".getBytes(StandardCharsets.UTF_8))).isEqualTo(0xe6c632b61e964e1fL);
  }

  private static Block buildBlock() {
    BlockBuilder builder = new BlockBuilder(1);
    for (int i = 0; i < HASHES.length; i++) {
      WireWriter record = new WireWriter();
      RecordView.write(record, new byte[0], new byte[] {(byte) i}, new byte[0]);
      builder.addRecord(HASHES[i], record.getArray(), 0, record.getSize());
    }
    return builder.buildRecordBlock(1000, List.of());
  }

  private List<DeliveredRecord> deliver(IntervalSet intervals, long afterPosition) {
    WireWriter writer = new WireWriter();
    Delivery.write(writer, intervals, afterPosition, block.getLastPosition(), List.of(block));
    Delivery delivery = new Delivery(writer.toByteArray());
    List<DeliveredRecord> records = new ArrayList<>();
    while (delivery.readRecord()) {
      RecordView record = delivery.getRecord();
      records.add(
          new DeliveredRecord(record.getArray()[record.getValueOffset()], delivery.getPosition()));
    }
    assertThat(records).hasSize(delivery.getRecordCount());
    return records;
  }
}
