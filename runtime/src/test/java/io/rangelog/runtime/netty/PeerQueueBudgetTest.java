package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Runs in one task of a loop, so no connection is opened, and every frame stays in its queue. */
class PeerQueueBudgetTest implements ConnectionHandler {
  private static final int PEER_COUNT = 30;
  private static final long OWN_LIMIT_BYTES = MemoryBudgets.REPLICATION_QUEUE_BYTES_PER_PEER;
  private static final byte[] PAYLOAD = new byte[16 << 10];
  private static final Hello HELLO =
      Hello.newBuilder().setKind(ConnectionKind.PEER_REPLICATION).build();

  private final MemoryBudgets memory = MemoryBudgets.createForSizes(128 << 20, 64 << 20);

  @Test
  void stalledPeersShareOneBudgetUntilTheyAreClosed() {
    ClientLimits limits = new ClientLimits(1, 1, ClientLimits.MAX_REQUEST_BYTES, memory);
    try (NettyRuntime runtime = new NettyRuntime("test", Assertions::fail, null, limits)) {
      EventLoop loop = runtime.createLoop("data");
      CompletableFuture.runAsync(() -> checkQueues(runtime, loop), loop::execute).join();
    }
  }

  private void checkQueues(NettyRuntime runtime, EventLoop loop) {
    List<Connection> connections = new ArrayList<>();
    while (connections.size() <= PEER_COUNT) {
      connections.add(runtime.getNetwork().connect(loop, "127.0.0.1:1", HELLO, this));
    }
    Connection idleConnection = connections.remove(PEER_COUNT);
    long initialLimitBytes = idleConnection.computeQueueLimit(OWN_LIMIT_BYTES);
    for (Connection connection : connections) {
      while (connection.getQueuedBytes() < connection.computeQueueLimit(OWN_LIMIT_BYTES)) {
        connection.send(FrameType.STREAM_APPEND, PAYLOAD);
      }
    }
    long queuedBytes = connections.stream().mapToLong(Connection::getQueuedBytes).sum();
    long scarceLimitBytes = idleConnection.computeQueueLimit(OWN_LIMIT_BYTES);
    connections.forEach(Connection::close);
    long finalLimitBytes = idleConnection.computeQueueLimit(Long.MAX_VALUE);
    idleConnection.close();

    assertThat(initialLimitBytes).isEqualTo(OWN_LIMIT_BYTES);
    assertThat(queuedBytes)
        .isLessThan(memory.getPeerQueueBytes() + PEER_COUNT * PeerQueueBudget.MIN_QUEUE_BYTES);
    assertThat(scarceLimitBytes).isEqualTo(PeerQueueBudget.MIN_QUEUE_BYTES);
    assertThat(finalLimitBytes).isEqualTo(memory.getPeerQueueBytes());
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {}

  @Override
  public void onClose(Failure failure) {}
}
