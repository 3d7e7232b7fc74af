package io.rangelog.broker.data;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.runtime.Connection;

/** Lets a client tell an idle broker from a paused one. */
public final class ClientHeartbeat {
  private static final byte[] EMPTY_PAYLOAD = {};

  private final Connection connection;
  private long idleNanos;

  public ClientHeartbeat(Connection connection) {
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
      connection.send(FrameType.HEARTBEAT, EMPTY_PAYLOAD);
      idleNanos = 0;
    }
  }
}
