package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.cluster.registry.FeatureRules;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.FinalizeUpgrade;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalizationTest {
  private final TestCluster cluster = new TestCluster(1, 5, 1, TestCluster.SHORT_TIMEOUTS);
  private final TestBroker first = cluster.getBroker(0);
  private final TestBroker last = cluster.getBroker(4);

  @Test
  void newClusterStartsAtTheNewestVersion() {
    cluster.startAll();

    assertThat(cluster.getStatus(last).getFeatureVersion()).isEqualTo("0.4");
    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.4");
  }

  @Test
  void oldBrokerPreventsTheFinalizationUntilItIsUpgraded() {
    startWithOneOldFounder();
    assertThat(finalizeUpgrade().getFailure().getMessage())
        .contains("brokers [4] run an older release");

    restartLastBroker(WireVersion.CURRENT);
    waitForRelease("0.4");
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.3");
    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.4");

    cluster.brokers.forEach(TestBroker::crash);
    cluster.startAll().waitForStatus(status -> status.getFeatureVersion().equals("0.4"), 1_000);
  }

  @Test
  void brokerRefusesADirectoryOfFeatureVersion02AndLeavesItToItsRelease() {
    startOnRelease02();
    restartLastBroker(WireVersion.CURRENT);

    assertThatThrownBy(() -> cluster.runFor(1_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContainingAll("feature version 0.2", "finalize-upgrade", "--offline-upgrade");

    restartLastBroker(WireVersion.V0_2);
    cluster.waitUntilHealthy(5_000);
    assertThat(cluster.getStatus(last).getFeatureVersion()).isEqualTo("0.2");
  }

  @Test
  void newBrokerRefusesToJoinAClusterOfFeatureVersion02() {
    startOnRelease02();

    cluster.addBroker(5).startProcess();

    assertThatThrownBy(() -> cluster.runFor(10_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("feature version 0.2");
  }

  @Test
  void offlineUpgradeRaisesFeatureVersion02ForGood() {
    startOnRelease02();

    restartAllBrokers(/* isOfflineUpgrade= */ true);
    assertThat(cluster.callBroker(last, createRequestOfPreviousRelease()).getFailure().getCode())
        .isNotEqualTo(StatusCode.UNSUPPORTED_VERSION);
    cluster.waitForStatus(status -> status.getFeatureVersion().equals("0.3"), 5_000);

    restartAllBrokers(/* isOfflineUpgrade= */ false);
    cluster.addBroker(5).startProcess();
    cluster.waitForStatus(status -> status.getBrokersCount() == 6, 10_000);
    cluster.runFor(5_000);
    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.4");
  }

  @Test
  void offlineUpgradeDoesNotFinalizeFeatureVersion03() {
    startUpgraded();

    restartAllBrokers(/* isOfflineUpgrade= */ true);
    cluster.runFor(5_000);

    restartLastBroker(WireVersion.V0_3);
    waitForRelease("0.3");
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.3");
  }

  @Test
  void nestedFieldThatNeedsTheFinalizationIsRefusedUntilThen() {
    startUpgraded();
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    request.getGroupRequestBuilder().getJoinBuilder().setInstanceId(1);
    assertThat(cluster.callBroker(last, request).getFailure().getMessage())
        .contains("rangelog cluster finalize-upgrade");

    finalizeUpgrade();

    assertThat(cluster.callBroker(last, request).getFailure().getCode())
        .isNotEqualTo(StatusCode.UNSUPPORTED_VERSION);
  }

  @Test
  void occurrenceOfARestoreWaitsForTheFinalization() {
    startUpgraded();
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request.getRestoreFromArchiveBuilder().setOccurrence(RestoreFromArchive.Occurrence.FIRST);

    assertThat(cluster.callBroker(last, request).getFailure().getCode())
        .isEqualTo(StatusCode.UNSUPPORTED_VERSION);
  }

  @Test
  void featureOfThePreviousReleaseDoesNotWaitForTheFinalization() {
    startUpgraded();

    assertThat(cluster.callBroker(last, createRequestOfPreviousRelease()).getFailure().getCode())
        .isNotEqualTo(StatusCode.UNSUPPORTED_VERSION);
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.3");
  }

  @Test
  void registryLeaderOfThePreviousReleaseDoesNotReportAFinalization() {
    ControlResponse response = ControlResponse.newBuilder().setFeatureVersion("0.3").build();

    assertThat(FeatureRules.checkFinalizationResponse(response).getFailure().getMessage())
        .contains("runs an older release");
  }

  @Test
  void rollbackThatNoHintShowsYetPreventsTheFinalization() {
    startUpgraded();

    cluster.isolate(last);
    restartLastBroker(WireVersion.V0_3);

    assertThat(finalizeUpgrade().getFailure().getMessage())
        .contains("brokers [4] have not confirmed");
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.3");
  }

  @Test
  void stoppedBrokerPreventsTheFinalizationUntilItIsDeclaredLost() {
    startUpgraded();
    last.crash();
    cluster.waitUntilHealthy(5_000);
    assertThat(cluster.getStatus(first).getBrokers(4).getRelease()).isEmpty();
    assertThat(finalizeUpgrade().getFailure().getCode()).isEqualTo(StatusCode.UNSUPPORTED_VERSION);

    cluster.runFor(4_000);
    assertThat(cluster.declareLost(first, 4, false).hasBrokerLost()).isTrue();

    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.4");
  }

  @Test
  void noBrokerIsPreparedWhileAnotherIsKnownToBeDown() {
    startUpgraded();
    last.crash();
    cluster.waitUntilHealthy(5_000);
    long startNanos = cluster.scheduler.getNowNanos();

    assertThat(finalizeUpgrade().getFailure().getMessage())
        .contains("brokers [4] have not confirmed");

    // An attempt keeps the brokers prepared for 4 s.
    assertThat(cluster.scheduler.getNowNanos() - startNanos).isLessThan(100_000_000);
  }

  @Test
  void decommissionedOldBrokerIsIgnoredAndThenDisconnected() {
    startWithOneOldFounder();
    for (BrokerMode mode : List.of(BrokerMode.DECOMMISSIONING, BrokerMode.DECOMMISSIONED)) {
      ControlRequest.Builder request = ControlRequest.newBuilder();
      request.getSetBrokerModeBuilder().setBrokerId(4).setMode(mode);
      assertThat(cluster.callBroker(first, request).getBrokerMode()).isEqualTo(mode);
      cluster.runFor(10_000);
    }

    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.4");

    cluster.runFor(10_000);
    assertThat(cluster.getStatus(first).getBrokersList()).hasSize(4);
  }

  @Test
  void oldBrokerCannotJoinAFinalizedCluster() {
    cluster.startAll();
    TestBroker joiner = cluster.addBroker(5);
    joiner.maxWireVersion = WireVersion.V0_3;

    joiner.startProcess();
    cluster.runFor(10_000);

    assertThat(joiner.node.getClusterId()).isZero();
  }

  private static ControlRequest.Builder createRequestOfPreviousRelease() {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    request.getGroupRequestBuilder().getWatchBuilder();
    return request;
  }

  private void startOnRelease02() {
    cluster.brokers.forEach(broker -> broker.maxWireVersion = WireVersion.V0_2);
    cluster.startAll();
  }

  private void restartAllBrokers(boolean isOfflineUpgrade) {
    for (TestBroker broker : cluster.brokers) {
      broker.crash();
      broker.maxWireVersion = WireVersion.CURRENT;
      broker.config = broker.config.withOfflineUpgrade(isOfflineUpgrade);
    }
    cluster.startAll();
  }

  private void startWithOneOldFounder() {
    last.maxWireVersion = WireVersion.V0_3;
    cluster.startAll();
    waitForRelease("0.3");
  }

  private void startUpgraded() {
    startWithOneOldFounder();
    restartLastBroker(WireVersion.CURRENT);
    waitForRelease("0.4");
    cluster.runFor(5_000);
  }

  private void waitForRelease(String release) {
    cluster.waitForStatus(status -> status.getBrokers(4).getRelease().equals(release), 5_000);
  }

  private void restartLastBroker(int maxWireVersion) {
    last.crash();
    last.maxWireVersion = maxWireVersion;
    last.startProcess();
  }

  private ControlResponse finalizeUpgrade() {
    return cluster.callBroker(
        first,
        ControlRequest.newBuilder().setFinalizeUpgrade(FinalizeUpgrade.getDefaultInstance()));
  }
}
