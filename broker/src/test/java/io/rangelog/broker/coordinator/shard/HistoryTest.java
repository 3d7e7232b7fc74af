package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DeleteTopic;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Locate;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Closure, repair and deletion of closed streams. */
class HistoryTest {
  private final FakeCluster cluster = new FakeCluster(6);

  @Test
  void completeHistoryCostsNoCommandsEvenAfterCoordinatorChange() {
    cluster.createTopic(1);
    cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 20));
    cluster.runForSeconds(3);
    cluster.sentCommands.clear();

    cluster.replaceCoordinator();
    cluster.runForSeconds(60);

    assertThat(cluster.getTopic().getClosedStreams()).hasSize(20);
    assertThat(cluster.sentCommands).singleElement().matches(sent -> sent.command().hasAssign());
  }

  @Test
  void lostCloseIsRepeatedByNextCoordinator() {
    cluster.dropsCommand = (brokerId, command) -> command.hasClose();
    OpenStream stream = createClosedStream();

    cluster.dropsCommand = (brokerId, command) -> false;
    cluster.replaceCoordinator();

    cluster.waitUntil(() -> getClosed(stream).isComplete(), 3);
  }

  @Test
  void replicaThatStaysDeadIsReplacedAndItsCopyDeletedOnReturn() {
    OpenStream stream = createClosedStream();
    FakeBroker dead = cluster.getReplica(stream, 1);

    dead.setAlive(false);
    cluster.runForSeconds(50);
    assertThat(getClosed(stream).replicas()).isEqualTo(stream.getReplicas());

    cluster.runForSeconds(20);
    assertThat(ReplicaId.getBrokerIds(getClosed(stream).replicas()))
        .hasSize(3)
        .contains((dead.brokerId + 3) % 6);
    assertThat(getClosed(stream).isComplete()).isTrue();

    dead.restart();
    cluster.waitUntil(() -> dead.getCopy(stream) == null, 15);
  }

  @Test
  void lostReplicaStaysListedUntilItsReplacementIsComplete() {
    OpenStream stream = createClosedStream();
    cluster.dropsCommand = (brokerId, command) -> command.hasClose();

    cluster.getReplica(stream, 1).setAlive(false);
    cluster.runForSeconds(200);

    assertThat(getClosed(stream).replicas()).hasSize(4).containsAll(stream.getReplicas());
  }

  @Test
  void lostReplicaWithoutCompletionMarkStaysListed() {
    cluster.dropsCommand =
        (brokerId, command) ->
            command.hasClose()
                && brokerId != command.getStream().getReplicas(0).getEndpoint().getBrokerId();
    OpenStream stream = createClosedStream();
    assertThat(getClosed(stream).completeReplicas()).hasSize(1);

    cluster.getReplica(stream, 1).setAlive(false);
    cluster.runForSeconds(70);

    assertThat(getClosed(stream).replicas()).hasSize(4).containsAll(stream.getReplicas());
  }

  @Test
  void lostReplicaWithoutCompletionMarkStaysListedUntilItsReplacementIsComplete() {
    cluster.dropsCommand =
        (brokerId, command) ->
            command.hasClose()
                && command.getStream().getReplicasList().stream()
                    .limit(2)
                    .noneMatch(replica -> replica.getEndpoint().getBrokerId() == brokerId);
    OpenStream stream = createClosedStream();
    assertThat(getClosed(stream).completeReplicas()).hasSize(2);

    cluster.getReplica(stream, 2).setAlive(false);
    cluster.runForSeconds(70);

    assertThat(getClosed(stream).replicas()).hasSize(4).containsAll(stream.getReplicas());
  }

  @Test
  void unlistedCopyIsListedAgainWhenNoListedCopyIsLeft() {
    OpenStream stream = createClosedStream();
    FakeBroker unlisted = cluster.getReplica(stream, 1);
    unlisted.setAlive(false);
    cluster.runForSeconds(70);
    List<Integer> listedIds = ReplicaId.getBrokerIds(getClosed(stream).replicas());
    assertThat(listedIds).doesNotContain(unlisted.brokerId);

    listedIds.forEach(brokerId -> cluster.brokers.get(brokerId).restartWithEmptyDisk());
    unlisted.setAlive(true);
    cluster.runForSeconds(30);

    assertThat(getClosed(stream).completeReplicas())
        .hasSize(3)
        .allMatch(replica -> cluster.brokers.get(replica.brokerId()).diskId == replica.diskId());
  }

  @Test
  void emptyDiskIsRefilledIfItsBrokerCountsAsDownWhileTheMarksApply() {
    cluster.dropsCommand = (_, command) -> command.hasClose();
    OpenStream stream = createClosedStream();
    FakeBroker wiped = cluster.getReplica(stream, 1);
    wiped.restartWithEmptyDisk();
    cluster.runForSeconds(10);

    applyMarksDuringBriefOutage(stream, List.of(wiped));

    ReplicaId replacement = new ReplicaId(wiped.brokerId, wiped.diskId);
    cluster.waitUntil(() -> getClosed(stream).completeReplicas().contains(replacement), 10);
  }

  @Test
  void returnedRackGetsACopyIfItCountsAsDownWhileTheMarksApply() {
    List<FakeBroker> rack = List.of(cluster.brokers.get(2), cluster.brokers.get(5));
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(1);
    cluster.dropsCommand = (_, command) -> command.hasClose();
    OpenStream stream = createClosedStream();
    rack.forEach(broker -> broker.setAlive(true));
    cluster.runForSeconds(10);

    applyMarksDuringBriefOutage(stream, rack);

    cluster.waitUntil(
        () ->
            getClosed(stream).completeReplicas().stream()
                .anyMatch(replica -> replica.brokerId() % 3 == 2),
        10);
  }

  /** The brokers count as down while each entry applies, and as alive at every interval. */
  private void applyMarksDuringBriefOutage(OpenStream stream, List<FakeBroker> brokers) {
    cluster.brokersDownDuringApply = brokers;
    cluster.dropsCommand = (brokerId, _) -> brokers.contains(cluster.brokers.get(brokerId));
    cluster.waitUntil(() -> getClosed(stream).completeReplicas().size() >= 2, 30);
    cluster.dropsCommand = (_, _) -> false;
    cluster.brokersDownDuringApply = List.of();
  }

  @Test
  void emptyDiskIsRefilledWithoutDelay() {
    OpenStream stream = createClosedStream();
    FakeBroker wiped = cluster.getReplica(stream, 1);

    wiped.restartWithEmptyDisk();
    cluster.runForSeconds(4);

    assertThat(getClosed(stream).completeReplicas())
        .hasSize(3)
        .contains(new ReplicaId(wiped.brokerId, wiped.diskId));
  }

  @Test
  void reportFromBeforeAListingMarksNothingComplete() {
    OpenStream stream = createClosedStream();
    cluster.dropsCommand = (brokerId, command) -> command.hasClose();
    cluster.getReplica(stream, 1).setAlive(false);
    cluster.waitUntil(() -> getClosed(stream).replicas().size() == 4, 70);
    ReplicaId added = getClosed(stream).replicas().getLast();

    cluster.brokers.get(added.brokerId()).sendStatus(createCompleteStatus(stream.getStreamId()));
    cluster.runForSeconds(3);

    assertThat(getClosed(stream).completeReplicas()).doesNotContain(added);
  }

  @Test
  void repairResumesAfterAnOutageBetweenTwoScans() {
    cluster.createTopic(1);
    cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 100));
    cluster.runForSeconds(3);
    FakeBroker wiped = cluster.getReplica(cluster.getStream(), 1);
    ReplicaId lost = new ReplicaId(wiped.brokerId, wiped.diskId);
    wiped.restartWithEmptyDisk();
    ReplicaId replacement = new ReplicaId(wiped.brokerId, wiped.diskId);
    cluster.waitUntil(
        () ->
            cluster.getTopic().getClosedStreams().stream()
                .anyMatch(stream -> stream.completeReplicas().contains(replacement)),
        5);

    // The broker is down just after the next scan, when the marks of that interval free the slots.
    cluster.scheduler.runFor(TimeUnit.SECONDS.toNanos(1) - FakeCluster.LATENCY_NANOS / 2);
    wiped.setAlive(false);
    cluster.runForSeconds(0.1);
    wiped.setAlive(true);
    cluster.runForSeconds(60);

    assertThat(cluster.getTopic().getClosedStreams())
        .noneMatch(stream -> stream.replicas().contains(lost));
  }

  @Test
  void missingCopiesAreRepairedBeforeRackSpread() {
    List<FakeBroker> rack = List.of(cluster.brokers.get(2), cluster.brokers.get(5));
    rack.forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(1);
    cluster.createTopic(1);
    cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 200));
    cluster.runForSeconds(3);
    FakeBroker wiped = cluster.brokers.getFirst();
    ReplicaId lost = new ReplicaId(wiped.brokerId, wiped.diskId);
    List<ClosedStream> intactStreams =
        cluster.getTopic().getClosedStreams().stream()
            .filter(stream -> !stream.replicas().contains(lost))
            .toList();
    int slotCount = MaintenanceConfig.createDefault().maxConcurrentRepairs();
    assertThat(intactStreams).hasSizeGreaterThan(2 * slotCount);

    wiped.restartWithEmptyDisk();
    rack.forEach(broker -> broker.setAlive(true));
    cluster.waitUntil(
        () ->
            cluster.getTopic().getClosedStreams().stream()
                .noneMatch(stream -> stream.replicas().contains(lost)),
        60);

    // Only the slots that the last missing copies left free may have gone to rack repairs.
    assertThat(intactStreams)
        .filteredOn(
            stream -> !stream.equals(cluster.getMetadata().findClosedStream(stream.streamId())))
        .hasSizeLessThan(slotCount);
  }

  @Test
  void deposedCoordinatorDeletesNoUnlistedCopy() {
    OpenStream stream = createClosedStream();
    FakeBroker unlisted = cluster.brokers.get((stream.getLeaderId() + 3) % 6);
    cluster.deposed = true;

    unlisted.sendStatus(createCompleteStatus(stream.getStreamId()));
    unlisted.sendStatus(createCompleteStatus(stream.getStreamId() + 100));
    cluster.runForSeconds(1);

    assertThat(cluster.sentCommands).noneMatch(sent -> sent.command().hasDelete());
  }

  @Test
  void shortRetentionFreesCopiesAndExpiresCursors() {
    createTopicWithRetention(3_000);
    OpenStream stream = cluster.getStream();
    cluster.setUniformTraffic(50);

    cluster.waitUntil(() -> cluster.getMetadata().isStreamDeleted(stream.getStreamId()), 8);
    cluster.runForSeconds(0.1);

    assertThat(cluster.brokers).allMatch(broker -> broker.getCopy(stream) == null);
    assertThat(cluster.executeRequest(createLocate(0)).getLocations().getLocations(0).getExpired())
        .isTrue();
    cluster.deposed = true;
    List<ControlResponse> responses = new ArrayList<>();
    cluster.sendRequest(createLocate(0), responses::add);
    cluster.sendRequest(createLocate(-1), responses::add);
    cluster.runForSeconds(1);
    assertThat(responses)
        .singleElement()
        .matches(response -> !response.getLocations().getLocations(0).getExpired());
  }

  @Test
  void retentionSurvivesCoordinatorChangesAndIgnoresClockStep() {
    createTopicWithRetention(60_000);
    OpenStream stream = cluster.getStream();
    cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1));
    cluster.process.setWallClockOffsetNanos(TimeUnit.HOURS.toNanos(5));

    for (int seconds = 0; seconds < 100; seconds += 10) {
      if (seconds < 60) {
        assertThat(getClosed(stream)).isNotNull();
      }
      cluster.replaceCoordinator();
      cluster.runForSeconds(10);
    }

    assertThat(getClosed(stream)).isNull();
  }

  @Test
  void topicDeletionReachesAllCopiesDespiteLostCommands() {
    createClosedStream();
    cluster.dropsCommand = (brokerId, command) -> true;
    cluster.executeRequest(
        cluster.createRequest().setDeleteTopic(DeleteTopic.getDefaultInstance()));
    cluster.runForSeconds(0.1);

    cluster.dropsCommand = (brokerId, command) -> false;

    cluster.waitUntil(
        () -> cluster.brokers.stream().allMatch(broker -> broker.copies.isEmpty()), 15);
  }

  private void createTopicWithRetention(long retentionMillis) {
    cluster.createTopic(
        FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setRetentionMillis(retentionMillis));
  }

  private OpenStream createClosedStream() {
    cluster.createTopic(1);
    OpenStream stream = cluster.getStream();
    cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1));
    cluster.runForSeconds(3);
    return stream;
  }

  private ClosedStream getClosed(OpenStream stream) {
    return cluster.getMetadata().findClosedStream(stream.getStreamId());
  }

  private static ReplicaStatus.Builder createCompleteStatus(long streamId) {
    return ReplicaStatus.newBuilder().setStreamId(streamId).setState(ReplicaStatus.State.COMPLETE);
  }

  private ControlRequest.Builder createLocate(long position) {
    return cluster
        .createRequest()
        .setLocate(
            Locate.newBuilder()
                .addPositions(
                    IntervalPosition.newBuilder()
                        .setInterval(HashInterval.ALL.toProto())
                        .setPosition(position)));
  }
}
