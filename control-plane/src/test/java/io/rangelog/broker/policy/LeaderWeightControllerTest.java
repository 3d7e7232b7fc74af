package io.rangelog.broker.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.simulated.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;

class LeaderWeightControllerTest {
  private static final int PEER_PERCENT = 45;

  private final Scheduler scheduler = new Scheduler(1);
  private final LeaderWeightController controller =
      new LeaderWeightController(scheduler.createProcess("broker").createLoop("control"));
  private final List<Integer> weightPercents = new ArrayList<>(List.of(100));
  private int peerPercent = PEER_PERCENT;
  private final List<BrokerLoad> otherPeerLoads = new ArrayList<>();
  private boolean hasBacklog;

  @Test
  void slowMachineSettlesAtOneWeight() {
    runSeconds(20, weight -> createLoadAtSpeed(weight, 1 / 1.7));
    assertThat(weightPercents).containsExactly(100);

    runSeconds(3600, weight -> createLoadAtSpeed(weight, 1 / 1.7));

    assertThat(weightPercents).hasSize(2);
    assertThat(weightPercents.getLast()).isBetween(35, 65);
  }

  @Test
  void weightReturnsWhenTheMachineIsFastAgain() {
    runSeconds(4, weight -> createLoadAtSpeed(weight, 0.25));
    assertThat(weightPercents).containsExactly(100, 0);

    runSeconds(180, weight -> createLoadAtSpeed(weight, 1));
    assertThat(weightPercents).containsExactly(100, 0, 25, 50, 75, 100);
  }

  @Test
  void saturatedMachineIsRetriedRarelyAndWithLittleLoad() {
    runSeconds(3600, weight -> createLoadAtSpeed(weight, 0.25));

    assertThat(weightPercents.stream().skip(1)).containsOnly(0, 25).hasSizeBetween(3, 13);
  }

  @Test
  void pauseAndItsBacklogChangeNothing() {
    for (int pause = 0; pause < 10; pause++) {
      runSeconds(2, _ -> createLoad(1, 1, 100));
      runSeconds(10, _ -> createLoad(1, 1, PEER_PERCENT));
    }

    assertThat(weightPercents).containsExactly(100);
  }

