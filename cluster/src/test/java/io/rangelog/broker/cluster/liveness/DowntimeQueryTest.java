package io.rangelog.broker.cluster.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.proto.DowntimeResponse;
import io.rangelog.broker.cluster.proto.DowntimeResponse.Downtime;
import java.util.List;
import org.junit.jupiter.api.Test;

class DowntimeQueryTest {
  private static final long DISK_ID = 7;

  @Test
  void recentlyStartedPeerDoesNotLimitTheDowntime() {
    assertThat(computeDowntimeNanos(createLowerBound(2), createLowerBound(15))).isEqualTo(15);
    assertThat(computeDowntimeNanos(createLowerBound(2), createObservation(15))).isEqualTo(15);
  }

  @Test
  void latestContactOfAnyPeerLimitsTheDowntime() {
    assertThat(computeDowntimeNanos(createLowerBound(30), createObservation(3))).isEqualTo(3);
    assertThat(computeDowntimeNanos(createObservation(3), createObservation(30))).isEqualTo(3);
  }

  @Test
  void downtimeIsZeroIfAPeerReachesTheBrokerOrNoneResponds() {
    assertThat(computeDowntimeNanos(createObservation(30), DowntimeResponse.getDefaultInstance()))
        .isZero();
    assertThat(computeDowntimeNanos()).isZero();
  }

  @Test
  void downtimeOfAnotherDiskIsIgnored() {
    assertThat(DowntimeQuery.computeDowntimeNanos(List.of(createObservation(30)), DISK_ID + 1))
        .isZero();
  }

  private static long computeDowntimeNanos(DowntimeResponse... responses) {
    return DowntimeQuery.computeDowntimeNanos(List.of(responses), DISK_ID);
  }

  private static DowntimeResponse createObservation(long durationNanos) {
    return createResponse(Downtime.newBuilder().setDurationNanos(durationNanos));
  }

  private static DowntimeResponse createLowerBound(long durationNanos) {
    return createResponse(
        Downtime.newBuilder().setDurationNanos(durationNanos).setLowerBound(true));
  }

  private static DowntimeResponse createResponse(Downtime.Builder downtime) {
    return DowntimeResponse.newBuilder().addDowntimes(downtime.setDiskId(DISK_ID)).build();
  }
}
