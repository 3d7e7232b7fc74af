package io.rangelog.broker.metadata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Lets the closed streams of a shard share their replica lists, of which few are distinct. */
final class ReplicaLists {
  /** A full table starts again, which costs memory for some duplicates and nothing else. */
  private static final int MAX_LIST_COUNT = 1 << 14;

  private final Map<List<ReplicaId>, List<ReplicaId>> lists = new HashMap<>();

  /** Returns a list equal to {@code replicas}, which must be immutable. */
  List<ReplicaId> internList(List<ReplicaId> replicas) {
    if (lists.size() == MAX_LIST_COUNT) {
      lists.clear();
    }
    return lists.computeIfAbsent(replicas, Function.identity());
  }
}
