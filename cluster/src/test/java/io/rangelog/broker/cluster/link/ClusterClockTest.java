package io.rangelog.broker.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long ROUND_TRIP_NANOS = 1_000_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("broker");
  private final SimulatedProcess correctProcess = scheduler.createProcess("reference");
  private final EventLoop loop = process.createLoop("control");
  private final ClusterClock clock = new ClusterClock();
  private final Set<Integer> downIds = new HashSet<>();

  @Test
  void correctLocalClockIsUsedUnchangedBesideOneWrongPeer() {
    addSample(1, 0, ROUND_TRIP_NANOS);
    for (long offsetNanos : new long[] {0, 6 * HOUR_NANOS, -12 * HOUR_NANOS}) {
      addSample(2, offsetNanos, ROUND_TRIP_NANOS);
      assertThat(getErrorNanos()).isZero();
    }
  }

  @Test
  void twoPeersOutvoteALocalStepAtOnce() {
    addSample(1, 0, ROUND_TRIP_NANOS);
    addSample(2, 0, ROUND_TRIP_NANOS);
    for (long offsetNanos : new long[] {6 * HOUR_NANOS, -12 * HOUR_NANOS}) {
      process.setWallClockOffsetNanos(offsetNanos);
      assertThat(getErrorNanos()).isBetween(-ROUND_TRIP_NANOS, ROUND_TRIP_NANOS);
    }
  }

  @Test
  void singleWrongPeerLeavesACorrectLocalClockUnchanged() {
    for (long offsetNanos : new long[] {-12 * HOUR_NANOS, 6 * HOUR_NANOS}) {
      addSample(1, offsetNanos, ROUND_TRIP_NANOS);
      assertThat(getErrorNanos()).isZero();
    }
  }

  @Test
  void peersThatAreDownDoNotOutvoteClocksThatAgree() {
    downIds.addAll(List.of(1, 2, 3));
    downIds.forEach(brokerId -> addSample(brokerId, -HOUR_NANOS, ROUND_TRIP_NANOS));

    for (int brokerId : List.of(4, 5)) {
      addSample(brokerId, 0, ROUND_TRIP_NANOS);
      assertThat(getErrorNanos()).isZero();
    }
  }

  @Test
  void peerThatIsDownBreaksATieUntilItIsRemoved() {
    downIds.add(1);
    addSample(1, 0, ROUND_TRIP_NANOS);
    process.setWallClockOffsetNanos(HOUR_NANOS);
    addSample(2, 0, ROUND_TRIP_NANOS);
    assertThat(getErrorNanos()).isBetween(-ROUND_TRIP_NANOS, ROUND_TRIP_NANOS);

    clock.removeSample(1);
    addSample(2, 0, ROUND_TRIP_NANOS);
    assertThat(getErrorNanos()).isEqualTo(HOUR_NANOS);
  }

  @Test
  void responseThatAPauseDelayedDoesNotWidenTheBounds() {
    for (long roundTripNanos : new long[] {ROUND_TRIP_NANOS, TimeUnit.SECONDS.toNanos(20)}) {
      addSample(1, 0, roundTripNanos);
      addSample(2, 0, roundTripNanos);
    }
    process.setWallClockOffsetNanos(HOUR_NANOS);
    assertThat(getErrorNanos()).isBetween(0L, TimeUnit.MILLISECONDS.toNanos(50));
  }

  @Test
  void onlyAMajorityLimitsTheTime() {
    process.setWallClockOffsetNanos(HOUR_NANOS);
    addSample(1, 0, ROUND_TRIP_NANOS);
    assertThat(clock.getMaxTimeNanos(loop)).isEqualTo(Long.MAX_VALUE);
    addSample(2, -HOUR_NANOS, ROUND_TRIP_NANOS);
    assertThat(clock.getMaxTimeNanos(loop) - correctProcess.getWallClockNanos())
        .isBetween(0L, ROUND_TRIP_NANOS);
  }

  @Test
  void startEndsWithTwoSamples() {
    clock.setPreferredPeers(List.of(1, 2));
    clock.start(loop.getMonotonicNanos());
    addSample(1, 0, ROUND_TRIP_NANOS);
    assertThat(clock.isStarting()).isTrue();
    addSample(2, 0, ROUND_TRIP_NANOS);
    assertThat(clock.isStarting()).isFalse();
  }

  private void addSample(int brokerId, long offsetNanos, long roundTripNanos) {
    long requestNanos = loop.getMonotonicNanos();
    scheduler.runFor(roundTripNanos / 2);
    long wallClockNanos = correctProcess.getWallClockNanos() + offsetNanos;
    scheduler.runFor(roundTripNanos / 2);
    clock.addSample(
        brokerId,
        wallClockNanos,
        /* medianClockNanos= */ 0,
        requestNanos,
        loop.getMonotonicNanos());
    clock.updateOffsets(loop, id -> !downIds.contains(id));
  }

  private long getErrorNanos() {
    return clock.getTimeNanos(loop) - correctProcess.getWallClockNanos();
  }
}
