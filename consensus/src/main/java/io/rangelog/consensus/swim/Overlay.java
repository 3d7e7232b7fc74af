package io.rangelog.consensus.swim;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/**
 * The members that one member talks to. On the ring of all members in ID order, its neighbors are
 * the first that are not dead at distances 1, 2, 4 and so on. That bounds connections and hops by
 * the logarithm of the member count, and gives every member that is not dead a prober.
 *
 * @param skippedIds the dead members that would be neighbors if they returned
 */
record Overlay(List<Integer> neighborIds, List<Integer> skippedIds) {
  static Overlay compute(NavigableMap<Integer, MemberRecord> records, int selfId) {
    List<MemberRecord> ring = new ArrayList<>(records.tailMap(selfId, true).values());
    ring.addAll(records.headMap(selfId, false).values());
    Set<Integer> neighborIds = new LinkedHashSet<>();
    Set<Integer> skippedIds = new LinkedHashSet<>();
    for (int distance = 1; distance < ring.size(); distance *= 2) {
      int index = distance;
      while (index < ring.size() && ring.get(index).dead) {
        skippedIds.add(ring.get(index++).brokerId);
      }
      if (index < ring.size()) {
        neighborIds.add(ring.get(index).brokerId);
      }
    }
    return new Overlay(List.copyOf(neighborIds), List.copyOf(skippedIds));
  }
}
