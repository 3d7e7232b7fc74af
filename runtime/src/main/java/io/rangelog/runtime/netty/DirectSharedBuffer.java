package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.rangelog.runtime.SharedBuffer;

/** A {@link SharedBuffer} off the heap, which sockets write without a copy. */
final class DirectSharedBuffer extends SocketBuffer {
  /**
   * One arena without thread caches, so that a buffer which one thread frees serves any other. It
   * is apart from the sockets' pool, which long-lived buffers would fragment.
   */
  private static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(
          /* preferDirect= */ true,
          /* nHeapArena= */ 0,
          /* nDirectArena= */ 1,
          PooledByteBufAllocator.defaultPageSize(),
          PooledByteBufAllocator.defaultMaxOrder(),
          /* smallCacheSize= */ 0,
          /* normalCacheSize= */ 0,
          /* useCacheForAllThreads= */ false);

  private final ByteBuf buffer;
  private final int directBytes;

  private DirectSharedBuffer(ByteBuf buffer) {
    super(buffer.nioBuffer(0, buffer.capacity()));
    this.buffer = buffer;
    this.directBytes = buffer.maxFastWritableBytes();
  }

  static DirectSharedBuffer allocate(int sizeBytes) {
    return new DirectSharedBuffer(ALLOCATOR.directBuffer(sizeBytes));
  }

  @Override
  ByteBuf createRetainedSlice() {
    requireReferenced();
    return buffer.retainedSlice(0, getSizeBytes());
  }

  @Override
  public int getDirectBytes() {
    return directBytes;
  }

  @Override
  protected void deallocate() {
    buffer.release();
  }
}
