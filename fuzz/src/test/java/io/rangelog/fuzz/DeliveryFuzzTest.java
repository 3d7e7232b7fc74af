package io.rangelog.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.CompressedDelivery;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.DeliveryBatch;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.ZstdCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class DeliveryFuzzTest {
  static Stream<byte[]> createSeeds() {
    Block block = Samples.buildRecordBlock(new BlockBuilder(1));
    IntervalSet twoIntervals = IntervalSet.of(new HashInterval(5, 9)).getComplement();
    return Stream.of(encodeDelivery(block, IntervalSet.ALL), encodeDelivery(block, twoIntervals));
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void readDelivery(byte[] input) {
    ParserCheck.checkParser(input, () -> checkDelivery(new Delivery(input)));
  }

  static Stream<byte[]> createCompressedSeeds() {
    WireWriter record = new WireWriter();
    RecordView.write(record, new byte[4], new byte[600], new byte[0]);
    BlockBuilder builder = new BlockBuilder(1);
    builder.addRecord(1, record.getArray(), 0, record.getSize());
    byte[] payload = encodeDelivery(builder.buildRecordBlock(1, List.of()), IntervalSet.ALL);
    WireWriter compressed = CompressedDelivery.compressPayload(payload, payload.length);
    return Stream.of(Objects.requireNonNull(compressed).toByteArray());
  }

  /** What the payload holds is left to {@link #readDelivery}. */
  @MethodSource("createCompressedSeeds")
  @FuzzTest
  void decompressDelivery(byte[] input) {
    ParserCheck.checkParser(input, () -> CompressedDelivery.decompressPayload(input));
  }

  static Stream<byte[]> createBatchSeeds() {
    DeliveryBatch batch = new DeliveryBatch();
    createSeeds().forEach(payload -> batch.addDelivery(payload, ByteBuffer.allocate(0)));
    return Stream.of(batch.buildPayload().toByteArray());
  }

  @MethodSource("createBatchSeeds")
  @FuzzTest
  void decompressBatch(byte[] input) {
    ParserCheck.checkParser(input, () -> DeliveryBatch.readDeliveries(input));
  }

  static Stream<byte[]> createBatchContentSeeds() {
    return createSeeds()
        .map(each -> new WireWriter().writeVarint(each.length).writeBytes(each).toByteArray());
  }

  /** The checksum keeps {@link #decompressBatch} from reaching the content. */
  @MethodSource("createBatchContentSeeds")
  @FuzzTest
  void readBatchContent(byte[] input) {
    WireWriter payload = new WireWriter().writeVarint(input.length);
    ZstdCodec.compress(input, input.length, payload);
    ParserCheck.checkParser(
        input,
        () ->
            DeliveryBatch.readDeliveries(payload.toByteArray())
                .forEach(DeliveryFuzzTest::checkDelivery));
  }

  static byte[] encodeDelivery(Block block, IntervalSet intervals) {
    WireWriter writer = new WireWriter();
    Delivery.write(
        writer, intervals, block.getPreviousPosition(), block.getLastPosition(), List.of(block));
    return writer.toByteArray();
  }

  static int countRecords(Delivery delivery) {
    int recordCount = 0;
    while (delivery.readRecord()) {
      recordCount++;
    }
    return recordCount;
  }

  /** A consumer builds cursors from the positions. */
  private static void checkDelivery(Delivery delivery) {
    while (delivery.readRecord()) {
      if (delivery.getPosition() < 1 || delivery.getPosition() > delivery.getThroughPosition()) {
        throw new AssertionError("record position " + delivery.getPosition() + " is out of bounds");
      }
      RecordView record = delivery.getRecord();
      HeaderCodec.decode(
          record.getArray(), record.getHeadersOffset(), record.getHeadersLength(), Map::entry);
    }
  }
}
