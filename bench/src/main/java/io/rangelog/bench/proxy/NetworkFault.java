package io.rangelog.bench.proxy;

/** A fault while it is installed in a {@link FaultProxy}. Thread-safe. */
public abstract sealed class NetworkFault permits Partition, AcknowledgementDrop, LateResend {
  /** Returns whether frames between these endpoints wait. Each is a broker index or CLIENT. */
  boolean holdsFrames(int source, int destination) {
    return false;
  }

  /** Sees each PRODUCE frame, whose records have serial numbers below {@code endSerial}. */
  void onRequest(
      ProxiedConnection connection, ProxiedFrame frame, long firstSerial, long endSerial) {}

  /** Sees each frame from a broker to a producer, and returns true to discard it. */
  boolean discardsResponse(ProxiedConnection connection, ProxiedFrame frame) {
    return false;
  }

  /** Ends the fault, and returns false if it had no effect on any frame. */
  abstract boolean finishFault(FaultProxy proxy) throws InterruptedException;
}
