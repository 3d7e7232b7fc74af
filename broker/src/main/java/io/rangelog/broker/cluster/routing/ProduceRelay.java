package io.rangelog.broker.cluster.routing;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies the frames of one produce connection between a client and a leader that the client cannot
 * reach. It keeps their order and closes both ends together, so the pair behaves as one connection.
 */
public final class ProduceRelay implements ConnectionHandler {
  private static final byte[] EMPTY_PAYLOAD = {};
  private static final long MAX_QUEUED_BYTES = 1 << 20;
  private static final long RESUME_CHECK_INTERVAL_NANOS = 2_000_000;

  /** Bounds the pause, during which the client's close would go unnoticed. */
  private static final long MAX_PAUSE_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final Connection client;
  private @Nullable Connection leader;
  private boolean readPaused;
  private boolean closed;

  public ProduceRelay(EventLoop loop, Connection client) {
    this.loop = loop;
    this.client = client;
  }

  /** Passes on the client's own handshake, so that the leader admits it as it would directly. */
  public void connect(Network network, Hello hello) {
    Hello relayedHello =
        hello.toBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).clearRelayedAddress().build();
    leader = network.connect(loop, hello.getRelayedAddress(), relayedHello, new LeaderHandler());
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    getLeader().send(type, payload);
    if (!readPaused && getLeader().getQueuedBytes() > MAX_QUEUED_BYTES) {
      setReadPaused(true);
      resumeWhenDrained(0);
    }
  }

  @Override
  public void onClose(Failure failure) {
    close();
  }

  private void resumeWhenDrained(long pausedNanos) {
    if (closed || pausedNanos > MAX_PAUSE_NANOS) {
      close();
    } else if (getLeader().getQueuedBytes() <= MAX_QUEUED_BYTES) {
      setReadPaused(false);
    } else {
      loop.schedule(
          RESUME_CHECK_INTERVAL_NANOS,
          () -> resumeWhenDrained(pausedNanos + RESUME_CHECK_INTERVAL_NANOS));
    }
  }

  private void setReadPaused(boolean paused) {
    readPaused = paused;
    client.setReadEnabled(!paused);
  }

  private void close() {
    closed = true;
    client.close();
    getLeader().close();
  }

  private Connection getLeader() {
    return Objects.requireNonNull(leader);
  }

  private final class LeaderHandler implements ConnectionHandler {
    @Override
    public void onOpen() {
      client.send(FrameType.HEARTBEAT, EMPTY_PAYLOAD);
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      client.send(type, payload);
      if (client.getQueuedBytes() > MAX_QUEUED_BYTES) {
        close();
      }
    }

    @Override
    public void onClose(Failure failure) {
      close();
    }
  }
}
