package io.rangelog.broker.cluster.link;

import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.function.Function;

/** Sends padding to a peer and receives padding from it, at once and on a connection of its own. */
public final class BandwidthCheck implements ConnectionHandler {
  /** Of each direction. */
  static final int MAX_PADDING_BYTES = 2 << 20;

  private final Connection connection;

  /** The first acknowledgement carries the peer's padding. The second confirms this broker's. */
  private int awaitedFrameCount = 2;

  BandwidthCheck(
      LocalBroker local,
      Function<ConnectionHandler, Connection> connector,
      long sentBytes,
      long requestedBytes) {
    connection = connector.apply(this);
    FrameChannel channel = new FrameChannel(local, connection);
    channel.send(
        PeerFrame.newBuilder().setRequestedPaddingBytes(limitPadding(requestedBytes)).build());
    channel.send(createPaddedFrame(sentBytes));
  }

  static PeerFrame createPaddedFrame(long sizeBytes) {
    return PeerFrame.newBuilder()
        .setPadding(UnsafeByteOperations.unsafeWrap(new byte[limitPadding(sizeBytes)]))
        .build();
  }

  private static int limitPadding(long sizeBytes) {
    return Math.clamp(sizeBytes, 0, MAX_PADDING_BYTES);
  }

  /** Returns false once both transfers are complete, or the connection has failed. */
  public boolean isRunning() {
    return awaitedFrameCount > 0;
  }

  public void close() {
    awaitedFrameCount = 0;
    connection.close();
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (--awaitedFrameCount == 0) {
      close();
    }
  }

  @Override
  public void onClose(Failure failure) {
    close();
  }
}
