package io.rangelog.protocol;

/** The version of the frames and messages that clients and brokers exchange. */
public final class WireVersion {
  /** The only version that this release speaks. A handshake that does not offer it is refused. */
  public static final int CURRENT = 3;

  private WireVersion() {}
}
