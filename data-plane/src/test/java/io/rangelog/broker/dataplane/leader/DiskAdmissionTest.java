package io.rangelog.broker.dataplane.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.DiskSpace;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskAdmissionTest {
  private record FakeFollower(boolean isDetached, boolean isReachable, boolean isDiskFull)
      implements DiskAdmission.Follower {}

  private static final FakeFollower WRITABLE = new FakeFollower(false, true, false);
  private static final FakeFollower FULL = new FakeFollower(false, true, true);
  private static final FakeFollower SILENT = new FakeFollower(false, false, false);
  private static final FakeFollower SILENT_AFTER_FULL = new FakeFollower(false, false, true);
  private static final FakeFollower FENCED = new FakeFollower(true, false, false);
  private static final FakeFollower FENCED_AFTER_FULL = new FakeFollower(true, false, true);

  @Test
  void recoveryOfAStreamWithOneFullDiskRefusesNoRecord() {
    assertThat(evaluateFollowers(FENCED_AFTER_FULL, FENCED)).isEqualTo(DiskAdmission.APPEND);
    assertThat(evaluateFollowers(FULL, FENCED)).isEqualTo(DiskAdmission.APPEND);
  }

  @Test
  void lastReportOfASilentFollowerRefusesNoRecord() {
    assertThat(evaluateFollowers(SILENT_AFTER_FULL, SILENT)).isEqualTo(DiskAdmission.APPEND);
  }

  @Test
  void fullDiskRefusesRecordsOnlyWithoutAWritableMajority() {
    assertThat(evaluateFollowers(FULL, WRITABLE)).isEqualTo(DiskAdmission.APPEND);
    assertThat(evaluateFollowers(FULL, FULL)).isEqualTo(DiskAdmission.REFUSE);
    assertThat(evaluateFollowers(FULL, SILENT)).isEqualTo(DiskAdmission.REFUSE);
  }

  private static DiskAdmission evaluateFollowers(FakeFollower... followers) {
    return DiskAdmission.evaluateReplicas(
        DiskSpace.SUFFICIENT, List.of(followers), /* majoritySize= */ 2);
  }
}
