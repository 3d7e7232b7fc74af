package io.rangelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 0xffff, 0x3fffffffffffffffL, 0x80000000ff0000ffL})
  void sortIsStableForEachSizeAndHashDistribution(long hashMask) {
    SplittableRandom random = new SplittableRandom(hashMask);
    BlockBuilder builder = new BlockBuilder(1);
    for (int recordCount : new int[] {1, 16, 17, 64, 3000}) {
      long[] hashes = random.longs(recordCount).map(hash -> hash & hashMask).toArray();
      for (int index = 0; index < recordCount; index++) {
        builder.addRecord(hashes[index], ByteBuffer.allocate(4).putInt(index).array(), 0, 4);
      }

      Block sorted = builder.buildRecordBlock(1, List.of());

      ByteBuffer bytes = ByteBuffer.wrap(sorted.getArray());
      assertThat(
              IntStream.range(0, recordCount)
                  .map(sorted::getRecordOffset)
                  .map(bytes::getInt)
                  .boxed()
                  .toList())
          .isEqualTo(
              IntStream.range(0, recordCount)
                  .boxed()
                  .sorted((left, right) -> Long.compareUnsigned(hashes[left], hashes[right]))
                  .toList());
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
