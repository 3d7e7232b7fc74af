package io.rangelog.broker.cluster;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Asks one peer, without a storage, whether all keys, history and metadata are available without
 * this broker.
 */
final class RedundancyQuery implements ConnectionHandler {
  private static final long TIMEOUT_NANOS = 15_000_000_000L;
  private static final List<Finding.Kind> UNAVAILABLE_KINDS =
      List.of(
          Finding.Kind.KEYS_UNAVAILABLE,
          Finding.Kind.HISTORY_UNAVAILABLE,
          Finding.Kind.METADATA_UNAVAILABLE);

  private final Consumer<Optional<String>> callback;
  private final Connection connection;
  private final EventLoop.Timer timeout;
  private int pendingRequestCount;

  /** {@code callback} runs once on {@code loop}, with the reason unless the answer is yes. */
  RedundancyQuery(
      ClusterConfig config,
      EventLoop loop,
      Network network,
      String address,
      Consumer<Optional<String>> callback) {
    this.callback = callback;
    Hello hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.PEER_REQUESTS)
            .setClusterId(config.clusterId())
            .build();
    this.connection = network.connect(loop, address, hello, this);
    this.timeout = loop.schedule(TIMEOUT_NANOS, () -> finishQuery(Optional.of("no response")));
    sendRequest(GetHealth.newBuilder().addBrokerIds(config.brokerId()));
    // That report omits the streams that no longer list this broker, whose copy may be the last.
    sendRequest(GetHealth.newBuilder());
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type != FrameType.CONTROL_RESPONSE) {
      return;
    }
    ControlResponse response = Messages.parse(ControlResponse.parser(), payload);
    Optional<String> reason =
        response.hasHealth()
            ? response.getHealth().getFindingsList().stream()
                .map(Finding::getKind)
                .filter(UNAVAILABLE_KINDS::contains)
                .map(kind -> "health reports " + kind)
                .findFirst()
            : Optional.of(response.getFailure().getMessage());
    if (reason.isPresent() || --pendingRequestCount == 0) {
      finishQuery(reason);
    }
  }

  @Override
  public void onClose(Failure failure) {
    finishQuery(Optional.of(failure.getMessage()));
  }

  private void sendRequest(GetHealth.Builder request) {
    connection.send(
        FrameType.CONTROL_REQUEST,
        ControlRequest.newBuilder()
            .setRequestId(++pendingRequestCount)
            .setGetHealth(request)
            .build());
  }

  private void finishQuery(Optional<String> reason) {
    timeout.cancel();
    connection.close();
    callback.accept(reason);
  }
}
