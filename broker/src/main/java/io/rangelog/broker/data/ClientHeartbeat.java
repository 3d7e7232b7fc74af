package io.rangelog.broker.data;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.runtime.Connection;
import java.util.function.Supplier;

/** Lets a client tell an idle broker from a paused one. */
public final class ClientHeartbeat {
  private static final byte[] EMPTY_PAYLOAD = {};

  private final Connection connection;
  private final Supplier<byte[]> payloadSupplier;
  private long idleNanos;

  public ClientHeartbeat(Connection connection) {
    this(connection, () -> EMPTY_PAYLOAD);
  }

  public ClientHeartbeat(Connection connection, Supplier<byte[]> payloadSupplier) {
    this.payloadSupplier = payloadSupplier;
    this.connection = connection;
  }

  public void onFrameSent() {
    idleNanos = 0;
  }

  public void onTick() {
    idleNanos += DataPlaneConfig.TICK_NANOS;
    boolean dueBeforeNextTick =
        idleNanos + DataPlaneConfig.TICK_NANOS > Limits.CLIENT_HEARTBEAT_INTERVAL_NANOS;
    if (dueBeforeNextTick && connection.getQueuedBytes() == 0) {
      connection.send(FrameType.HEARTBEAT, payloadSupplier.get());
      idleNanos = 0;
    }
  }
}
