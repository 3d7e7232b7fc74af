package io.rangelog.client.group;

import io.rangelog.protocol.IntervalSet;
import org.jspecify.annotations.Nullable;

/** The keys for which a worker's {@code AssignmentListener} may hold state. Not thread-safe. */
final class AnnouncedKeys {
  /** A call of {@code onAssigned} or {@code onRevoked}. */
  record ListenerCall(boolean isAssignment, IntervalSet keys) {}

  private IntervalSet keys = IntervalSet.EMPTY;

  /** The part of {@link #keys} whose next record may not follow the last polled one. */
  private IntervalSet staleKeys = IntervalSet.EMPTY;

  IntervalSet getKeys() {
    return keys;
  }

  void invalidateKeys(IntervalSet invalidKeys) {
    staleKeys = staleKeys.union(invalidKeys.intersect(keys));
  }

  /** Returns the call that must precede the next record, if any. */
  @Nullable ListenerCall findCall(IntervalSet releasableKeys, IntervalSet readableKeys) {
    IntervalSet revokedKeys = staleKeys.union(releasableKeys.intersect(keys));
    if (!revokedKeys.isEmpty()) {
      return new ListenerCall(/* isAssignment= */ false, revokedKeys);
    }
    IntervalSet assignedKeys = readableKeys.subtract(keys);
    return assignedKeys.isEmpty() ? null : new ListenerCall(/* isAssignment= */ true, assignedKeys);
  }

  /** Assigned keys count from here, so that their loss during the call is noticed. */
  void startCall(ListenerCall call) {
    if (call.isAssignment()) {
      keys = keys.union(call.keys());
    }
  }

  void finishCall(ListenerCall call, boolean hasReturned) {
    if (!hasReturned) {
      invalidateKeys(call.keys());
    } else if (!call.isAssignment()) {
      keys = keys.subtract(call.keys());
      staleKeys = staleKeys.subtract(call.keys());
    }
  }
}
