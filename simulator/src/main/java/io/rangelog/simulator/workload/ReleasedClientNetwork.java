package io.rangelog.simulator.workload;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.function.Function;

/**
 * Hides a group's instance ID from a client that acts as an earlier release. That release's parser
 * discards the field, while this release's code would send it back.
 */
record ReleasedClientNetwork(Network network) implements Network {
  @Override
  public Connection connect(
      EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
    return network.connect(loop, address, hello, new Handler(network, handler));
  }

  @Override
  public void listen(String address, Function<Hello, Admission> acceptor) {
    network.listen(address, acceptor);
  }

  @Override
  public int getMaxWireVersion() {
    return network.getMaxWireVersion();
  }

  private record Handler(Network network, ConnectionHandler client) implements ConnectionHandler {
    @Override
    public void onOpen() {
      client.onOpen();
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      boolean hidesFields =
          type == FrameType.CONTROL_RESPONSE && network.getMaxWireVersion() < WireVersion.V0_4;
      client.onFrame(type, hidesFields ? removeInstanceId(payload) : payload);
    }

    @Override
    public void onPartialFrame() {
      client.onPartialFrame();
    }

    @Override
    public void onClose(Failure failure) {
      client.onClose(failure);
    }

    private static byte[] removeInstanceId(byte[] payload) {
      ControlResponse.Builder response =
          Messages.parse(ControlResponse.parser(), payload).toBuilder();
      if (response.getGroupResponse().hasAssignment()) {
        response.getGroupResponseBuilder().getAssignmentBuilder().clearInstanceId();
      }
      return response.build().toByteArray();
    }
  }
}
