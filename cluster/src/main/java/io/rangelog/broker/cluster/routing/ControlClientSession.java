package io.rangelog.broker.cluster.routing;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One CLIENT_CONTROL connection. It stops reading while too many requests are unanswered. */
public final class ControlClientSession implements ConnectionHandler {
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Connection connection;
  private final BiConsumer<ControlRequest, Consumer<ControlResponse>> router;
  private int inFlightCount;
  private boolean closed;

  /**
   * Creates the handler of {@code connection}.
   *
   * @param router answers each request exactly once
   */
  public ControlClientSession(
      Connection connection, BiConsumer<ControlRequest, Consumer<ControlResponse>> router) {
    this.connection = connection;
    this.router = router;
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type == FrameType.HEARTBEAT) {
      return;
    }
    if (type != FrameType.CONTROL_REQUEST) {
      throw new MalformedDataException("frame type " + type + " on a CLIENT_CONTROL connection");
    }
    ControlRequest request =
        Messages.parseRequest(ControlRequest.parser(), ControlRequest.getDescriptor(), payload);
    long requestId = request.getRequestId();
    if (++inFlightCount == Limits.MAX_UNANSWERED_CONTROL_REQUESTS) {
      connection.setReadEnabled(false);
    }
    router.accept(request, response -> sendResponse(requestId, response));
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
  }

  private void sendResponse(long requestId, ControlResponse response) {
    if (closed) {
      return;
    }
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      // The client does not read its responses.
      closed = true;
      connection.close();
      return;
    }
    connection.send(
        FrameType.CONTROL_RESPONSE, response.toBuilder().setRequestId(requestId).build());
    if (inFlightCount-- == Limits.MAX_UNANSWERED_CONTROL_REQUESTS) {
      connection.setReadEnabled(true);
    }
  }
}