  /** The slowest of 90 healthy machines, while it compiles or copies producer state. */
  @Test
  void burstsOnAMachineWithTwiceTheMedianDelayChangeNothing() {
    for (int burst = 0; burst < 10; burst++) {
      runSeconds(5, _ -> createLoad(1, 1, 85));
      runSeconds(25, _ -> createLoad(1, 1, 62));
    }

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void sixTimesTheMedianDelayOnlyHalvesTheWeight() {
    runSeconds(12, _ -> createLoad(1, 1, 83));

    assertThat(weightPercents).containsExactly(100, 50);
  }

  @Test
  void saturatedBrokerAmongBusyPeersGivesUpEverythingInOneStep() {
    peerPercent = 55;
    runSeconds(4, _ -> createLoad(1.2, 1, 100));

    assertThat(weightPercents).containsExactly(100, 0);
  }

  @Test
  void brokerThatTookOverABacklogKeepsLeading() {
    runSeconds(4, _ -> createLoad(1.5, 1.25, 100));

    assertThat(weightPercents).containsExactly(100, 50);
  }

  @Test
  void brokerThatLeadsTwiceTheLoadKeepsItsWeight() {
    runSeconds(60, _ -> createLoadAtSpeed(2, 1));

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void overloadOfAllBrokersChangesNothing() {
    peerPercent = 90;
    runSeconds(60, _ -> createLoad(1, 1, 100));

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void slowMachineWithLittleLoadKeepsItsWeight() {
    peerPercent = 10;
    runSeconds(60, _ -> createLoad(1, 1, 40));

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void saturatedBrokerWhoseRecordsWaitGivesUpEverythingWithinTwoSeconds() {
    hasBacklog = true;
    runSeconds(1, _ -> createLoad(1, 1, 100));
    assertThat(weightPercents).containsExactly(100);

    runSeconds(1, _ -> createLoad(1, 1, 100));
    assertThat(weightPercents).containsExactly(100, 0);
  }

  @Test
  void burstThatLowersNoThroughputChangesNothing() {
    runSeconds(10, _ -> createLoad(1, 1, PEER_PERCENT));

    hasBacklog = true;
    runSeconds(2, _ -> createLoad(1, 1, 100));

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void brokerWhoseThroughputFallsGivesUpEverythingWithinTwoSeconds() {
    runSeconds(10, _ -> createLoad(1, 1, PEER_PERCENT));

    hasBacklog = true;
    runSeconds(2, _ -> createLoad(0.7, 1, 100));

    assertThat(weightPercents).containsExactly(100, 0);
  }

  @Test
  void brokerWithTwiceTheDelayOfBusyPeersKeepsItsWeight() {
    hasBacklog = true;
    peerPercent = 73;

    runSeconds(60, _ -> createLoad(1, 1, 84));

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void saturationOfOnePeerDoesNotRestoreTheWeightOfASlowBroker() {
    hasBacklog = true;
    runSeconds(2, _ -> createLoad(1, 1, 100));

    hasBacklog = false;
    otherPeerLoads.add(createLoad(1, 1, 85));
    runSeconds(20, _ -> createLoad(0, 0, 10));

    assertThat(weightPercents).containsExactly(100, 0);
  }

  @Test
  void backlogOnAllBrokersChangesNothing() {
    hasBacklog = true;
    peerPercent = 90;
    runSeconds(600, _ -> createLoad(1, 1, 100));

    assertThat(weightPercents).containsExactly(100);
  }

  @Test
  void loadThatAlsoSaturatesItsNextLeaderRestoresTheWeight() {
    hasBacklog = true;
    runSeconds(9, _ -> createLoadAtSpeed(4, 1));
    assertThat(weightPercents).doesNotContain(0);
    int previousPercent = weightPercents.getLast();
    runSeconds(1, _ -> createLoadAtSpeed(4, 1));

    peerPercent = 90;
    runSeconds(9, _ -> createLoad(0, 1, 20));

    assertThat(weightPercents).contains(0).endsWith(previousPercent);
  }

  private void runSeconds(int seconds, DoubleFunction<BrokerLoad> createLoadForWeight) {
    for (int step = 0; step < 2 * seconds; step++) {
      scheduler.runFor(500_000_000);
      List<BrokerLoad> peerLoads = new ArrayList<>(otherPeerLoads);
      peerLoads.addAll(Collections.nCopies(9, createLoad(1, 1, peerPercent)));
      controller.setPeerLoads(peerLoads);
      BrokerLoad load = createLoadForWeight.apply(weightPercents.getLast() / 100.0);
      int weightPercent =
          controller.addLeaderWeight(load, hasBacklog).utilization().leaderWeightPercent();
      if (weightPercent != weightPercents.getLast()) {
        weightPercents.add(weightPercent);
      }
    }
  }

  /** A broker follows two streams of the mean load, unless it leads nothing. */
  private static BrokerLoad createLoadAtSpeed(double ledShare, double speed) {
    double followedShare = ledShare == 0 ? 0 : 1;
    double percent = PEER_PERCENT * (ledShare + followedShare) / 2 / speed;
    return createLoad(ledShare, followedShare, (int) Math.min(100, percent));
  }

  private static BrokerLoad createLoad(double ledShare, double followedShare, int percent) {
    long replicatedBytes = (long) (1e6 * (ledShare + 2 * followedShare));
    return new BrokerLoad(
            (long) (1e4 * ledShare), replicatedBytes, 0, 1, 0, false, ByteString.EMPTY)
        .withUtilization(new BrokerUtilization(percent, 100));
  }
}
