package io.rangelog.broker.cluster.liveness;

import io.rangelog.broker.cluster.link.ConnectionCheck;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import java.util.ArrayDeque;
import java.util.Deque;

/** Compares the data that this broker has moved in the last 5 s with the rate of a check. */
final class DataRates {
  private static final int WINDOW_SECONDS = 5;
  private static final long REQUIRED_BYTES =
      WINDOW_SECONDS * ConnectionCheck.REQUIRED_BYTES_PER_SECOND;

  private record Sample(long sentBytes, long receivedBytes) {}

  private final LocalBroker local;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long sentBytes;
  private long receivedBytes;

  DataRates(LocalBroker local) {
    this.local = local;
  }

  void onTick() {
    if (local.isIntervalDue(1_000_000_000)) {
      PeerTrafficMeter meter = local.getTrafficMeter();
      Sample newest =
          new Sample(meter.getSentDataBytes() + meter.getCheckedBytes(), meter.getReadDataBytes());
      samples.add(newest);
      Sample oldest = samples.size() > WINDOW_SECONDS ? samples.remove() : samples.element();
      sentBytes = newest.sentBytes() - oldest.sentBytes();
      receivedBytes = newest.receivedBytes() - oldest.receivedBytes();
    }
  }

  long getReceivedBytesPerSecond() {
    return receivedBytes / WINDOW_SECONDS;
  }

  /**
   * Received data counts too, because the HTTP gateway sends it on without a meter. So does the
   * padding of checks, which share the link with each other and with the data.
   */
  boolean isBusy() {
    return sentBytes + receivedBytes >= REQUIRED_BYTES;
  }
}
