package io.rangelog.runtime;

import java.nio.ByteBuffer;

/**
 * Bytes that their creator writes once, and that any thread may then read or send. This class holds
 * them on the heap; {@link EventLoop#allocateBuffer} may return a subclass.
 */
public class SharedBuffer extends ReferenceCounted {
  private final ByteBuffer bytes;

  public SharedBuffer(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /** Returns a new view of all bytes, which is valid while the caller holds a reference. */
  public final ByteBuffer createView() {
    requireReferenced();
    return bytes.duplicate();
  }

  public final int getSizeBytes() {
    return bytes.limit();
  }

  /** Returns the memory that the buffer occupies off the heap, or 0 if it is on the heap. */
  public int getDirectBytes() {
    return 0;
  }

  @Override
  protected void deallocate() {}
}
