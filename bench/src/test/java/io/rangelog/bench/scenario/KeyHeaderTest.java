package io.rangelog.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHeaderTest {
  @ParameterizedTest
  @CsvSource({"60, 1", "120, 2", "7, 2", "8, 2", "24, 3", "30, 5"})
  void filtersAreDistinct(int valueCount, int filterValueCount) {
    KeyHeader header = new KeyHeader(valueCount, 0);
    List<Set<Integer>> filters =
        IntStream.range(0, header.countFilters(filterValueCount))
            .mapToObj(index -> Set.copyOf(header.listFilterValues(index, filterValueCount)))
            .toList();

    assertThat(filters)
        .isNotEmpty()
        .doesNotHaveDuplicates()
        .allMatch(values -> values.size() == filterValueCount);
  }

  @Test
  void exponentSkewsSelectivityAroundTheSameMean() {
    KeyHeader header = new KeyHeader(120, 0.7);
    double[] shares = new double[120];
    new SplittableRandom(1)
        .longs(1_000_000)
        .forEach(hash -> shares[header.findValueIndex(hash)] += 1e-6);

    DoubleSummaryStatistics selectivity =
        IntStream.range(0, 600)
            .mapToDouble(
                index ->
                    header.listFilterValues(index, 2).stream().mapToDouble(i -> shares[i]).sum())
            .summaryStatistics();

    assertThat(selectivity.getAverage()).isCloseTo(1.0 / 60, within(1e-9));
    assertThat(selectivity.getMax()).isGreaterThan(15 * selectivity.getMin());
  }
}
