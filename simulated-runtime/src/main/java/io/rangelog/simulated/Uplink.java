package io.rangelog.simulated;

import java.util.LinkedHashSet;
import java.util.Set;

/** A host's outgoing bandwidth, which its connections share equally, as under fair queueing. */
final class Uplink {
  private static final long MAX_BURST_BYTES = 16 << 10;
  private static final int PACKET_BYTES = 1500;
  private static final int MIN_BURSTS_PER_SECOND = 64;

  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private final long maxBurstBytes;
  private final Set<Pipe> waitingPipes = new LinkedHashSet<>();
  private boolean busy;

  Uplink(Scheduler scheduler, long bytesPerSecond) {
    if (bytesPerSecond < 1) {
      throw new IllegalArgumentException(
          "bytesPerSecond must be at least 1, but is " + bytesPerSecond);
    }
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
    this.maxBurstBytes =
        Math.min(MAX_BURST_BYTES, Math.max(PACKET_BYTES, bytesPerSecond / MIN_BURSTS_PER_SECOND));
  }

  void requestTransmission(Pipe pipe) {
    waitingPipes.add(pipe);
    if (!busy) {
      busy = true;
      scheduler.schedule(0, this::transmitBurst);
    }
  }

  private void transmitBurst() {
    busy = !waitingPipes.isEmpty();
    if (!busy) {
      return;
    }
    Pipe pipe = waitingPipes.iterator().next();
    long burstBytes = Math.min(maxBurstBytes, pipe.getUntransmittedBytes());
    scheduler.schedule(
        burstBytes * 1_000_000_000 / bytesPerSecond,
        () -> {
          waitingPipes.remove(pipe);
          pipe.onTransmitted(burstBytes);
          if (pipe.getUntransmittedBytes() > 0) {
            waitingPipes.add(pipe);
          }
          transmitBurst();
        });
  }
}
