package io.rangelog.consensus.swim;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/**
 * The members that one member talks to. On the ring of all members in ID order, it takes steps of
 * 1, 2, 4 and so on, and for each stride its neighbor is the first member that is not dead. Each
 * stride thus permutes those members, so both the out-degree and the in-degree are at most the
 * logarithm of the member count, whichever members are dead. Stride 1 gives each member a prober.
 *
 * @param skippedIds the dead members that would be neighbors if they returned
 */
record Overlay(List<Integer> neighborIds, List<Integer> skippedIds) {
  static Overlay compute(NavigableMap<Integer, MemberRecord> records, int selfId) {
    List<MemberRecord> ring = new ArrayList<>(records.tailMap(selfId, true).values());
    ring.addAll(records.headMap(selfId, false).values());
    Set<Integer> neighborIds = new LinkedHashSet<>();
    Set<Integer> skippedIds = new LinkedHashSet<>();
    for (int stride = 1; stride < ring.size(); stride *= 2) {
      int index = stride;
      // The member at index 0 is selfId, which is never dead and ends the cycle.
      while (ring.get(index).dead) {
        skippedIds.add(ring.get(index).brokerId);
        index = (index + stride) % ring.size();
      }
      if (index != 0) {
        neighborIds.add(ring.get(index).brokerId);
      }
    }
    return new Overlay(List.copyOf(neighborIds), List.copyOf(skippedIds));
  }
}
