package io.rangelog.broker.cluster.link;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Counts the bytes that one process sends to other brokers, and the <i>data</i> that it exchanges
 * with brokers and clients, which is everything but control connections. Any thread may call it.
 */
public final class PeerTrafficMeter {
  /** The length and the type that precede each payload. */
  public static final int FRAME_HEADER_BYTES = 5;

  private final LongAdder controlBytes = new LongAdder();
  private final LongAdder replicationBytes = new LongAdder();
  private final LongAdder transferBytes = new LongAdder();
  private final LongAdder clientBytes = new LongAdder();
  private final LongAdder receivedDataBytes = new LongAdder();
  private final LongAdder readDataBytes = new LongAdder();
  private final LongAdder checkedBytes = new LongAdder();
  private final LongAdder partialFrameNanos = new LongAdder();

  /** Returns a view of {@code network} whose connections count toward this meter. */
  public Network wrapNetwork(Network network) {
    return new Network() {
      @Override
      public Connection connect(
          EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
        return wrapConnection(
            hello, network.connect(loop, address, hello, wrapHandler(loop, hello, handler)));
      }

      @Override
      public CompletableFuture<List<String>> resolveHost(String host) {
        return network.resolveHost(host);
      }

      @Override
      public boolean isShortOfDescriptors() {
        return network.isShortOfDescriptors();
      }

      @Override
      public void listen(String address, Function<Hello, Admission> acceptor) {
        network.listen(address, hello -> wrapAdmission(hello, acceptor.apply(hello)));
      }
    };
  }

  /** Returns the totals since the start of the process. */
  public ClusterStatus.PeerTraffic getTotals() {
    return ClusterStatus.PeerTraffic.newBuilder()
        .setControlBytes(controlBytes.sum())
        .setReplicationBytes(replicationBytes.sum())
        .setTransferBytes(transferBytes.sum())
        .build();
  }

  public long getSentDataBytes() {
    return replicationBytes.sum() + transferBytes.sum() + clientBytes.sum();
  }

  public long getReceivedDataBytes() {
    return receivedDataBytes.sum();
  }

  /** Like {@link #getReceivedDataBytes}, but includes the bytes of incomplete frames. */
  public long getReadDataBytes() {
    return readDataBytes.sum();
  }

  /** Returns the padding of this broker's large connection checks that its peers have received. */
  public long getCheckedBytes() {
    return checkedBytes.sum();
  }

  void addCheckedBytes(long sizeBytes) {
    checkedBytes.add(sizeBytes);
  }

  /** Returns the sum of the times for which data connections have awaited the rest of a frame. */
  public long getPartialFrameNanos() {
    return partialFrameNanos.sum();
  }

  private Network.Admission wrapAdmission(Hello hello, Network.Admission admission) {
    return admission instanceof Network.Accept accept
        ? new Network.Accept(
            accept.loop(),
            connection ->
                wrapHandler(
                    accept.loop(),
                    hello,
                    accept.handlerFactory().apply(wrapConnection(hello, connection))),
            accept.tokenName())
        : admission;
  }

  private Connection wrapConnection(Hello hello, Connection connection) {
    return switch (hello.getKind()) {
      case PEER_CONTROL -> new MeteredConnection(connection, controlBytes);
      case PEER_REPLICATION -> new MeteredConnection(connection, replicationBytes);
      case PEER_TRANSFER -> new MeteredConnection(connection, transferBytes);
      default -> new MeteredConnection(connection, clientBytes);
    };
  }

  private ConnectionHandler wrapHandler(EventLoop loop, Hello hello, ConnectionHandler handler) {
    return hello.getKind() == ConnectionKind.PEER_CONTROL
        ? handler
        : new MeteredHandler(loop, handler);
  }

  private final class MeteredHandler implements ConnectionHandler {
    private final EventLoop loop;
    private final ConnectionHandler handler;
    private boolean hasPartialFrame;
    private long partialFrameBytes;
    private long lastInputNanos;

    MeteredHandler(EventLoop loop, ConnectionHandler handler) {
      this.loop = loop;
      this.handler = handler;
    }

    @Override
    public void onOpen() {
      handler.onOpen();
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      long frameBytes = FRAME_HEADER_BYTES + (long) payload.length;
      receivedDataBytes.add(frameBytes);
      readDataBytes.add(Math.max(0, frameBytes - partialFrameBytes));
      partialFrameBytes = 0;
      if (hasPartialFrame) {
        recordInput(/* isPartial= */ false);
      }
      handler.onFrame(type, payload);
    }

    @Override
    public void onPartialRead(long sizeBytes) {
      partialFrameBytes += sizeBytes;
      readDataBytes.add(sizeBytes);
      onPartialFrame();
    }

    @Override
    public void onPartialFrame() {
      recordInput(/* isPartial= */ true);
      handler.onPartialFrame();
    }

    private void recordInput(boolean isPartial) {
      long nowNanos = loop.getMonotonicNanos();
      if (hasPartialFrame) {
        partialFrameNanos.add(nowNanos - lastInputNanos);
      }
      hasPartialFrame = isPartial;
      lastInputNanos = nowNanos;
    }

    @Override
    public void onClose(Failure failure) {
      handler.onClose(failure);
    }
  }

  private record MeteredConnection(Connection connection, LongAdder sentBytes)
      implements Connection {
    @Override
    public void send(FrameType type, byte[] array, int offset, int length) {
      sentBytes.add(FRAME_HEADER_BYTES + (long) length);
      connection.send(type, array, offset, length);
    }

    @Override
    public void sendShared(FrameType type, byte[] header, SharedBuffer body) {
      sentBytes.add(FRAME_HEADER_BYTES + (long) header.length + body.getSizeBytes());
      connection.sendShared(type, header, body);
    }

    @Override
    public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
      connection.notifyWhenDrained(maxQueuedBytes, callback);
    }

    @Override
    public int getWireVersion() {
      return connection.getWireVersion();
    }

    @Override
    public long getQueuedBytes() {
      return connection.getQueuedBytes();
    }

    @Override
    public long computeQueueLimit(long ownLimitBytes) {
      return connection.computeQueueLimit(ownLimitBytes);
    }

    @Override
    public void setRetainedBytes(long sizeBytes) {
      connection.setRetainedBytes(sizeBytes);
    }

    @Override
    public void setStateBytes(long sizeBytes) {
      connection.setStateBytes(sizeBytes);
    }

    @Override
    public void reportMalformedFrame(FrameType type, byte[] payload, MalformedDataException error) {
      connection.reportMalformedFrame(type, payload, error);
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      connection.setReadEnabled(enabled);
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
