package io.rangelog.simulator.workload;

import io.rangelog.client.AssignmentListener;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.KeySet;
import io.rangelog.client.common.HashKeySet;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;

/** Checks the contract of {@link AssignmentListener} for one worker. */
public final class CheckingListener implements AssignmentListener {
  private final String workerName;

  /** The append time of each assigned key's last record since its assignment, or 0. */
  private final IntervalMap<Long> positions = new IntervalMap<>();

  public CheckingListener(String workerName) {
    this.workerName = workerName;
  }

  @Override
  public void onAssigned(KeySet keys) {
    IntervalSet intervals = HashKeySet.getIntervals(keys);
    if (!PositionMaps.getKeys(positions).intersect(intervals).isEmpty()) {
      throw new Violation(Property.GROUP, "%s was assigned %s twice", workerName, keys);
    }
    positions.put(intervals, 0L);
  }

  @Override
  public void onRevoked(KeySet keys) {
    IntervalSet intervals = HashKeySet.getIntervals(keys);
    if (!PositionMaps.getKeys(positions).containsAll(intervals)) {
      throw new Violation(Property.GROUP, "%s lost %s without having them", workerName, keys);
    }
    positions.put(intervals, null);
  }

  /** Requires assigned keys, and no repeat since their assignment. */
  public void checkBatch(GroupBatch batch) {
    for (ConsumerRecord record : batch) {
      long hash = Hashes.hashKey(record.getKey());
      Long lastPosition = positions.get(hash);
      if (lastPosition == null || lastPosition >= record.getAppendTimeNanos()) {
        throw new Violation(
            Property.GROUP,
            "%s polled position %d of hash %x, but its state for that key is at %s",
            workerName,
            record.getAppendTimeNanos(),
            hash,
            String.valueOf(lastPosition));
      }
      positions.put(new HashInterval(hash, hash), record.getAppendTimeNanos());
    }
  }
}
