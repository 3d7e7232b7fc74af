package io.rangelog.bench.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.scenario.Effect;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTest {
  @ParameterizedTest
  @CsvSource({
    "BOTH, ALL, true, true, true, true",
    "OUTBOUND, ALL, true, false, true, false",
    "INBOUND, BROKERS, false, true, false, false",
    "BOTH, CLIENTS, false, false, true, true"
  })
  void holdsOnlyFramesThatCrossCut(
      Effect.Direction direction,
      Effect.Peers peers,
      boolean holdsToBroker,
      boolean holdsFromBroker,
      boolean holdsToClient,
      boolean holdsFromClient) {
    Partition partition = new Partition(List.of(0, 3), new Effect.Cut(direction, peers));

    assertThat(partition.holdsFrames(0, 1)).isEqualTo(holdsToBroker);
    assertThat(partition.holdsFrames(1, 3)).isEqualTo(holdsFromBroker);
    assertThat(partition.holdsFrames(3, FaultProxy.CLIENT)).isEqualTo(holdsToClient);
    assertThat(partition.holdsFrames(FaultProxy.CLIENT, 0)).isEqualTo(holdsFromClient);
    assertThat(partition.holdsFrames(0, 3)).isFalse();
    assertThat(partition.holdsFrames(1, 2)).isFalse();
  }
}
