package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.rangelog.broker.cluster.registry.FeatureRules;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.Common;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.FinalizeUpgrade;
import io.rangelog.protocol.proto.StatusCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FinalizationTest {
  private final TestCluster cluster = new TestCluster(1, 5, 1, TestCluster.SHORT_TIMEOUTS);
  private final TestBroker first = cluster.getBroker(0);
  private final TestBroker last = cluster.getBroker(4);

  @Test
  void newClusterStartsAtTheNewestVersion() {
    cluster.startAll();

    assertThat(cluster.getStatus(last).getFeatureVersion()).isEqualTo("0.5");
    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.5");
  }

  @Test
  void oldBrokerPreventsTheFinalizationUntilItIsUpgraded() {
    startWithOneOldFounder();
    assertThat(finalizeUpgrade().getFailure().getMessage())
        .contains("brokers [4] run an older release");

    restartLastBroker(WireVersion.CURRENT);
    waitForRelease("0.5");
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.4");
    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.5");

    cluster.brokers.forEach(TestBroker::crash);
    cluster.startAll().waitForStatus(status -> status.getFeatureVersion().equals("0.5"), 1_000);
  }

  @Test
  void brokerRefusesADirectoryOfFeatureVersion03AndLeavesItToItsRelease() {
    startOnRelease03();
    restartLastBroker(WireVersion.CURRENT);

    assertThatThrownBy(() -> cluster.runFor(1_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContainingAll("feature version 0.3", "finalize-upgrade", "--offline-upgrade");

    restartLastBroker(WireVersion.V0_3);
    cluster.waitUntilHealthy(5_000);
    assertThat(cluster.getStatus(last).getFeatureVersion()).isEqualTo("0.3");
  }

  @Test
  void newBrokerCannotJoinBrokersOfRelease03() {
    startOnRelease03();
    TestBroker joiner = cluster.addBroker(5);

    joiner.startProcess();
    cluster.runFor(10_000);

    assertThat(joiner.closeFailures)
        .singleElement()
        .returns(StatusCode.UNSUPPORTED_VERSION, Failure::getCode)
        .extracting(Failure::getMessage)
        .isEqualTo(
            "protocol versions 5 to 6 were offered, but the broker supports 4 to 4: upgrade the"
                + " broker");
    assertThat(joiner.node.getClusterId()).isZero();
    assertThat(cluster.getStatus(first).getBrokersList()).hasSize(5);
  }

  @Test
  void offlineUpgradeRaisesFeatureVersion03ForGood() {
    startOnRelease03();

    restartAllBrokers(/* isOfflineUpgrade= */ true);
    assertThat(cluster.callBroker(last, createRequestOfPreviousRelease()).getFailure().getCode())
        .isNotEqualTo(StatusCode.UNSUPPORTED_VERSION);
    cluster.waitForStatus(status -> status.getFeatureVersion().equals("0.4"), 5_000);

    restartAllBrokers(/* isOfflineUpgrade= */ false);
    cluster.addBroker(5).startProcess();
    cluster.waitForStatus(status -> status.getBrokersCount() == 6, 10_000);
    cluster.runFor(5_000);
    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.5");
  }

  @Test
  void offlineUpgradeDoesNotFinalizeFeatureVersion04() {
    startUpgraded();

    restartAllBrokers(/* isOfflineUpgrade= */ true);
    cluster.runFor(5_000);

    restartLastBroker(WireVersion.V0_4);
    waitForRelease("0.4");
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.4");
  }

  @Test
  void eachFieldThatNeedsTheFinalizationIsRefusedUntilThen() {
    startUpgraded();
    List<Message> messages = listFinalizedFields(ControlRequest.getDefaultInstance(), Set.of());
    assertThat(messages)
        .map(FinalizationTest::formatFieldPath)
        .containsExactlyInAnyOrder(
            "list_uploads",
            "locate_key",
            "create_topic.settings.compression",
            "alter_topic.settings.compression",
            "group_request.join.further_inputs",
            "group_request.heartbeat.outbox",
            "group_request.heartbeat.reported_loss_number",
            "group_request.heartbeat.further_inputs",
            "group_request.reset.further_inputs",
            "group_request.skip.input_topic",
            "group_request.open_outbox",
            "group_request.discard_output",
            "group_request.get_staging_position");
    List<ControlRequest.Builder> requests =
        messages.stream()
            .map(request -> ((ControlRequest) request).toBuilder().setTopicName("parcels"))
            .toList();
    assertThat(requests)
        .allSatisfy(
            request ->
                assertThat(cluster.callBroker(last, request).getFailure().getMessage())
                    .contains("rangelog cluster finalize-upgrade"));

    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.5");

    assertThat(requests)
        .allSatisfy(
            request ->
                assertThat(cluster.callBroker(last, request).getFailure().getCode())
                    .isNotEqualTo(StatusCode.UNSUPPORTED_VERSION));
  }

  @Test
  void featureOfThePreviousReleaseDoesNotWaitForTheFinalization() {
    startUpgraded();

    assertThat(cluster.callBroker(last, createRequestOfPreviousRelease()).getFailure().getCode())
        .isNotEqualTo(StatusCode.UNSUPPORTED_VERSION);
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.4");
  }

  @Test
  void registryLeaderOfThePreviousReleaseDoesNotReportAFinalization() {
    ControlResponse response = ControlResponse.newBuilder().setFeatureVersion("0.4").build();

    assertThat(FeatureRules.checkFinalizationResponse(response).getFailure().getMessage())
        .contains("runs an older release");
  }

  @Test
  void rollbackThatNoHintShowsYetPreventsTheFinalization() {
    startUpgraded();

    cluster.isolate(last);
    restartLastBroker(WireVersion.V0_4);

    assertThat(finalizeUpgrade().getFailure().getMessage())
        .contains("brokers [4] have not confirmed");
    assertThat(cluster.getStatus(first).getFeatureVersion()).isEqualTo("0.4");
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

    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.5");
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

    assertThat(finalizeUpgrade().getFeatureVersion()).isEqualTo("0.5");

    cluster.runFor(10_000);
    assertThat(cluster.getStatus(first).getBrokersList()).hasSize(4);
  }

  @Test
  void oldBrokerCannotJoinAFinalizedCluster() {
    cluster.startAll();
    TestBroker joiner = cluster.addBroker(5);
    joiner.maxWireVersion = WireVersion.V0_4;

    joiner.startProcess();
    cluster.runFor(10_000);

    assertThat(joiner.node.getClusterId()).isZero();
  }

  private static ControlRequest.Builder createRequestOfPreviousRelease() {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    request.getGroupRequestBuilder().getJoinBuilder().setInstanceId(1);
    return request;
  }

  /** Returns a message for each field with the option, at any depth, in which only it is set. */
  private static List<Message> listFinalizedFields(Message empty, Set<Descriptor> enclosingTypes) {
    Set<Descriptor> types = new HashSet<>(enclosingTypes);
    List<Message> messages = new ArrayList<>();
    if (!types.add(empty.getDescriptorForType())) {
      return messages;
    }
    for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
      List<?> values = List.of();
      if (field.getOptions().hasExtension(Common.needsFinalization)) {
        values = List.of(createValue(empty, field));
      } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        values = listFinalizedFields((Message) createValue(empty, field), types);
      }
      for (Object value : values) {
        messages.add(
            empty.toBuilder().setField(field, field.isRepeated() ? List.of(value) : value).build());
      }
    }
    return messages;
  }

  /** Returns the names of the nested fields of a message of {@link #listFinalizedFields}. */
  private static String formatFieldPath(Message message) {
    FieldDescriptor field = message.getAllFields().keySet().iterator().next();
    if (field.getOptions().hasExtension(Common.needsFinalization)) {
      return field.getName();
    }
    Object value =
        field.isRepeated() ? message.getRepeatedField(field, 0) : message.getField(field);
    return field.getName() + "." + formatFieldPath((Message) value);
  }

  private static Object createValue(Message parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> 1;
      case LONG -> 1L;
      case FLOAT -> 1f;
      case DOUBLE -> 1d;
      case BOOLEAN -> true;
      case STRING -> "value";
      case BYTE_STRING -> ByteString.copyFromUtf8("value");
      case ENUM -> field.getEnumType().getValues().getLast();
      case MESSAGE -> parent.toBuilder().newBuilderForField(field).build();
    };
  }

  private void startOnRelease03() {
    cluster.clientProcess.setMaxWireVersion(WireVersion.V0_3);
    cluster.brokers.forEach(broker -> broker.maxWireVersion = WireVersion.V0_3);
    cluster.startAll();
  }

  private void restartAllBrokers(boolean isOfflineUpgrade) {
    cluster.clientProcess.setMaxWireVersion(WireVersion.CURRENT);
    for (TestBroker broker : cluster.brokers) {
      broker.crash();
      broker.maxWireVersion = WireVersion.CURRENT;
      broker.config = broker.config.withOfflineUpgrade(isOfflineUpgrade);
    }
    cluster.startAll();
  }

  private void startWithOneOldFounder() {
    last.maxWireVersion = WireVersion.V0_4;
    cluster.startAll();
    waitForRelease("0.4");
  }

  private void startUpgraded() {
    startWithOneOldFounder();
    restartLastBroker(WireVersion.CURRENT);
    waitForRelease("0.5");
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
