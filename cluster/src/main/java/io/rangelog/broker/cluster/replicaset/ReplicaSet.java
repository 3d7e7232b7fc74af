package io.rangelog.broker.cluster.replicaset;

import java.util.Collection;
import java.util.List;

/**
 * Brokers that replicate each other's streams.
 *
 * @param id positive, and unchanged when a member is replaced
 * @param brokerIds the members in ascending order
 * @param weight the set's share of the load, relative to a set whose members are in no other set
 */
public record ReplicaSet(int id, List<Integer> brokerIds, double weight) {
  /** The ID that no set has. */
  public static final int NO_ID = 0;

  public ReplicaSet {
    brokerIds = brokerIds.stream().sorted().toList();
  }

  public boolean containsBroker(int brokerId) {
    return brokerIds.contains(brokerId);
  }

  /** Returns how many of {@code otherIds} are members. */
  public int countMembers(Collection<Integer> otherIds) {
    int count = 0;
    for (Integer brokerId : brokerIds) {
      count += otherIds.contains(brokerId) ? 1 : 0;
    }
    return count;
  }
}
