package io.rangelog.bench.proxy;

import io.rangelog.protocol.FrameType;

/** One frame of the wire protocol. */
final class ProxiedFrame {
  private final FrameType type;
  private final byte[] payload;

  ProxiedFrame(FrameType type, byte[] payload) {
    this.type = type;
    this.payload = payload;
  }

  FrameType getType() {
    return type;
  }

  byte[] getPayload() {
    return payload;
  }
}
