package io.rangelog.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.client.Header;
import io.rangelog.client.Outputs;
import io.rangelog.client.outbox.StagedBlocks;
import io.rangelog.protocol.proto.StagedBlock;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** A broker's drain parses what any worker of a group has staged. */
class StagedBlockFuzzTest {
  static Stream<byte[]> createSeeds() {
    Outputs outputs = Outputs.create();
    outputs.add("first", new byte[3], new byte[5]);
    outputs.add("second", new byte[0], new byte[1], List.of(new Header("name", new byte[2])));
    StagedBlock.Builder block =
        StagedBlock.newBuilder()
            .setOutputs(StagedBlocks.encodeOutputs(outputs).getFirst().outputs());
    block.addTopicsBuilder().setName("first").setTopicId(1);
    block.addTopicsBuilder().setName("second").setTopicId(2).setFirstSequence(7);
    return StagedBlocks.encodeFragments(block.build()).stream();
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void readFragment(byte[] input) {
    ParserCheck.checkParser(
        input,
        () -> {
          StagedBlock block = new StagedBlocks().addFragment(input);
          if (block != null && StagedBlocks.countOutputs(block) > 0) {
            ParserCheck.checkAccepted(
                () -> StagedBlocks.iterateOutputs(block).forEachRemaining(_ -> {}));
          }
        });
  }
}
