package io.rangelog.broker.dataplane.relay;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.channel.Link;

/** Either end of a link between a relay and a source. It sends at the end of each loop pass. */
abstract class PeerRelayLink extends Link {
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;

  /** This only frees resources. The clients time out their own sessions much earlier. */
  private static final long TIMEOUT_NANOS = 3_000_000_000L;

  private static final long UNUSED_TIMEOUT_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final CoalescedTask flushTask;
  private long silentNanos;
  private long unusedNanos;

  PeerRelayLink(EventLoop loop) {
    super(loop, /* stage= */ null);
    this.loop = loop;
    this.flushTask = new CoalescedTask(loop, this::flushScheduledBatch);
    loop.schedule(DataPlaneConfig.TICK_NANOS, this::onTick);
  }

  @Override
  protected final void scheduleFlush() {
    flushTask.request();
  }

  @Override
  protected final void onEcho(ChannelBatch.Header header) {
    silentNanos = 0;
  }

  @Override
  protected final void onProgress() {
    silentNanos = 0;
  }

  private void onTick() {
    if (isClosed()) {
      return;
    }
    silentNanos += getEchoes().isAwaitingEcho() ? DataPlaneConfig.TICK_NANOS : 0;
    unusedNanos = getChannelCount() > 0 ? 0 : unusedNanos + DataPlaneConfig.TICK_NANOS;
    if (silentNanos > TIMEOUT_NANOS + loop.getTimeoutExtensionNanos()) {
      fail("the link between the relay and the source was silent for 3 s");
    } else if (unusedNanos > UNUSED_TIMEOUT_NANOS) {
      fail("the link between the relay and the source has no channels");
    } else {
      sendProbeIfIdle(PROBE_INTERVAL_NANOS);
      scheduleEchoIfDue();
      loop.schedule(DataPlaneConfig.TICK_NANOS, this::onTick);
    }
  }
}
