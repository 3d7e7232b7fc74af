package io.rangelog.broker.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.proto.GroupMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FrameChannelTest {
  private static final ByteString MEBIBYTE = ByteString.copyFrom(new byte[1 << 20]);

  /** The peer reads nothing. */
  private static final class StalledConnection implements Connection {
    long queuedBytes;
    long sharedLimitBytes = Long.MAX_VALUE;

    @Override
    public void send(FrameType type, byte[] array, int offset, int length) {
      queuedBytes += length;
    }

    @Override
    public int getWireVersion() {
      return WireVersion.CURRENT;
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public long computeQueueLimit(long ownLimitBytes) {
      return Math.min(ownLimitBytes, sharedLimitBytes);
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }

  static List<PeerFrame> createClientFrames() {
    PeerFrame response =
        PeerFrame.newBuilder()
            .setPadding(MEBIBYTE)
            .setControlResponse(ControlResponse.getDefaultInstance())
            .build();
    PeerFrame.Builder request = PeerFrame.newBuilder().setPadding(MEBIBYTE);
    request.getLeaderMessageBuilder().setRequest(ControlRequest.getDefaultInstance());
    PeerFrame.Builder relayed = PeerFrame.newBuilder();
    relayed.getRelayedBuilder().setFrame(response);
    return List.of(response, request.build(), relayed.build());
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createClientFrames")
  void clientTrafficLeavesRaftMessagesTheirOwnAllowance(PeerFrame clientFrame) {
    StalledConnection connection = new StalledConnection();
    FrameChannel channel = new FrameChannel(createLocalBroker(), connection);
    PeerFrame raftFrame =
        PeerFrame.newBuilder().setRaft(GroupMessage.newBuilder().setPayload(MEBIBYTE)).build();

    for (int index = 0; index < 20; index++) {
      channel.send(clientFrame);
    }
    assertThat(connection.queuedBytes >> 20).isEqualTo(8);
    for (int index = 0; index < 20; index++) {
      channel.send(raftFrame);
    }

    assertThat(connection.queuedBytes >> 20).isEqualTo(16);
  }

  @Test
  void queueStopsAtTheLimitThatOtherPeersLeave() {
    StalledConnection connection = new StalledConnection();
    connection.sharedLimitBytes = 2 << 20;
    FrameChannel channel = new FrameChannel(createLocalBroker(), connection);

    for (int index = 0; index < 20; index++) {
      channel.send(createClientFrames().getFirst());
    }

    assertThat(connection.queuedBytes >> 20).isEqualTo(2);
  }

  private static LocalBroker createLocalBroker() {
    Scheduler scheduler = new Scheduler(1);
    EventLoop loop = scheduler.createProcess("broker").createLoop("control");
    return new LocalBroker(
        ClusterConfig.createDefault(0, "rack", "broker:7400", List.of("broker:7400")),
        loop,
        LogStorage.open(
            StorageConfig.createForSimulation(16),
            new SimulatedDisk(scheduler.splitRandom()).mount(loop, Assertions::fail),
            loop),
        new PeerTrafficMeter(),
        new ClusterClock(),
        new FeatureGate(FeatureVersion.NEWEST));
  }
}
