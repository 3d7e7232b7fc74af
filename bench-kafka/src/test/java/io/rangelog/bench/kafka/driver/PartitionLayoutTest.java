package io.rangelog.bench.kafka.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.rangelog.bench.driver.KeySlice;
import io.rangelog.protocol.HashInterval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 48, 64, 3000})
  void intervalsMatchPartitionerAtEveryBoundary(int partitionCount) {
    PartitionLayout layout = new PartitionLayout(partitionCount);
    long expectedFirstHash = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      HashInterval interval = layout.getKeyHashes(new KeySlice(partition, partitionCount, 0, 1));
      assertThat(interval.first()).isEqualTo(expectedFirstHash);
      assertThat(layout.findPartition(interval.first())).isEqualTo(partition);
      assertThat(layout.findPartition(interval.last())).isEqualTo(partition);
      expectedFirstHash = interval.last() + 1;
    }
    assertThat(expectedFirstHash).isZero();
  }

  @Test
  void refusesMoreWorkersThanPartitions() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new PartitionLayout(5).listPartitions(new KeySlice(0, 3, 0, 2)))
        .withMessageContaining("at least 6 partitions");
  }
}
