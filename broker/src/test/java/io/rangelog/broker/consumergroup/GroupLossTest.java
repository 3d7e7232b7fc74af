package io.rangelog.broker.consumergroup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.consumergroup.proto.GroupCommand;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GroupLossTest {
  private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

  @Test
  void lossCountsForAWeekAfterTheNextCommandAndSurvivesSnapshots() {
    GroupTable table = new GroupTable(GroupSnapshot.getDefaultInstance());
    assertThat(table.getLoss().mayHaveErasedGroups(1)).isFalse();

    table.getLoss().recordLoss();
    table = new GroupTable(table.toSnapshot());
    assertThat(table.getLoss().mayHaveErasedGroups(2 * WEEK_MILLIS)).isTrue();

    table.applyCommand(GroupCommand.newBuilder().setWallClockMillis(2 * WEEK_MILLIS).build());
    table.applyCommand(GroupCommand.newBuilder().setWallClockMillis(3 * WEEK_MILLIS).build());
    table = new GroupTable(table.toSnapshot());
    assertThat(table.getLoss().mayHaveErasedGroups(3 * WEEK_MILLIS - 1)).isTrue();
    assertThat(table.getLoss().mayHaveErasedGroups(3 * WEEK_MILLIS)).isFalse();
  }
}
