package io.rangelog.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.Marker;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class BlockFuzzTest {
  private static final IntervalSet TWO_INTERVALS =
      IntervalSet.of(HashInterval.ALL.getUpperHalf().getLowerHalf()).getComplement();

  static Stream<byte[]> createSeeds() {
    BlockBuilder builder = new BlockBuilder(1);
    Marker marker =
        Marker.newBuilder()
            .setKind(Marker.Kind.OPEN)
            .setInterval(HashInterval.ALL.toProto())
            .build();
    return Stream.of(
            builder.buildMarkerBlock(1, List.of(marker)),
            Samples.buildRecordBlock(builder),
            Samples.buildRecordBlock(builder)
                .compress(/* pageBytes= */ 1, /* keepsPlainBlock= */ false),
            Samples.buildRecordBlock(builder)
                .compress(/* pageBytes= */ 1024, /* keepsPlainBlock= */ false))
        .map(Samples::copyBytes);
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void readBlock(byte[] input) {
    ParserCheck.checkParser(input, () -> checkBlocks(input));
    byte[] corrected = input.clone();
    Checksums.correctBlocks(corrected);
    ParserCheck.checkParser(input, () -> checkBlocks(corrected));
  }

  /** Uses each accepted block as a replica does. */
  private static void checkBlocks(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    while (reader.hasRemaining()) {
      Block stored = Block.read(reader);
      stored.readProducerSummaries();
      stored.readRecords(stored.getRecordCount() / 2, stored.getRecordCount());
      Block block = stored.decompress();
      ParserCheck.checkAccepted(() -> Block.read(new WireReader(Samples.copyBytes(block))));
      ParserCheck.checkAccepted(() -> DeliveryFuzzTest.encodeDelivery(block, TWO_INTERVALS));
      byte[] payload = DeliveryFuzzTest.encodeDelivery(block, IntervalSet.ALL);
      block.readMarkers();
      block.readProducerSummaries();
      DeliveryFuzzTest.countRecords(new Delivery(payload));
    }
  }
}
