package io.rangelog.client.control;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetClusterStatus;

/**
 * Requests the cluster status, from which {@link ControlClient} learns the address of every broker.
 * Routes name only leaders, which may fail together with the bootstrap brokers.
 */
public final class BrokerDiscovery implements Ticker.Listener {
  private static final long REFRESH_INTERVAL_NANOS = 30_000_000_000L;

  private final LoopContext context;
  private final ControlClient control;
  private long nanosUntilRefresh;

  public BrokerDiscovery(LoopContext context, ControlClient control) {
    this.context = context;
    this.control = control;
  }

  @Override
  public void onTick() {
    nanosUntilRefresh -= Ticker.INTERVAL_NANOS;
    if (nanosUntilRefresh <= 0 && context.cluster().hasAnswer()) {
      nanosUntilRefresh = Long.MAX_VALUE;
      control.sendRequest(
          ControlRequest.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance()),
          response -> nanosUntilRefresh = REFRESH_INTERVAL_NANOS,
          error -> nanosUntilRefresh = REFRESH_INTERVAL_NANOS);
    }
  }
}
