package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProducerIdSketchTest {
  private final long[] hashes = new SplittableRandom(1).longs(300_000).toArray();

  @Test
  void unionCountsAnIdOnSeveralBrokersOnce() {
    List<ProducerIdSketch> sketches = Stream.generate(ProducerIdSketch::new).limit(90).toList();
    for (int i = 0; i < hashes.length; i++) {
      for (int replica = 0; replica < 3; replica++) {
        sketches.get((i + replica) % sketches.size()).addHash(hashes[i], 1);
      }
    }

    assertThat(
            ProducerIdSketch.estimateUnionCount(
                sketches.stream().map(ProducerIdSketch::encode).toList()))
        .isCloseTo(hashes.length, withinPercentage(30));
  }

  @Test
  void removedIdsDoNotCount() {
    ProducerIdSketch expected = new ProducerIdSketch();
    ProducerIdSketch actual = new ProducerIdSketch();
    for (int i = 0; i < hashes.length; i++) {
      actual.addHash(hashes[i], 1);
      if (i < 1000) {
        expected.addHash(hashes[i], 1);
      } else {
        actual.addHash(hashes[i], -1);
      }
    }

    assertThat(actual.encode()).isEqualTo(expected.encode());
  }

  @Test
  void malformedSketchesDoNotThrow() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      byte[] bytes = new byte[random.nextInt(63, 66)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) random.nextInt(1 + i % 256);
      }
      assertThat(ProducerIdSketch.estimateUnionCount(List.of(ByteString.copyFrom(bytes))))
          .isNotNegative();
    }
  }
}
