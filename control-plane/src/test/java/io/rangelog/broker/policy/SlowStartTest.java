package io.rangelog.broker.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.protocol.HashInterval;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  @Test
  void warmNewLeaderDoesNotWaitForTheStepsOfAColdOne() {
    PlacementConfig config = PlacementConfig.createDefault();
    PlacementView cluster =
        new PlacementView(
            List.of(createBroker(0, 1 << 25), createBroker(1, 1 << 25), createBroker(2, 0)),
            config);
    List<RangeLoad> ranges =
        LongStream.range(0, 32)
            .mapToObj(index -> new HashInterval(index << 59, ((index + 1) << 59) - 1))
            .map(interval -> new RangeLoad(interval, 1, 0, 1_000, 0, 1_000, 1))
            .toList();
    Handoff toWarm =
        new Handoff(HashInterval.ALL.getLowerHalf(), new Handoff.ToBrokers(List.of(1)));
    Handoff toCold =
        new Handoff(HashInterval.ALL.getUpperHalf(), new Handoff.ToBrokers(List.of(2)));

    SlowStart steps = new SlowStart(List.of(toWarm, toCold), ranges, config, cluster);

    assertThat(steps.takeStep(ranges))
        .containsExactly(toWarm, new Handoff(ranges.get(16).interval(), toCold.target()));
  }

  private static BrokerState createBroker(int brokerId, long replicatedBytesPerSecond) {
    BrokerLoad load = new BrokerLoad(0, replicatedBytesPerSecond, 0, 0, 0, false, ByteString.EMPTY);
    return new BrokerState(brokerId, "rack-" + brokerId, true, false, load);
  }
}
