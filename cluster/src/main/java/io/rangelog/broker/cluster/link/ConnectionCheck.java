package io.rangelog.broker.cluster.link;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.function.Function;

/**
 * Does to a peer what a new producer does: opens a connection, and sends large frames. The peer
 * acknowledges each frame without a body at once.
 */
public final class ConnectionCheck implements ConnectionHandler {
  /** Exceeds a jumbo frame. */
  private static final int SMALL_PADDING_BYTES = 12 << 10;

  /** Within the timeout of a check, this takes about 4 Mbit/s. */
  private static final int LARGE_PADDING_BYTES = 1 << 20;

  /** The peer acknowledges each frame, so a slow check still shows what the link has carried. */
  private static final int LARGE_FRAME_COUNT = 16;

  private static final long HANDSHAKE_TIMEOUT_NANOS = 3_000_000_000L;
  private static final long MIN_TRANSFER_TIMEOUT_NANOS = 2_000_000_000L;

  /** Connections that share a saturated link get unequal rates, but rarely by this factor. */
  private static final int FAST_TRANSFER_FACTOR = 4;

  /** The rate that a large check requires. */
  public static final long REQUIRED_BYTES_PER_SECOND =
      LARGE_PADDING_BYTES * 1_000_000_000L / MIN_TRANSFER_TIMEOUT_NANOS;

  /** A handshake has two or three round trips, and TCP's slow start takes about eight. */
  private static final int HANDSHAKES_PER_TRANSFER = 4;

  /** The progress of a check. */
  public enum State {
    CONNECTING,
    SENDING,
    PASSED,
    /** The small frame of a large check has arrived, but the others have timed out. */
    SLOW,
    FAILED
  }

  private final LocalBroker local;
  private final Connection connection;
  private final boolean isLarge;
  private final long startNanos;
  private final long startMonotonicNanos;
  private long minHandshakeNanos;
  private long deadlineNanos;
  private long durationNanos;
  private boolean hasSmallFrameArrived;
  private int arrivedFrameCount;
  private boolean isFastTransfer;
  private State state = State.CONNECTING;

  ConnectionCheck(
      LocalBroker local,
      Function<ConnectionHandler, Connection> connector,
      boolean isLarge,
      long minHandshakeNanos) {
    this.minHandshakeNanos = minHandshakeNanos;
    this.local = local;
    this.isLarge = isLarge;
    this.startNanos = local.getUptimeNanos();
    this.startMonotonicNanos = local.getLoop().getMonotonicNanos();
    this.deadlineNanos = startNanos + HANDSHAKE_TIMEOUT_NANOS;
    this.connection = connector.apply(this);
    sendFrame(PeerFrame.newBuilder().setSender(local.getSender()));
  }

  /** Returns the state, after failing an overdue check. */
  public State pollState() {
    if (isRunning()
        && local.getUptimeNanos() >= deadlineNanos + local.getLoop().getTimeoutExtensionNanos()) {
      finishCheck(hasSmallFrameArrived ? State.SLOW : State.FAILED);
    }
    return state;
  }

  /** Returns the shortest handshake of this and earlier checks, which measures the distance. */
  public long getMinHandshakeNanos() {
    return minHandshakeNanos;
  }

  /** Returns how long a finished check took. */
  public long getDurationNanos() {
    return durationNanos;
  }

  /** Returns whether a large check has passed at several times the required rate. */
  public boolean isFastTransfer() {
    return isFastTransfer;
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (state == State.CONNECTING) {
      state = State.SENDING;
      minHandshakeNanos =
          Math.min(minHandshakeNanos, local.getLoop().getMonotonicNanos() - startMonotonicNanos);
      deadlineNanos =
          local.getUptimeNanos()
              + MIN_TRANSFER_TIMEOUT_NANOS
              + HANDSHAKES_PER_TRANSFER * minHandshakeNanos;
      sendPadding(SMALL_PADDING_BYTES);
      for (int index = 0; isLarge && index < LARGE_FRAME_COUNT; index++) {
        sendPadding(LARGE_PADDING_BYTES / LARGE_FRAME_COUNT);
      }
    } else if (isLarge && !hasSmallFrameArrived) {
      hasSmallFrameArrived = true;
    } else if (isLarge && ++arrivedFrameCount < LARGE_FRAME_COUNT) {
      local.getTrafficMeter().addCheckedBytes(LARGE_PADDING_BYTES / LARGE_FRAME_COUNT);
    } else {
      long remainingNanos = deadlineNanos - local.getUptimeNanos();
      isFastTransfer =
          isLarge
              && MIN_TRANSFER_TIMEOUT_NANOS - remainingNanos
                  <= MIN_TRANSFER_TIMEOUT_NANOS / FAST_TRANSFER_FACTOR;
      finishCheck(State.PASSED);
    }
  }

  @Override
  public void onClose(Failure failure) {
    finishCheck(State.FAILED);
  }

  private boolean isRunning() {
    return state == State.CONNECTING || state == State.SENDING;
  }

  private void sendPadding(int sizeBytes) {
    sendFrame(PeerFrame.newBuilder().setPadding(ByteString.copyFrom(new byte[sizeBytes])));
  }

  private void sendFrame(PeerFrame.Builder frame) {
    connection.send(FrameType.PEER_CONTROL, FrameChannel.stamp(local, frame.build()).build());
  }

  private void finishCheck(State result) {
    state = result;
    durationNanos = local.getUptimeNanos() - startNanos;
    connection.close();
  }
}
