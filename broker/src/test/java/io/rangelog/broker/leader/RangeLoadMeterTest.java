package io.rangelog.broker.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.HashInterval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeLoadMeterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 17, 257, 5000})
  void countsEachRecordInItsRange(int rangeCount) {
    SplittableRandom random = new SplittableRandom(rangeCount);
    TreeSet<Long> firsts = new TreeSet<>(Long::compareUnsigned);
    firsts.add(0L);
    random.longs(rangeCount - 1).forEach(firsts::add);
    RangeLoadMeter meter = new RangeLoadMeter();
    meter.setRanges(HashInterval.ALL, List.copyOf(firsts));
    BlockBuilder builder = new BlockBuilder(1);
    Map<Long, Long> expectedCounts = new HashMap<>();

    for (int recordCount : List.of(1, 30, 3000)) {
      for (int i = 0; i < recordCount; i++) {
        long hash = i % 3 == 0 ? firsts.floor(random.nextLong()) - i % 2 : random.nextLong();
        builder.addRecord(hash, new byte[3], 0, 3);
        expectedCounts.merge(firsts.floor(hash), 1L, Long::sum);
      }
      meter.addBlock(builder.buildRecordBlock(1, List.of()));
    }

    Map<Long, Long> counts = new HashMap<>();
    meter
        .takeLoad(1)
        .getRangesList()
        .forEach(range -> counts.put(range.getRangeFirst(), range.getRecordCount()));
    assertThat(counts).isEqualTo(expectedCounts);
  }
}
