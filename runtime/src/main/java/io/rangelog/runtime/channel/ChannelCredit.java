package io.rangelog.runtime.channel;

import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;

/**
 * The bytes that a client may still send on one channel. The client, the forwarder and the leader
 * each keep a copy. A channel starts with none, and a client starts a request only while it has
 * some.
 */
public final class ChannelCredit {
  /** Added to each payload, so that the credit also bounds the count of frames. */
  public static final int FRAME_OVERHEAD_BYTES = 16;

  /** Lets a record that is larger than the credit pass, with heartbeats and barriers after it. */
  private static final long MAX_OVERDRAFT_BYTES = Limits.MAX_PRODUCE_REQUEST_BYTES;

  private long remainingBytes;
  private boolean granted;

  public long getRemainingBytes() {
    return remainingBytes;
  }

  /** Returns whether the leader has granted credit, by which it accepts the channel. */
  public boolean isGranted() {
    return granted;
  }

  public void addBytes(long sizeBytes) {
    granted = true;
    remainingBytes += sizeBytes;
  }

  public void chargeFrame(int payloadBytes) {
    remainingBytes -= payloadBytes + FRAME_OVERHEAD_BYTES;
  }

  /** Throws {@link MalformedDataException} if the charged frames exceed the credit. */
  public void checkOverdraft() {
    if (remainingBytes < (granted ? -MAX_OVERDRAFT_BYTES : 0)) {
      throw new MalformedDataException(
          "the client exceeds the channel's credit by " + -remainingBytes + " bytes");
    }
  }
}
