package io.rangelog.client.forwarding;

import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.PacedTask;
import io.rangelog.runtime.SilenceDetector;
import io.rangelog.runtime.channel.Link;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A client's link to one forwarder. The forwarder sets its flush interval. */
final class ForwarderLink extends Link {
  private static final Hello HELLO =
      Hello.newBuilder().setKind(ConnectionKind.CLIENT_FORWARDING).build();

  /** A forwarder holds an echo for up to 100 ms, and then until its next flush. */
  private static final long LATE_ECHO_NANOS = 125_000_000;

  // An idle link is probed after this time plus this many flush intervals.
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;
  private static final int FLUSHES_PER_PROBE = 40;

  private static final int MAX_UNUSED_TICK_COUNT = 4;

  /** The client keeps retrying a refused channel, and each new link would cost a handshake. */
  private static final int REFUSAL_LINGER_TICK_COUNT = 40;

  private static final int SMOOTHING_TICK_COUNT = 32;
  private static final double MAX_SILENCE_FACTOR = 1.5;

  private final LoopContext context;
  private final String address;
  private final PacedTask flushTask;
  private final SilenceDetector silence;
  private @Nullable ForwarderLink standby;
  private long flushIntervalNanos;
  private long nextHopIntervalNanos;
  private long smoothedRoundTripNanos;
  private long smoothedCostNanos;
  private int handshakeTickCount;
  private int forwarderClientCount;
  private int sampleCount;
  private int unusedTickCount;
  private int lingerTickCount;
  private boolean echoReceived;
  private boolean closedByClient;

  /** {@code dispatchTask} hands the client's buffered records to their connections. */
  ForwarderLink(LoopContext context, String address, Runnable dispatchTask) {
    super(context.loop(), LatencyStage.CLIENT_QUEUE);
    this.context = context;
    this.address = address;
    this.flushTask =
        new PacedTask(
            context.loop(),
            this::getFlushIntervalNanos,
            () -> {
              dispatchTask.run();
              // The connections write their requests in tasks that are queued by now.
              context.loop().execute(this::flushScheduledBatch);
            });
    long timeoutNanos = context.config().silenceTimeout().toNanos();
    this.silence = new SilenceDetector(timeoutNanos, (long) (timeoutNanos * MAX_SILENCE_FACTOR));
    connect(context.network(), address, HELLO);
  }

  String getAddress() {
    return address;
  }

  long getFlushIntervalNanos() {
    return flushIntervalNanos;
  }

  /** Returns the count of clients that the forwarder has last reported, or 0. */
  int getForwarderClientCount() {
    return forwarderClientCount;
  }

  ClientChannel connectChannel(ChannelOpen request, ConnectionHandler handler) {
    ClientChannel channel = new ClientChannel(this, handler);
    openChannel(channel.getChannelId(), request, channel);
    return channel;
  }

  void onChannelRefused() {
    lingerTickCount = REFUSAL_LINGER_TICK_COUNT;
  }

  /** Names the link that takes over from this one, and keeps it open for a few more ticks. */
  void setStandby(ForwarderLink standbyLink) {
    standby = standbyLink;
    standbyLink.unusedTickCount = 0;
  }

  /** Returns whether this link has failed while its standby works. */
  boolean isReplaced() {
    return isClosed() && standby != null && standby.isOpen() && !standby.isEchoLate();
  }

  /** Returns whether an echo is later than a forwarder's pacing and echo delay can explain. */
  boolean isEchoLate() {
    return getEchoWaitNanos() > LATE_ECHO_NANOS + 2 * flushIntervalNanos;
  }

  long getEchoWaitNanos() {
    return getEchoes().getWaitNanos(context.loop().getMonotonicNanos());
  }

  /** Returns the round trip plus the flush interval, both of which grow with a forwarder's load. */
  long estimateDelayNanos() {
    return smoothedRoundTripNanos + flushIntervalNanos;
  }

  /**
   * Estimates the longest usual delay of a record through this forwarder. The next hop's interval
   * counts twice, because it is also proportional to the queueing in the forwarder.
   */
  long getCostNanos() {
    return smoothedCostNanos;
  }

  /** Returns whether {@link #getCostNanos} rests on several probes. */
  boolean hasDelayEstimate() {
    return isOpen() && sampleCount == SMOOTHING_TICK_COUNT;
  }

  void onTick() {
    lingerTickCount = Math.max(0, lingerTickCount - 1);
    unusedTickCount = getChannelCount() > 0 || lingerTickCount > 0 ? 0 : unusedTickCount + 1;
    if (isOpen() && getEchoes().isAwaitingEcho()) {
      silence.onTick(Ticker.INTERVAL_NANOS);
    }
    if (isOpen()
        ? silence.getSilentNanos()
            > silence.getTimeoutNanos() + context.loop().getTimeoutExtensionNanos()
        : context.exceedsSilenceTimeout(++handshakeTickCount, /* open= */ false)) {
      fail("silent for " + context.config().silenceTimeout().toMillis() + " ms");
    } else if (unusedTickCount > MAX_UNUSED_TICK_COUNT) {
      close();
    } else if (isOpen()) {
      sampleRoundTrip();
      sendProbeIfIdle(
          sampleCount == 0 ? 0 : PROBE_INTERVAL_NANOS + FLUSHES_PER_PROBE * flushIntervalNanos);
    }
  }

  private void sampleRoundTrip() {
    if (echoReceived) {
      sampleCount = Math.min(sampleCount + 1, SMOOTHING_TICK_COUNT);
      smoothedRoundTripNanos +=
          (getEchoes().getRoundTripNanos() - smoothedRoundTripNanos) / sampleCount;
      long costNanos =
          getEchoes().getRoundTripNanos() + flushIntervalNanos + 2 * nextHopIntervalNanos;
      smoothedCostNanos += (costNanos - smoothedCostNanos) / sampleCount;
    }
  }

  void close() {
    closedByClient = true;
    fail("the client has closed the link");
  }

  @Override
  protected void scheduleFlush() {
    flushTask.request();
  }

  @Override
  protected void onChannelOpen(long channelId, ChannelOpen request) {
    throw new MalformedDataException("a forwarder may not open channel " + channelId);
  }

  @Override
  protected void onEcho(ChannelBatch.Header header) {
    silence.onFrame();
    echoReceived = true;
    forwarderClientCount = header.clientCount();
    nextHopIntervalNanos = TimeUnit.MICROSECONDS.toNanos(header.peerIntervalMicros());
    flushIntervalNanos = TimeUnit.MICROSECONDS.toNanos(header.flushIntervalMicros());
  }

  @Override
  protected void onProgress() {
    silence.onFrame();
  }

  @Override
  protected void onLinkClose(Failure failure) {
    if (closedByClient) {
      return;
    }
    if (isReplaced()) {
      context.brokers().markDisconnected(address);
    } else {
      context.brokers().markSuspected(address);
    }
  }
}
