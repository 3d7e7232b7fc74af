package io.rangelog.broker.consumergroup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One owner cannot use up a limit of the shard. */
class GroupUsageTest {
  private static final long LARGE_OWNER_ID = 1;
  private static final long SMALL_OWNER_ID = 3;

  private final AtomicLong generations = new AtomicLong();
  private final List<Group> groups = new ArrayList<>();
  private final GroupUsage usage = new GroupUsage(groups);

  @Test
  void reserveOfGroupsIsSharedBySmallOwnersAndBounded() {
    assertThat(addGroups(LARGE_OWNER_ID, 1)).isEqualTo(GroupLimits.MAX_GROUPS_PER_SHARD);
    assertThat(addGroups(/* ownerId= */ 0, 1)).isZero();

    for (long ownerId = 10; ownerId < 18; ownerId++) {
      assertThat(addGroups(ownerId, 1)).isEqualTo(32);
    }
    assertThat(addGroups(SMALL_OWNER_ID, 1)).isZero();
  }

  @Test
  void workersOfOneOwnerLeaveRoom() {
    while (usage.checkNewWorker(LARGE_OWNER_ID).isOk()) {
      Group group = createGroup(LARGE_OWNER_ID, 1);
      for (int count = 0; count < 16; count++) {
        group.addWorker(0, "", 1000);
      }
      addGroup(group);
    }

    assertThat(usage.checkNewWorker(SMALL_OWNER_ID).isOk()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 20})
  void cursorsOfOneOwnerLeaveRoomForAnothersGroupsAndCommits(long maxStateBytes) {
    usage.setMaxStateBytes(maxStateBytes);
    addGroups(LARGE_OWNER_ID, 1024);
    while (usage.checkStepCount(LARGE_OWNER_ID, 1, 2).isOk()) {
      usage.addSteps(1);
    }

    assertThat(usage.checkStepCount(SMALL_OWNER_ID, 1, 100).isOk()).isTrue();
    assertThat(addGroups(SMALL_OWNER_ID, 1)).isEqualTo(32);
    assertThat(usage.checkStepCount(LARGE_OWNER_ID, 100, 100).isOk()).isTrue();
    assertThat(usage.checkStepCount(/* ownerId= */ 0, 100, 100).isOk()).isTrue();
  }

  @Test
  void snapshotKeepsTheOwner() {
    Group group = createGroup(SMALL_OWNER_ID, 1);

    assertThat(Group.fromSnapshot(group.toSnapshot(), generations::incrementAndGet).ownerId)
        .isEqualTo(SMALL_OWNER_ID);
  }

  /** Returns the count of groups that were admitted. */
  private int addGroups(long ownerId, int stepCount) {
    int previousCount = groups.size();
    for (Group group = createGroup(ownerId, stepCount);
        usage.checkNewGroup(group).isOk();
        group = createGroup(ownerId, stepCount)) {
      addGroup(group);
    }
    return groups.size() - previousCount;
  }

  private void addGroup(Group group) {
    groups.add(group);
    usage.addGroup(group);
  }

  private Group createGroup(long ownerId, int stepCount) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, 1L);
    for (long hash = 0; hash < stepCount - 1; hash++) {
      positions.put(new HashInterval(hash, hash), 2 + hash % 2);
    }
    Group group =
        new Group(
            new GroupKey("topic", 7, "group-" + groups.size()),
            /* instanceId= */ 0,
            new TopicCursor(7, TopicCursor.hashTopicName("topic"), positions, Timeline.INITIAL),
            generations::incrementAndGet);
    group.ownerId = ownerId;
    return group;
  }
}
