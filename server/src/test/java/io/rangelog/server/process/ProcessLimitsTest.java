package io.rangelog.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProcessLimitsTest {
  @ParameterizedTest
  @CsvSource({"512, 16", "1024, 60", "262144, 176"})
  void connectionsToTheArchiveAndItsSourceComeFromTheSocketBudget(
      long descriptorCount, int expectedRequestCount) {
    ProcessLimits limits = new ProcessLimits(1 << 30, 1 << 30, 1L << 33, descriptorCount, false);

    assertThat(limits.computeMaxStoreRequestCount()).isEqualTo(expectedRequestCount);
    assertThat(limits.computeMaxSocketCount(/* hasArchive= */ true) + 2 * expectedRequestCount)
        .isEqualTo(limits.computeMaxSocketCount(/* hasArchive= */ false));
  }
}
