package io.rangelog.broker.dataplane.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.HashInterval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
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
    LeaderStatus.Load load = meter.takeLoad(1).build();
    for (int i = 0; i < load.getRangeFirstsCount(); i++) {
      counts.put(load.getRangeFirsts(i), load.getRecordCounts(i));
    }
    assertThat(counts).isEqualTo(expectedCounts);
  }

  @Test
  void replacingRangesKeepsTheCountsOfTheOthers() {
    HashInterval lower = HashInterval.ALL.getLowerHalf();
    HashInterval upper = HashInterval.ALL.getUpperHalf();
    long secondQuarterFirst = lower.getUpperHalf().first();
    RangeLoadMeter meter = new RangeLoadMeter();
    meter.setRanges(HashInterval.ALL, List.of(lower.first(), upper.first()));
    addRecords(meter, 1, upper.first(), upper.last());

    meter.setRanges(lower, List.of(lower.first(), secondQuarterFirst));
    addRecords(meter, 1, lower.last());
    meter.setRanges(lower.getLowerHalf(), List.of());

    LeaderStatus.Load load = meter.takeLoad(1).build();
    assertThat(load.getRangeFirstsList()).containsExactly(secondQuarterFirst, upper.first());
    assertThat(load.getRecordCountsList()).containsExactly(1L, 2L);
    assertThat(meter.hasLoad()).isFalse();
  }

  private static void addRecords(RangeLoadMeter meter, long... keyHashes) {
    BlockBuilder builder = new BlockBuilder(1);
    for (long keyHash : keyHashes) {
      builder.addRecord(keyHash, new byte[3], 0, 3);
    }
    meter.addBlock(builder.buildRecordBlock(1, List.of()));
  }
}
