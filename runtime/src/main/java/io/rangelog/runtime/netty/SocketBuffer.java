package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;

/** A {@link SharedBuffer} that a socket writes without a copy of its own. */
abstract class SocketBuffer extends SharedBuffer {
  SocketBuffer(ByteBuffer bytes) {
    super(bytes);
  }

  /** Returns the bytes off the heap. The slice keeps that memory until it is released too. */
  abstract ByteBuf createRetainedSlice();
}
