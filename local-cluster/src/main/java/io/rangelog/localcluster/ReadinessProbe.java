package io.rangelog.localcluster;

import io.rangelog.client.ClientSecurity;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.InitCluster;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.runtime.netty.TlsContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Asks one specific broker for its view of the cluster. The client cannot do that: it fails over to
 * other brokers, whose view may predate a restart.
 */
final class ReadinessProbe implements AutoCloseable {
  private static final long RESPONSE_TIMEOUT_SECONDS = 2;
  private static final ControlRequest STATUS_REQUEST =
      ControlRequest.newBuilder()
          .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
          .build();

  private final Hello hello;
  private final NettyRuntime runtime;
  private final EventLoop loop;
  private long clusterId;

  /** Creates a probe that accepts only brokers of {@code clusterId}, unless that is NONE. */
  ReadinessProbe(ClientSecurity security, long clusterId) {
    this.clusterId = clusterId;
    hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.CLIENT_CONTROL)
            .setToken(security.token())
            .build();
    runtime =
        new NettyRuntime(
            "readiness",
            error -> LoggerFactory.getLogger(ReadinessProbe.class).error("Probe failed", error),
            security.tls() ? TlsContext.createForClient(security.caFile()) : null,
            ClientLimits.createDefault());
    loop = runtime.createLoop("probe");
  }

  /** Returns the expected cluster ID or, if there was none, the first that a broker reported. */
  long getClusterId() {
    return clusterId;
  }

  /** Asks a seed to form the cluster. Returns why it has none yet, or nothing if it has. */
  Optional<String> requestFormation(String address) {
    ControlResponse response =
        sendRequest(
            address,
            ControlRequest.newBuilder()
                .setInitCluster(InitCluster.newBuilder().setClusterId(clusterId))
                .build());
    return response.hasFailure()
        ? Optional.of(response.getFailure().getMessage())
        : Optional.empty();
  }

  /**
   * Returns why the broker at {@code address} is not ready, or nothing if it is.
   *
   * @throws IOException if only an operator can make it ready
   */
  Optional<String> findProblem(String address, List<Integer> expectedBrokerIds) throws IOException {
    ControlResponse response = sendRequest(address, STATUS_REQUEST);
    if (!response.hasClusterStatus()) {
      return Optional.of(response.getFailure().getMessage());
    }
    ClusterStatus status = response.getClusterStatus();
    if (clusterId == ClusterIds.NONE) {
      clusterId = status.getClusterId();
    }
    List<Integer> aliveBrokerIds =
        status.getBrokersList().stream()
            .filter(ClusterStatus.Broker::getAlive)
            .map(broker -> broker.getEndpoint().getBrokerId())
            .toList();
    if (!aliveBrokerIds.containsAll(expectedBrokerIds) || status.getShardsCount() == 0) {
      return Optional.of(
          "it knows " + status.getShardsCount() + " shards and live brokers " + aliveBrokerIds);
    }
    if (status.getShardsList().stream().anyMatch(ClusterStatus.Shard::getNeedsRestore)) {
      throw new IOException(
          "the brokers %s --bootstrap %s"
              .formatted(
                  Findings.describeWait(DiskWait.newBuilder().setNeedsRestore(true).build()),
                  address));
    }
    return status.getShardsList().stream()
        .filter(
            shard ->
                !shard.hasCoordinatorBrokerId()
                    || !expectedBrokerIds.contains(shard.getCoordinatorBrokerId()))
        .map(shard -> "shard " + shard.getShard() + " has no coordinator")
        .findFirst();
  }

  @Override
  public void close() {
    runtime.close();
  }

  private ControlResponse sendRequest(String address, ControlRequest request) {
    CompletableFuture<ControlResponse> response = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(FrameType type, byte[] payload) {
            if (type == FrameType.CONTROL_RESPONSE) {
              response.complete(Messages.parse(ControlResponse.parser(), payload));
            }
          }

          @Override
          public void onClose(Failure failure) {
            response.complete(ControlResponse.newBuilder().setFailure(failure).build());
          }
        };
    loop.execute(
        () -> {
          Connection connection = runtime.getNetwork().connect(loop, address, hello, handler);
          connection.send(FrameType.CONTROL_REQUEST, request);
          var _ = response.thenRunAsync(connection::close, loop::execute);
        });
    ControlResponse result =
        response
            .completeOnTimeout(
                createFailure("it does not respond"), RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    // The handshake names no cluster, because a broker that has none yet must answer too.
    return result.hasFailure() || clusterId == ClusterIds.NONE || result.getClusterId() == clusterId
        ? result
        : createFailure("a broker of another cluster listens on " + address);
  }

  private static ControlResponse createFailure(String message) {
    return ControlResponse.newBuilder()
        .setFailure(Failure.newBuilder().setMessage(message))
        .build();
  }
}
