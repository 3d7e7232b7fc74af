package io.rangelog.client.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.consume.TopicOrigins;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CheckpointClaimTest {
  private static final GroupId GROUP =
      new GroupId("topic", 1, "group", new TopicOrigins(List.of(2L)));
  private static final HashInterval LOWER = HashInterval.ALL.getLowerHalf();
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();
  private static final long CLUSTER_POSITION = 50;
  private static final long COPIED_POSITION = 99;
  private static final long STORE_ID = 7;

  @Test
  void claimSplitsAnOlderCheckpointAndCanBeRepeated() {
    CheckpointClaim claim = createClaim(2, UPPER);

    List<Checkpoint> updated = claim.apply(List.of(createCheckpoint(1, HashInterval.ALL, 10)));

    assertThat(updated)
        .containsExactly(createCheckpoint(1, LOWER, 10), createCheckpoint(2, UPPER, 10));
    assertThat(claim.getResult()).isEqualTo(createCheckpoint(2, UPPER, 10));
    assertThat(claim.apply(updated)).isEqualTo(updated);
  }

  @Test
  void claimOfKeysWhoseProgressOnlyTheClusterKnowsIsRefused() {
    CheckpointClaim claim = createClaim(2, HashInterval.ALL);

    assertThatThrownBy(() -> claim.apply(List.of(createCheckpoint(1, LOWER, 10))))
        .hasMessageContainingAll("INVALID_ARGUMENT", "reset");
  }

  @Test
  void firstClaimInAnotherStoreIsRefusedAlthoughItsKeysHaveNoProgress() {
    CheckpointClaim claim = createClaimAtStart(UPPER, /* previousStoreId= */ STORE_ID + 1);

    assertThatThrownBy(() -> claim.apply(List.of()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "reset");
  }

  @Test
  void partlyClaimedStoreDoesNotReportItsId() {
    CheckpointClaim claim = createClaimAtStart(UPPER, /* previousStoreId= */ 0);

    assertThat(claim.apply(List.of()))
        .containsExactly(createCheckpoint(2, UPPER, CLUSTER_POSITION));
    assertThat(claim.getStoreId()).isZero();

    assertThat(claim.apply(List.of(createCheckpoint(1, LOWER, 10)))).hasSize(2);
    assertThat(claim.getStoreId()).isEqualTo(STORE_ID);
  }

  @Test
  void lateClaimOfAReplacedWorkerChangesNothing() {
    List<Checkpoint> stored =
        List.of(createCheckpoint(1, LOWER, 10), createCheckpoint(3, UPPER, 20));
    CheckpointClaim claim = createClaim(2, HashInterval.ALL);

    assertThat(claim.apply(stored)).isEqualTo(stored);
    assertThat(claim.getResult()).isNull();
  }

  @Test
  void checkpointOfADeletedTopicIsAnError() {
    Checkpoint stale =
        new Checkpoint(
            1,
            new GroupId("topic", 2, "group")
                .toCursor(createPositions(LOWER, 10), Timeline.INITIAL));

    assertThatThrownBy(() -> createClaim(2, UPPER).apply(List.of(stale)))
        .hasMessageStartingWith("CURSOR_TOPIC_DELETED");
  }

  @Test
  void checkpointOfAnotherClusterIsAnotherError() {
    Checkpoint foreign =
        new Checkpoint(
            1,
            new GroupId("topic", 3, "group")
                .toCursor(createPositions(LOWER, 10), Timeline.INITIAL));

    assertThatThrownBy(() -> createClaim(2, UPPER).apply(List.of(foreign)))
        .hasMessageStartingWith("CURSOR_WRONG_TOPIC")
        .hasMessageContaining("another cluster's topic");
  }

  @Test
  void resetReplacesAllCheckpointsEvenOfADeletedTopicAndIsAppliedOnce() {
    Checkpoint stale =
        new Checkpoint(
            1,
            new GroupId("topic", 2, "group")
                .toCursor(createPositions(LOWER, 10), Timeline.INITIAL));
    Assignment.Reset reset = new Assignment.Reset(/* id= */ 77, /* generation= */ 2, List.of());
    Checkpoint marker = createCheckpoint(-77, HashInterval.ALL, CLUSTER_POSITION);
    Checkpoint unclaimed = createCheckpoint(2, LOWER, CLUSTER_POSITION);

    assertThat(createClaim(3, UPPER, reset).apply(List.of(stale)))
        .containsExactly(marker, unclaimed, createCheckpoint(3, UPPER, CLUSTER_POSITION));
    assertThat(
            createClaim(4, UPPER, reset)
                .apply(List.of(marker, unclaimed, createCheckpoint(3, UPPER, 60))))
        .containsExactly(marker, unclaimed, createCheckpoint(4, UPPER, 60));
  }

  @Test
  void lateClaimDoesNotApplyItsResetOverALaterOne() {
    List<Checkpoint> stored = List.of(createCheckpoint(9, LOWER, 10));
    CheckpointClaim claim = createClaim(3, UPPER, new Assignment.Reset(77, 2, List.of()));

    assertThat(claim.apply(stored)).isEqualTo(stored);
    assertThat(claim.getResult()).isNull();
    assertThat(claim.getMaxStoredGeneration()).isEqualTo(9);
  }

  @Test
  void resetOfAnEarlierReleaseOverridesOnlyLowerGenerations() {
    List<Checkpoint> stored =
        List.of(createCheckpoint(1, LOWER, 10), createCheckpoint(3, UPPER, 20));

    List<Checkpoint> updated =
        createClaim(4, HashInterval.ALL, new Assignment.Reset(0, 2, List.of())).apply(stored);

    IntervalMap<Long> expected =
        PositionMaps.mergePositions(
            createPositions(LOWER, CLUSTER_POSITION), createPositions(UPPER, 20));
    assertThat(updated)
        .containsExactly(new Checkpoint(4, GROUP.toCursor(expected, Timeline.INITIAL)));
  }

  @Test
  void generationThatTheStoreHasForOtherKeysIsRefused() {
    List<Checkpoint> stored = List.of(createCheckpoint(2, LOWER, 10));
    CheckpointClaim claim = createClaim(2, UPPER);

    assertThat(claim.apply(stored)).isEqualTo(stored);
    assertThat(claim.getResult()).isNull();
  }

  private static CheckpointClaim createClaim(long generation, HashInterval keys) {
    return createClaim(generation, keys, null);
  }

  private static CheckpointClaim createClaim(
      long generation, HashInterval keys, Assignment.@Nullable Reset reset) {
    IntervalMap<Long> startPositions =
        createPositions(reset == null ? keys : HashInterval.ALL, CLUSTER_POSITION);
    return new CheckpointClaim(
        GROUP,
        new Assignment(
            1,
            generation,
            createPositions(keys, COPIED_POSITION),
            IntervalSet.EMPTY,
            startPositions,
            reset,
            /* storeId= */ 0,
            List.of(),
            List.of(),
            Timeline.INITIAL),
        /* storeId= */ 0,
        /* supersededTimelines= */ Set.of());
  }

  /** Returns a claim of {@code keys} that have no progress, in the store {@link #STORE_ID}. */
  private static CheckpointClaim createClaimAtStart(HashInterval keys, long previousStoreId) {
    IntervalMap<Long> positionMap = createPositions(keys, CLUSTER_POSITION);
    return new CheckpointClaim(
        GROUP,
        new Assignment(
            1,
            2,
            positionMap,
            IntervalSet.EMPTY,
            positionMap,
            null,
            previousStoreId,
            List.of(),
            List.of(),
            Timeline.INITIAL),
        STORE_ID,
        /* supersededTimelines= */ Set.of());
  }

  private static Checkpoint createCheckpoint(long generation, HashInterval keys, long position) {
    return new Checkpoint(
        generation, GROUP.toCursor(createPositions(keys, position), Timeline.INITIAL));
  }

  private static IntervalMap<Long> createPositions(HashInterval keys, long position) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(keys, position);
    return positionMap;
  }
}
