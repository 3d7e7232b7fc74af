package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.TopicSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The restore of a snapshot that is too large for one task. */
class TopicShardTest {
  private static final int RANGE_COUNT = 10_000;
  private static final int MAX_RANGE_COUNT = 1_000_000;

  private final FakeCluster cluster = new FakeCluster(3);
  private final RangeBudget budget = new RangeBudget(MAX_RANGE_COUNT);
  private final TopicShard follower =
      new TopicShard(
          cluster.getMetadata().getShard(),
          CoordinatorConfig.createDefault(),
          budget,
          cluster.process.createLoop("follower"));
  private byte[] snapshot;

  @BeforeEach
  void startRestore() {
    cluster.createTopic(RANGE_COUNT);
    snapshot = SnapshotEncoder.encode(cluster.getMetadata());
    follower.loadSnapshot(snapshot);
  }

  @Test
  void timelineAfterALossOfEntriesSupersedesAForgottenForkAndLowersNoPosition() {
    Timeline forgotten = Timeline.INITIAL.addFork(new Timeline.Fork(1, 100));
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, 200L);

    restoreReleasedSnapshot();
    follower.onEpochStarted(2);
    follower.onEntriesLost(/* term= */ 5);

    Timeline timeline = Timeline.fromBytes(follower.getMetadata().getTimeline().toBytes());
    assertThat(forgotten.advanceTo(timeline)).isEqualTo(timeline);
    assertThat(timeline.rebasePositions(positionMap, forgotten).getEntries())
        .isEqualTo(positionMap.getEntries());
  }

  @Test
  void onlyARestoreThatCoversAllBrokersForksTheTimeline() {
    Watermarks.Builder watermarks = Watermarks.newBuilder().setPosition(100);

    restoreReleasedSnapshot();
    follower.onClusterRestored(watermarks.build());
    assertThat(follower.getMetadata().getTimeline().forks()).isEmpty();

    follower.onClusterRestored(watermarks.setCoversAllBrokers(true).build());
    assertThat(follower.getMetadata().getTimeline().forks())
        .extracting(Timeline.Fork::position)
        .containsExactly(100L);
  }

  /** Only a shard of feature version 0.2 forks. */
  private void restoreReleasedSnapshot() {
    follower.loadSnapshot(
        SnapshotEncoder.encode(new ShardMetadata(cluster.getMetadata().getShard())));
  }

  @Test
  void restoreContinuesInLaterTasks() {
    assertThat(follower.createSnapshot()).isEqualTo(snapshot);
    assertThat(countRestoredRanges()).isLessThan(RANGE_COUNT / 2);

    cluster.runForSeconds(0.1);

    assertThat(countRestoredRanges()).isEqualTo(RANGE_COUNT);
    assertThat(follower.createSnapshot()).isEqualTo(snapshot);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.002, 0.1})
  void commandsDuringTheRestoreApplyInOrderAfterIt(double secondsBeforeRead) {
    applyToBoth(createRetentionChange(1000));
    applyToBoth(createRetentionChange(2000));
    assertThat(countRestoredRanges()).isLessThan(RANGE_COUNT / 2);

    cluster.runForSeconds(secondsBeforeRead);

    assertThat(follower.getMetadata().findTopic(FakeCluster.TOPIC_NAME).getRetentionNanos())
        .isEqualTo(2_000_000_000);
    assertThat(follower.getMetadata().findTopic(FakeCluster.TOPIC_NAME).getRanges())
        .containsExactlyElementsOf(cluster.getTopic().getRanges());
  }

  @Test
  void snapshotDuringTheRestoreIncludesDeferredCommands() {
    applyToBoth(createRetentionChange(1000));

    assertThat(follower.createSnapshot()).isEqualTo(SnapshotEncoder.encode(cluster.getMetadata()));
  }

  @Test
  void laterSnapshotDropsDeferredCommands() {
    applyToBoth(createRetentionChange(1000));
    cluster.getMetadata().apply(createRetentionChange(2000));
    byte[] laterSnapshot = SnapshotEncoder.encode(cluster.getMetadata());

    follower.loadSnapshot(laterSnapshot);
    cluster.runForSeconds(0.1);

    assertThat(follower.createSnapshot()).isEqualTo(laterSnapshot);
  }

  /** Format version 2 committed a client's unknown fields, one level deeper than in its request. */
  @Test
  void storedCommandWithNestedUnknownFieldsAppliesItsKnownFields() {
    UnknownFieldSet fields = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 98; depth++) {
      UnknownFieldSet.Field group = UnknownFieldSet.Field.newBuilder().addGroup(fields).build();
      fields = UnknownFieldSet.newBuilder().addField(1000, group).build();
    }
    Command.Builder command = createRetentionChange(1000).toBuilder();
    command
        .getChangesBuilder(0)
        .getAlterTopicBuilder()
        .getSettingsBuilder()
        .setUnknownFields(fields);

    follower.apply(command.build().toByteArray());

    assertThat(follower.getMetadata().findTopic(FakeCluster.TOPIC_NAME).getSettings())
        .isEqualTo(cluster.getTopic().getSettings().toBuilder().setRetentionMillis(1000).build());
  }

  private int countRestoredRanges() {
    return MAX_RANGE_COUNT - budget.getFreeRangeCount();
  }

  private void applyToBoth(Command command) {
    cluster.getMetadata().apply(command);
    follower.apply(command.toByteArray());
  }

  private Command createRetentionChange(long retentionMillis) {
    return Command.newBuilder()
        .setFormatVersion(ShardMetadata.FORMAT_VERSION)
        .addChanges(
            Change.newBuilder()
                .setAlterTopic(
                    Change.AlterTopic.newBuilder()
                        .setTopicId(cluster.getTopic().getTopicId())
                        .setSettings(
                            TopicSettings.newBuilder().setRetentionMillis(retentionMillis))))
        .build();
  }
}
