package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Invariant I8. */
class OldDiskTest {
  private final TestCluster cluster = TestCluster.startFounders(3);
  private final TestBroker subject = cluster.getBroker(0);
  private final TestBroker witness = cluster.getBroker(1);
  private final TestBroker bystander = cluster.getBroker(2);
  private final long diskId = subject.identity.getDiskId();

  private static boolean hasBody(Frame frame, PeerFrame.BodyCase bodyCase) {
    return frame.type() == FrameType.PEER_CONTROL
        && Messages.parse(PeerFrame.parser(), frame.payload()).getBodyCase() == bodyCase;
  }

  private static boolean isRootMember(TestBroker broker) {
    MemberStatus status = Objects.requireNonNull(broker.node.getMemberStatus());
    return status.raftStatusesByGroup().containsKey(ClusterView.ROOT_GROUP);
  }

  /** Commits a name on the subject and the witness only, then restores the subject's older disk. */
  private void restoreSubjectAfterCommitWithWitness() {
    bystander.crash();
    cluster.waitUntilHealthy(3_000);
    SimulatedDisk.Snapshot backup = subject.disk.takeSnapshot();
    cluster.writeName(subject, "acknowledged");
    subject.crash();
    subject.disk.restoreSnapshot(backup);
  }

  @Test
  void restartKeepsDiskIdAndNeedsOneRoundTrip() {
    long incarnation = subject.identity.getIncarnation();
    subject.restartProcess();
    cluster.waitUntil(subject::isServing, 100);
    assertThat(subject.identity.getDiskId()).isEqualTo(diskId);
    assertThat(subject.identity.getIncarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void restartedBrokerNeitherVotesNorWritesNorServesUntilConfirmed() {
    restoreSubjectAfterCommitWithWitness();
    cluster.runFor(100);
    witness.crash();
    List<Frame> raftFrames = new ArrayList<>();
    cluster.network.setInterceptor(
        frame -> {
          if (frame.getSourceHost().equals(subject.host)
              && hasBody(frame, PeerFrame.BodyCase.RAFT)) {
            raftFrames.add(frame);
          }
          return FrameInterceptor.Action.DELIVER;
        });
    subject.startProcess();
    bystander.startProcess();
    long frozenCounter = subject.storage.getSyncCounter();

    // The witness refuses connections. Taking that for silence would elect a leader without it.
    cluster.runFor(25_000);
    assertThat(raftFrames).isEmpty();
    assertThat(subject.storage.getSyncCounter()).isEqualTo(frozenCounter);
    assertThat(subject.isServing()).isFalse();

    cluster.startAll();
    assertThat(subject.identity.getDiskId()).isNotEqualTo(diskId);
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void newDiskIdSurvivesRestartAndVoidsRaftState() {
    restoreSubjectAfterCommitWithWitness();
    cluster.startAll();
    long newDiskId = subject.identity.getDiskId();
    cluster.runFor(2_000);

    subject.crash();
    cluster.startAll();
    assertThat(subject.identity.getDiskId()).isEqualTo(newDiskId).isNotEqualTo(diskId);
    assertThat(cluster.getBrokerInfo(0).diskId()).isEqualTo(newDiskId);
    assertThat(subject.storage.getRecoveredStateLogNames())
        .noneMatch(name -> name.contains(Long.toHexString(diskId)));
    witness.crash();
    cluster.waitUntilHealthy(3_000);
    assertThat(cluster.readNames(subject)).containsExactly("acknowledged");
  }

  @Test
  void wipedPeerDoesNotCountAgainstTheMajorityOfWitnesses() {
    TestCluster four = TestCluster.startFounders(4);
    List.of(0, 1, 3).forEach(id -> four.getBroker(id).crash());
    four.getBroker(1).disk.wipe();

    four.getBroker(1).startProcess();
    four.getBroker(0).startProcess();

    four.runFor(25_000);
    assertThat(four.getBroker(0).isServing()).isFalse();
    four.waitUntil(four.getBroker(0)::isServing, 10_000);
  }

  @Test
  void counterFromDataPlaneReachesOthersByGossip() {
    subject.crash();
    witness.controlPlane.observeSyncCounter(subject.identity, subject.storage.getSyncCounter() + 1);
    cluster.runFor(1_500);
    cluster.isolate(witness);

    // A write without the witness's answer means that the bystander's was enough to decide.
    subject.startProcess();
    long frozenCounter = subject.storage.getSyncCounter();
    cluster.waitUntil(() -> subject.storage.getSyncCounter() > frozenCounter, 1_000);
    cluster.network.heal();
    cluster.waitUntilHealthy(10_000);
    assertThat(subject.identity.getDiskId()).isNotEqualTo(diskId);
  }

  @Test
  void backupFromBeforeFormationIsDetected() {
    cluster.brokers.forEach(TestBroker::crash);
    cluster.brokers.forEach(broker -> broker.disk.wipe());
    subject.startProcess();
    cluster.runFor(100);
    SimulatedDisk.Snapshot backup = subject.disk.takeSnapshot();
    cluster.startAll();
    long foundingDiskId = subject.identity.getDiskId();

    subject.crash();
    subject.disk.restoreSnapshot(backup);
    cluster.startAll();
    assertThat(subject.storage.getDiskId()).isEqualTo(foundingDiskId);
    assertThat(subject.identity.getDiskId()).isNotEqualTo(foundingDiskId);
  }

  @Test
  void replacedDiskDoesNotReturnUnderItsId() {
    subject.crash();
    SimulatedDisk.Snapshot original = subject.disk.takeSnapshot();
    subject.disk.wipe();
    cluster.startAll();
    subject.crash();
    subject.disk.restoreSnapshot(original);
    cluster.startAll();
    assertThat(subject.identity.getDiskId()).isNotEqualTo(diskId);
  }

  @Test
  void twoRestartedBrokersConfirmEachOtherAtOnce() {
    subject.crash();
    witness.crash();
    cluster.runFor(3_000);
    subject.startProcess();
    witness.startProcess();
    cluster.waitUntil(() -> subject.isServing() && witness.isServing(), 300);
    cluster.waitUntilHealthy(1_500);
  }

  @Test
  void majorityConfirmsOnceTheRestHaveBeenSilentForTheTimeout() {
    cluster.brokers.forEach(TestBroker::losePower);
    subject.startProcess();
    witness.startProcess();
    cluster.runFor(29_000);
    assertThat(cluster.brokers).noneMatch(TestBroker::isServing);
    cluster.waitUntilHealthy(3_000);
  }

  @Test
  void rootMajorityConfirmsAfterHalfOfTheBrokersAreDestroyed() {
    TestCluster four = TestCluster.startFounders(4);
    List<TestBroker> survivors =
        four.brokers.stream().filter(OldDiskTest::isRootMember).limit(2).toList();
    four.brokers.stream()
        .filter(broker -> !survivors.contains(broker))
        .forEach(TestBroker::losePower);
    TestBroker restarted = survivors.getFirst();
    long restartedDiskId = restarted.identity.getDiskId();

    restarted.restartProcess();

    four.runFor(25_000);
    assertThat(restarted.isServing()).isFalse();
    four.waitUntil(restarted::isServing, 10_000);
    assertThat(restarted.identity.getDiskId()).isEqualTo(restartedDiskId);
  }

  @Test
  void minorityNeverConfirms() {
    cluster.brokers.forEach(TestBroker::crash);
    subject.startProcess();
    cluster.runFor(120_000);
    assertThat(subject.isServing()).isFalse();
  }

  @Test
  void silenceThatPeersObservedCountsTowardTheTimeout() {
    bystander.crash();
    subject.crash();
    cluster.runFor(25_000);
    subject.startProcess();
    cluster.runFor(4_000);
    assertThat(subject.isServing()).isFalse();
    cluster.waitUntil(subject::isServing, 3_000);
  }

  @Test
  void absentBrokerDoesNotDelayRestartOfWholeCluster() {
    bystander.losePower();
    cluster.runFor(35_000);
    subject.losePower();
    witness.losePower();
    subject.startProcess();
    witness.startProcess();
    cluster.waitUntilHealthy(3_000);

    // Once it is back, it is a witness again.
    cluster.startAll();
    cluster.runFor(1_000);
    bystander.crash();
    subject.restartProcess();
    cluster.runFor(10_000);
    assertThat(subject.isServing()).isFalse();
  }

  @Test
  void witnessMissingFromTheCachedRegistryIsAsked() {
    subject.crash();
    TestBroker joiner = cluster.addBroker(3);
    joiner.startProcess();
    cluster.waitUntilHealthy(5_000);
    joiner.controlPlane.observeSyncCounter(subject.identity, subject.storage.getSyncCounter() + 1);
    joiner.process.pause();

    subject.startProcess();
    cluster.runFor(5_000);
    assertThat(subject.isServing()).isFalse();
    joiner.process.resume();
    cluster.waitUntilHealthy(5_000);
    assertThat(subject.identity.getDiskId()).isNotEqualTo(diskId);
  }
}
