package io.rangelog.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/** Frees memory at the last release. The creator holds the first reference. Thread-safe. */
public abstract class ReferenceCounted {
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  public final void retain() {
    requirePositive(referenceCount.getAndIncrement());
  }

  public final void release() {
    if (requirePositive(referenceCount.getAndDecrement()) == 1) {
      deallocate();
    }
  }

  protected abstract void deallocate();

  protected final void requireReferenced() {
    requirePositive(referenceCount.get());
  }

  private int requirePositive(int count) {
    if (count <= 0) {
      throw new IllegalStateException(
          getClass().getName() + " is used with a reference count of " + count);
    }
    return count;
  }
}
