package io.rangelog.broker.policy;

import static io.rangelog.protocol.proto.DiskSpace.EXHAUSTED;
import static io.rangelog.protocol.proto.DiskSpace.FULL;
import static io.rangelog.protocol.proto.DiskSpace.LOW;
import static io.rangelog.protocol.proto.DiskSpace.SUFFICIENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.MemoryLimits;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.DiskSpace;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskSpacePolicyTest {
  @Test
  void fullBrokerIsAvoidedOnlyWhileOthersFormMajority() {
    assertThat(listUnusableIds(FULL, LOW, LOW)).containsExactly(0);
    assertThat(listUnusableIds(FULL, EXHAUSTED, SUFFICIENT)).isEmpty();
  }

  @Test
  void lowBrokerIsAvoidedOnlyIfRackSpreadRemains() {
    assertThat(listUnusableIds(LOW, SUFFICIENT, SUFFICIENT, SUFFICIENT)).containsExactly(0);
    assertThat(listUnusableIds(LOW, SUFFICIENT, SUFFICIENT)).isEmpty();
    assertThat(listUnusableIds(LOW, SUFFICIENT, SUFFICIENT, LOW, SUFFICIENT, SUFFICIENT)).isEmpty();
  }

  /** Broker i is in rack i mod 3. */
  private static List<Integer> listUnusableIds(DiskSpace... spaces) {
    List<BrokerState> brokers =
        IntStream.range(0, spaces.length)
            .mapToObj(
                id ->
                    new BrokerState(
                        id,
                        "rack-" + id % 3,
                        true,
                        false,
                        new BrokerLoad(
                            0,
                            0,
                            0,
                            0,
                            0,
                            false,
                            ByteString.EMPTY,
                            spaces[id],
                            false,
                            BrokerDelays.getDefaultInstance(),
                            BrokerUtilization.IDLE,
                            BrokerChecks.getDefaultInstance(),
                            MemoryLimits.getDefaultInstance())))
            .toList();
    PlacementView cluster = new PlacementView(brokers, PlacementConfig.createDefault());
    return cluster.getBrokerIds().stream().filter(id -> !cluster.isUsable(id)).toList();
  }
}
