package io.rangelog.bench.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.scenario.SealStep;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProxyStepDetectorTest {
  private static final long STREAM_ID = 7;
  private static final Operation SPLIT =
      Operation.newBuilder()
          .setOperationId(3)
          .setSplitOrMerge(Operation.SplitOrMerge.newBuilder().addRangeFirsts(0).addRangeFirsts(8))
          .build();

  private final List<StepOccurrence> occurrences = new ArrayList<>();
  private final ProxyStepDetector detector = new ProxyStepDetector(occurrences::add);

  @Test
  void reportsEachStepOfRepeatedMessagesOnce() {
    sendAssign(1, List.of(SPLIT));
    sendReports(
        StreamReports.newBuilder()
            .addLeaderStatuses(
                LeaderStatus.newBuilder()
                    .setStreamId(STREAM_ID)
                    .addCompletions(LeaderStatus.Completion.newBuilder().setOperationId(3))));
    sendAssign(2, List.of());
    sendAssign(1, List.of(SPLIT));

    assertThat(occurrences)
        .extracting(StepOccurrence::step)
        .containsExactly(SealStep.SPLIT_ASSIGN, SealStep.SPLIT_REPORT, SealStep.SPLIT_SEALED);
    assertThat(occurrences.getFirst().replicaIndexes()).containsExactly(2, 0);
  }

  @Test
  void reportsRecoveryStepsOnlyAfterFence() {
    StreamReports.Builder fenced =
        StreamReports.newBuilder()
            .addReplicaStatuses(
                ReplicaStatus.newBuilder()
                    .setStreamId(STREAM_ID)
                    .setState(ReplicaStatus.State.FENCED));
    sendAssign(1, List.of());
    sendReports(fenced);
    sendCommand(StreamCommand.newBuilder().setFence(StreamCommand.Fence.getDefaultInstance()));
    sendReports(fenced);
    sendCommand(StreamCommand.newBuilder().setClose(StreamCommand.Close.getDefaultInstance()));
    sendCommand(StreamCommand.newBuilder().setCopy(StreamCommand.Copy.getDefaultInstance()));

    assertThat(occurrences)
        .extracting(StepOccurrence::step)
        .containsExactly(
            SealStep.RECOVERY_FENCE, SealStep.RECOVERY_FENCED, SealStep.RECOVERY_CLOSE);
  }

  private void sendAssign(long version, List<Operation> operations) {
    sendCommand(
        StreamCommand.newBuilder()
            .setAssign(
                StreamCommand.Assign.newBuilder()
                    .setVersion(version)
                    .addAllOperations(operations)));
  }

  private void sendCommand(StreamCommand.Builder command) {
    StreamDescriptor.Builder stream = StreamDescriptor.newBuilder().setStreamId(STREAM_ID);
    for (int brokerId : List.of(2, 0)) {
      stream.addReplicas(
          Replica.newBuilder().setEndpoint(BrokerEndpoint.newBuilder().setBrokerId(brokerId)));
    }
    sendTwice(
        PeerFrame.newBuilder()
            .setStreamCommands(StreamCommands.newBuilder().addCommands(command.setStream(stream))));
  }

  private void sendReports(StreamReports.Builder reports) {
    sendTwice(
        PeerFrame.newBuilder().setLeaderMessage(LeaderMessage.newBuilder().setReports(reports)));
  }

  private void sendTwice(PeerFrame.Builder message) {
    ProxiedFrame frame = new ProxiedFrame(FrameType.PEER_CONTROL, message.build().toByteArray());
    detector.inspectFrame(frame);
    detector.inspectFrame(frame);
  }
}
