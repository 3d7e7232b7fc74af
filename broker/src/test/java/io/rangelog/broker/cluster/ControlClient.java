package io.rangelog.broker.cluster;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.ArrayList;
import java.util.List;

/** One CLIENT_CONTROL connection that records its responses. */
final class ControlClient implements ConnectionHandler {
  private final EventLoop loop;
  private Connection connection;
  final List<ControlResponse> responses = new ArrayList<>();
  boolean closed;

  ControlClient(EventLoop loop, Network network, String address) {
    this(loop, network, address, Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONTROL).build());
  }

  ControlClient(EventLoop loop, Network network, String address, Hello hello) {
    this.loop = loop;
    loop.execute(() -> connection = network.connect(loop, address, hello, this));
  }

  void sendRequest(ControlRequest.Builder request) {
    sendFrame(FrameType.CONTROL_REQUEST, request.build().toByteArray());
  }

  void sendFrame(FrameType type, byte[] payload) {
    loop.execute(() -> connection.send(type, payload));
  }

  void close() {
    loop.execute(() -> connection.close());
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    responses.add(Messages.parse(ControlResponse.parser(), payload));
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
  }
}
