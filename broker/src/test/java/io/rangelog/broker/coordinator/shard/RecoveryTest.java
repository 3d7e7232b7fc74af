package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  /** Shorter than any resend interval, so that only steps driven by events fit into it. */
  private static final double EVENT_DRIVEN_SECONDS = 0.02;

  /** Longer than every timeout of the broker. */
  private static final double OUTAGE_SECONDS = 120;

  private final FakeCluster cluster = new FakeCluster(6);
  private OpenStream stream;
  private FakeBroker leader;
  private FakeBroker firstFollower;
  private FakeBroker secondFollower;

  @BeforeEach
  void createTopic() {
    cluster.createTopic(4);
    cluster.runForSeconds(2);
    stream = cluster.getStream();
    leader = cluster.getReplica(stream, 0);
    firstFollower = cluster.getReplica(stream, 1);
    secondFollower = cluster.getReplica(stream, 2);
    cluster.sentCommands.clear();
  }

  @Test
  void deadLeaderIsReplacedBySurvivorWithoutTimer() {
    leader.setAlive(false);
    cluster.waitUntilReplaced(stream, EVENT_DRIVEN_SECONDS);

    OpenStream successor = cluster.getStream();
    assertThat(successor.getBrokerIds().subList(0, 2))
        .containsExactlyInAnyOrder(firstFollower.brokerId, secondFollower.brokerId);
    assertThat(successor.getBrokerIds().get(2)).isEqualTo((leader.brokerId + 3) % 6);
    assertThat(cluster.sentCommands)
        .filteredOn(sent -> sent.brokerId() == successor.getLeaderId())
        .extracting(sent -> sent.command().getKindCase())
        .startsWith(
            StreamCommand.KindCase.FENCE,
            StreamCommand.KindCase.CLOSE,
            StreamCommand.KindCase.ASSIGN);
  }

  @Test
  void recoveryTakesLongestLogOfMajority() {
    secondFollower.getCopy(stream).lastPosition += 100;
    long longestPosition = secondFollower.getCopy(stream).lastPosition;

    leader.setAlive(false);
    cluster.waitUntilReplaced(stream, EVENT_DRIVEN_SECONDS);

    assertThat(getClosedEnd()).isEqualTo(longestPosition);
  }

  @Test
  void recoveryAfterPowerLossWaitsForTheOnlyIntactHolder() {
    // The first follower acknowledged these blocks too, and lost them unnoticed.
    leader.getCopy(stream).lastPosition += 100;
    long acknowledgedPosition = leader.getCopy(stream).lastPosition;
    List.of(leader, firstFollower, secondFollower).forEach(broker -> broker.setAlive(false));

    firstFollower.restart();
    secondFollower.restart();
    cluster.runForSeconds(OUTAGE_SECONDS);
    leader.restart();
    cluster.waitUntilReplaced(stream, 1);

    assertThat(getClosedEnd()).isEqualTo(acknowledgedPosition);
  }

  @Test
  void recoveryAfterPowerLossWaitsForSlowCopyAndSecondFailureOfTheHolder() {
    leader.getCopy(stream).lastPosition += 100;
    long acknowledgedPosition = leader.getCopy(stream).lastPosition;
    cluster.dropsCommand = (brokerId, command) -> command.hasCopy();
    List.of(leader, firstFollower, secondFollower).forEach(FakeBroker::restart);
    cluster.runForSeconds(8);
    leader.setAlive(false);
    cluster.runForSeconds(8);

    cluster.dropsCommand = (brokerId, command) -> false;
    leader.restart();
    cluster.waitUntilReplaced(stream, 3);

    assertThat(getClosedEnd()).isEqualTo(acknowledgedPosition);
  }

  @Test
  void restartedReplicaThatLostTheStreamCreationIsNotTrusted() {
    leader.getCopy(stream).lastPosition += 100;
    long acknowledgedPosition = leader.getCopy(stream).lastPosition;
    firstFollower.setAlive(false);
    firstFollower.copies.clear();
    leader.setAlive(false);

    firstFollower.restart();
    cluster.runForSeconds(10);
    leader.restart();
    cluster.waitUntilReplaced(stream, 3);

    assertThat(getClosedEnd()).isEqualTo(acknowledgedPosition);
  }

  @Test
  void holderThatReturnsLateIsStillCopied() {
    leader.getCopy(stream).lastPosition += 100;
    long acknowledgedPosition = leader.getCopy(stream).lastPosition;
    cluster.dropsCommand = (brokerId, command) -> command.hasCopy();
    leader.setAlive(false);
    firstFollower.restart();
    cluster.runForSeconds(OUTAGE_SECONDS);
    leader.restart();
    cluster.runForSeconds(5);

    cluster.dropsCommand = (brokerId, command) -> false;
    cluster.waitUntilReplaced(stream, 3);

    assertThat(getClosedEnd()).isEqualTo(acknowledgedPosition);
  }

  @Test
  void recoveryDoesNotWaitForAReplacedDisk() {
    cluster.dropsCommand = (brokerId, command) -> brokerId == leader.brokerId;
    leader.restartWithEmptyDisk();
    firstFollower.restartProcess();

    cluster.waitUntilReplaced(stream, 1);

    assertThat(getClosedEnd()).isEqualTo(secondFollower.getCopy(stream).lastPosition);
  }

  @Test
  void runningReplicaThatNeverReceivedTheStreamIsTrusted() {
    firstFollower.copies.clear();

    leader.setAlive(false);
    cluster.waitUntilReplaced(stream, EVENT_DRIVEN_SECONDS);

    assertThat(getClosedEnd()).isEqualTo(secondFollower.getCopy(stream).lastPosition);
  }

  @Test
  void recoveryAfterKillsDoesNotWaitForTheThirdReplica() {
    List.of(leader, firstFollower, secondFollower).forEach(broker -> broker.setAlive(false));
    firstFollower.restartProcess();
    secondFollower.restartProcess();

    cluster.waitUntilReplaced(stream, 1);

    assertThat(getClosedEnd()).isEqualTo(firstFollower.getCopy(stream).lastPosition);
  }

  @Test
  void recoveryAfterPowerLossFinishesOnceTheThirdReplicaIsDeclaredLost() {
    List.of(leader, firstFollower, secondFollower).forEach(broker -> broker.setAlive(false));
    firstFollower.getCopy(stream).lastPosition += 100;
    firstFollower.restart();
    secondFollower.restart();
    secondFollower.restartProcess();
    assertRecoveryWaits(false, leader);

    leader.declareLost(false);

    cluster.waitUntilReplaced(stream, 1);
    assertThat(getClosedEnd()).isEqualTo(firstFollower.getCopy(stream).lastPosition);
    assertThat(cluster.getTopic().getLossEpoch()).isZero();
  }

  @Test
  void emptyDiskIsNoEvidenceAboutTheDiskThatItReplaced() {
    leader.restartWithEmptyDisk();
    firstFollower.restart();

    assertRecoveryWaits(false, leader);
  }

  @Test
  void closedCopyThatARestoredDiskLacksIsRepaired() {
    leader.restartProcess();
    cluster.waitUntilReplaced(stream, 1);
    cluster.runForSeconds(10);

    firstFollower.copies.remove(stream.getStreamId());
    firstFollower.restart();
    cluster.replaceCoordinator();

    cluster.waitUntil(() -> firstFollower.getCopy(stream) != null, 5);
    assertThat(firstFollower.getCopy(stream).isComplete()).isTrue();
  }

  @Test
  void healthHasAFindingUntilARestoredDiskHasItsClosedCopiesAgain() {
    leader.restartProcess();
    cluster.waitUntilReplaced(stream, 1);
    cluster.runForSeconds(10);
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance());

    firstFollower.copies.remove(stream.getStreamId());
    firstFollower.restart();

    for (int i = 0; i < 100 && firstFollower.getCopy(stream) == null; i++) {
      assertThat(cluster.executeRequest(request).getHealth().getFindingsList()).isNotEmpty();
      cluster.runForSeconds(0.05);
    }
    cluster.runForSeconds(5);
    assertThat(cluster.executeRequest(request).getHealth().getFindingsList()).isEmpty();
  }

  @Test
  void healthCountsNoClosedCopyBeforeTheFirstCheckOfItsDisk() {
    FakeCluster young = new FakeCluster(6);
    young.createTopic(1);
    OpenStream first = young.getStream();
    young.getReplica(first, 0).restartProcess();
    young.waitUntilReplaced(first, 1);
    assertThat(young.getMetadata().getCheckedIncarnation(first.getReplicas().getLast().diskId()))
        .isZero();
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance());

    assertThat(young.executeRequest(request).getHealth().getFindingsList())
        .extracting(Health.Finding::getKind)
        .contains(Health.Finding.Kind.HISTORY_UNDER_REPLICATED);

    young.runForSeconds(5);
    assertThat(young.executeRequest(request).getHealth().getFindingsList()).isEmpty();
  }

  @Test
  void stopIsUnsafeIfOnlyAnUncheckedClosedCopyRemains() {
    leader.restartProcess();
    cluster.waitUntilReplaced(stream, 1);
    cluster.runForSeconds(10);
    firstFollower.copies.remove(stream.getStreamId());
    cluster.dropsCommand =
        (_, command) -> command.getStream().getStreamId() == stream.getStreamId();
    firstFollower.restart();
    cluster.runForSeconds(5);
    GetHealth.Builder stop =
        GetHealth.newBuilder()
            .addBrokerIds(stream.getBrokerIds().getFirst())
            .addBrokerIds(stream.getBrokerIds().getLast());

    Health health =
        cluster.executeRequest(ControlRequest.newBuilder().setGetHealth(stop)).getHealth();

    assertThat(health.getFindingsList())
        .extracting(Health.Finding::getKind)
        .contains(Health.Finding.Kind.HISTORY_UNAVAILABLE);
  }

  @Test
  void runningLeaderAloneProvesTheEnd() {
    firstFollower.restartWithEmptyDisk();
    secondFollower.restartWithEmptyDisk();

    cluster.waitUntilReplaced(stream, 3);

    assertThat(getClosedEnd()).isEqualTo(leader.getCopy(stream).lastPosition);
    assertThat(cluster.getTopic().getLossEpoch()).isZero();
  }

  @Test
  void lostCommitQuorumNeedsAcceptedDataLoss() {
    leader.setAlive(false);
    firstFollower.getCopy(stream).damaged = true;
    leader.declareLost(false);
    assertRecoveryWaits(true, leader, firstFollower);

    leader.declareLost(true);

    cluster.waitUntilReplaced(stream, 1);
    assertThat(getClosedEnd()).isEqualTo(secondFollower.getCopy(stream).lastPosition);
    assertThat(cluster.getTopic().getLossEpoch()).isPositive();
  }

  @Test
  void recoveryWaitsUntilMajorityHoldsLongestLog() {
    secondFollower.getCopy(stream).lastPosition += 100;
    cluster.dropsCommand = (brokerId, command) -> command.hasCopy();

    leader.setAlive(false);
    cluster.runForSeconds(3);
    assertThat(cluster.isOpen(stream)).isTrue();

    cluster.dropsCommand = (brokerId, command) -> false;
    cluster.waitUntilReplaced(stream, 1);
  }

  @Test
  void recoveryUsesAnotherMajorityIfLongestLogBecomesUnreachable() {
    long committedPosition = leader.getCopy(stream).lastPosition;
    secondFollower.getCopy(stream).lastPosition += 100;
    cluster.dropsCommand = (brokerId, command) -> command.hasCopy();
    leader.setAlive(false);
    cluster.runForSeconds(1);

    secondFollower.setAlive(false);
    leader.restartProcess();
    cluster.waitUntilReplaced(stream, 1);

    assertThat(getClosedEnd()).isEqualTo(committedPosition);
  }

  @Test
  void replyFromAnotherDiskDoesNotCount() {
    leader.setAlive(false);
    firstFollower.setAlive(false);
    cluster.runForSeconds(1);

    firstFollower.diskId++;
    long position = secondFollower.getCopy(stream).lastPosition;
    firstFollower.sendStatus(createStatus(ReplicaStatus.State.FENCED).setLastPosition(position));
    cluster.runForSeconds(3);
    assertThat(cluster.isOpen(stream)).isTrue();

    leader.restartProcess();
    cluster.waitUntilReplaced(stream, 1);
  }

  @Test
  void fencedReplicaMakesNextCoordinatorFinishRecovery() {
    cluster.replaceCoordinator();
    firstFollower.getCopy(stream).fenced = true;

    cluster.waitUntilReplaced(stream, 0.5);
  }

  @Test
  void unansweredAssignStartsRecovery() {
    cluster.dropsCommand = (brokerId, command) -> brokerId == leader.brokerId;

    cluster.awaitForcedRequest(cluster.createForceRequest(ForceOperations.Kind.SPLIT, 1));

    assertThat(cluster.getStream().getBrokerIds()).doesNotContain(leader.brokerId);
    assertThat(cluster.getTopic().getRangeCount()).isEqualTo(5);
  }

  @Test
  void busyLeaderThatItsFollowersHearSurvivesASecondOfSilence() {
    startTraffic();

    cluster.commandDelayNanos = 1_000_000_000;
    cluster.executeRequest(cluster.createForceRequest(ForceOperations.Kind.SPLIT, 4));
    leader.aliveInGossip = false;
    cluster.publishGossip();
    cluster.runForSeconds(0.9);
    leader.setAlive(true);
    cluster.commandDelayNanos = 0;
    cluster.runForSeconds(3);

    assertThat(cluster.sentCommands).noneMatch(sent -> sent.command().hasFence());
  }

  @Test
  void busyLeaderThatIsDownIsReplacedAtTheFirstSuspicion() {
    startTraffic();

    leader.setAlive(false);

    cluster.waitUntilReplaced(stream, 0.2 + EVENT_DRIVEN_SECONDS);
  }

  @Test
  void busyLeaderThatStaysDownIsReplacedWithoutASuspicion() {
    startTraffic();

    leader.aliveInGossip = false;
    cluster.publishGossip();

    cluster.waitUntilReplaced(stream, 1 + EVENT_DRIVEN_SECONDS);
  }

  @Test
  void pauseOfCoordinatorIsNotTimeout() {
    cluster.dropsCommand = (brokerId, command) -> true;
    cluster.executeRequest(cluster.createForceRequest(ForceOperations.Kind.SPLIT, 1));
    cluster.runForSeconds(0.1);

    cluster.process.pause();
    cluster.runForSeconds(20);
    cluster.dropsCommand = (brokerId, command) -> false;
    cluster.process.resume();
    cluster.runForSeconds(2);

    assertThat(cluster.isOpen(stream)).isTrue();
  }

  @Test
  void suspicionOfBothFollowersMovesLeadership() {
    firstFollower.sendStatus(createStatus(ReplicaStatus.State.LEADER_SUSPECTED));
    secondFollower.sendStatus(createStatus(ReplicaStatus.State.LEADER_SUSPECTED));

    cluster.waitUntilReplaced(stream, EVENT_DRIVEN_SECONDS);

    assertThat(cluster.getStream().getLeaderId()).isNotEqualTo(leader.brokerId);
  }

  @Test
  void suspicionOfOneFollowerReplacesThatFollower() {
    for (int i = 0; i < 50 && cluster.isOpen(stream); i++) {
      firstFollower.sendStatus(createStatus(ReplicaStatus.State.LEADER_SUSPECTED));
      cluster.runForSeconds(0.2);
    }

    assertThat(cluster.getStream().getBrokerIds())
        .startsWith(leader.brokerId)
        .doesNotContain(firstFollower.brokerId);
    assertThat(cluster.getTopic().getSealLog().getRecoveryCount()).isZero();
  }

  @Test
  void gossipThatStaysWrongCausesOneRecovery() {
    cluster.brokers.forEach(broker -> broker.aliveInGossip = false);
    cluster.publishGossip();

    cluster.runForSeconds(30);

    assertThat(cluster.getTopic().getClosedStreams()).hasSize(1);
    assertThat(cluster.getTopic().getPendingOperations()).isEmpty();
  }

  @Test
  void leaderWithoutLiveFollowersWaitsAndResumes() {
    firstFollower.setAlive(false);
    secondFollower.setAlive(false);
    cluster.runForSeconds(20);
    firstFollower.setAlive(true);
    secondFollower.setAlive(true);
    cluster.runForSeconds(20);

    assertThat(cluster.isOpen(stream)).isTrue();
  }

  @Test
  void leaderWithoutQuorumIsFencedIfFollowersLookAlive() {
    firstFollower.running = false;
    secondFollower.running = false;

    cluster.waitUntil(() -> leader.getCopy(stream).fenced, 3);
  }

  private void assertRecoveryWaits(boolean needsDataLoss, FakeBroker... awaitedBrokers) {
    cluster.runForSeconds(OUTAGE_SECONDS);
    assertThat(cluster.isOpen(stream)).isTrue();
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance());
    DiskWait wait = cluster.executeRequest(request).getHealth().getFindings(0).getWait();
    assertThat(wait.getNeedsDataLoss()).isEqualTo(needsDataLoss);
    assertThat(wait.getBrokerIdsList())
        .map(cluster.brokers::get)
        .containsExactlyInAnyOrder(awaitedBrokers);
  }

  private void startTraffic() {
    cluster.setUniformTraffic(100);
    cluster.runForSeconds(2);
  }

  private long getClosedEnd() {
    return cluster.getMetadata().findClosedStream(stream.getStreamId()).endPosition();
  }

  private ReplicaStatus.Builder createStatus(ReplicaStatus.State state) {
    return ReplicaStatus.newBuilder().setStreamId(stream.getStreamId()).setState(state);
  }
}
