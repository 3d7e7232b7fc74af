package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ProduceRequestFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
        Samples.encodeProduceRequest(1, new ProducerId(1, 2)),
        Samples.encodeFullProduceRequest(WireVersion.V0_4),
        Samples.encodeFullProduceRequest(WireVersion.V0_5));
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void readProduceRequest(byte[] input) {
    ParserCheck.checkParser(input, () -> checkRequest(new ProduceRequest(input)));
    ParserCheck.checkParser(input, () -> new ProduceRequest(input).peekProducerIds(64, _ -> {}));
    ParserCheck.checkParser(input, () -> checkPeekedIds(input));
  }

  /** The lookahead must accept each valid request, and see the IDs that its sections have. */
  private static void checkPeekedIds(byte[] input) {
    ProduceRequest.countRecords(input);
    ParserCheck.checkAccepted(
        () -> {
          ProduceRequest request = new ProduceRequest(input);
          while (request.hasNextSection()) {
            List<ProducerId> peekedIds = new ArrayList<>();
            assertThat(request.peekProducerIds(3, peekedIds::add)).isPositive();
            for (ProducerId peekedId : peekedIds) {
              assertThat(request.readSection().producerId()).isEqualTo(peekedId);
              while (request.hasNextRecord()) {
                request.readRecord();
              }
            }
          }
        });
  }

  /** What a leader accepts must make a block that followers and consumers can read. */
  private static void checkRequest(ProduceRequest request) {
    BlockBuilder builder = new BlockBuilder(1);
    List<ProducerSummary> summaries = new ArrayList<>();
    while (request.hasNextSection()) {
      ProducerSummary summary = request.readSection();
      summaries.add(summary);
      while (request.readRecord()) {
        RecordView record = request.getRecord();
        ParserCheck.checkAccepted(() -> summary.sequences().add(request.getSequence()));
        builder.addRecord(
            record.computeKeyHash(), record.getArray(), record.getOffset(), record.getLength());
      }
    }
    int recordCount = builder.getRecordCount();
    if (recordCount > 0) {
      byte[] bytes = Samples.copyBytes(builder.buildRecordBlock(1, summaries));
      ParserCheck.checkAccepted(
          () -> {
            Block block = Block.read(new WireReader(bytes));
            assertThat(block.readProducerSummaries()).isEqualTo(summaries);
            byte[] payload = DeliveryFuzzTest.encodeDelivery(block, IntervalSet.ALL);
            assertThat(DeliveryFuzzTest.countRecords(new Delivery(payload))).isEqualTo(recordCount);
          });
    }
  }
}
