package io.rangelog.broker.dataplane.common;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.TickDeadline;
import java.util.function.Supplier;

/** Lets a client tell an idle broker from a paused one. */
public final class ClientHeartbeat {

  private final Connection connection;
  private final Supplier<byte[]> payloadSupplier;

  /** Expires at the last tick within the interval. */
  private final TickDeadline idleDeadline =
      new TickDeadline(
          DataPlaneConfig.TICK_NANOS,
          Limits.CLIENT_HEARTBEAT_INTERVAL_NANOS - DataPlaneConfig.TICK_NANOS + 1);

  public ClientHeartbeat(Connection connection, Supplier<byte[]> payloadSupplier) {
    this.payloadSupplier = payloadSupplier;
    this.connection = connection;
  }

  public void onFrameSent() {
    idleDeadline.restart();
  }

  public void onTick() {
    idleDeadline.onTick();
    if (idleDeadline.hasExpired() && connection.getQueuedBytes() == 0) {
      connection.send(FrameType.HEARTBEAT, payloadSupplier.get());
      idleDeadline.restart();
    }
  }
}
