package io.rangelog.broker.cluster;

import java.util.List;

/**
 * The changes whose idempotency keys a shard remembers, for one kind of request. A call's
 * <i>anchor</i> is the latest change before its first ticket. While the shard remembers the anchor,
 * it also remembers every later change, and so knows whether the call was applied.
 *
 * @param changeIds nonzero, and oldest first
 * @param capacity the size above which the oldest change is forgotten
 */
public record IdempotencyKeyLog(List<Long> changeIds, int capacity) {
  /** For requests whose keys are never forgotten. */
  public static final IdempotencyKeyLog UNBOUNDED =
      new IdempotencyKeyLog(List.of(), Integer.MAX_VALUE);

  /** Returns 0 before the first change. */
  public long getAnchor() {
    return changeIds.isEmpty() ? 0 : changeIds.getLast();
  }

  /** A quarter of the capacity is left for the changes that are applied before a checked call. */
  public boolean coversChangesAfter(long anchor) {
    int index = changeIds.lastIndexOf(anchor);
    return (index >= 0 || anchor == 0) && changeIds.size() - index <= capacity - capacity / 4;
  }
}
