package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A part of an array that several sockets send. The first of them copies it off the heap, on that
 * socket's loop, and the others share the copy.
 */
final class WrappedArrayBuffer extends SocketBuffer {
  private @Nullable ByteBuf copy;

  WrappedArrayBuffer(byte[] array, int offset, int length) {
    super(ByteBuffer.wrap(array, offset, length).slice());
  }

  @Override
  synchronized ByteBuf createRetainedSlice() {
    requireReferenced();
    if (copy == null) {
      copy = PooledByteBufAllocator.DEFAULT.directBuffer(getSizeBytes()).writeBytes(createView());
    }
    return copy.retainedSlice();
  }

  @Override
  protected synchronized void deallocate() {
    if (copy != null) {
      copy.release();
    }
  }
}
