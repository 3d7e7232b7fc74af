package io.rangelog.bench.kafka.driver;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives all brokers equal shares of leaders and followers. Kafka's own placement left about 40 of
 * 90 brokers without a leader. All partitions of a leader have the same followers, so that they
 * share their fetch requests.
 */
final class ReplicaAssignment {
  private static final int MAX_REPLICA_COUNT = 3;

  private ReplicaAssignment() {}

  /**
   * Returns the replicas of each partition, leader first. They are consecutive in {@code
   * brokerIds}, and therefore in different racks if broker i is in rack i mod the rack count.
   */
  static Map<Integer, List<Integer>> assignReplicas(
      List<Integer> brokerIds, int partitionCount, int firstLeaderIndex) {
    return IntStream.range(0, partitionCount)
        .boxed()
        .collect(
            Collectors.toMap(
                partition -> partition,
                partition -> listReplicas(brokerIds, firstLeaderIndex + partition)));
  }

  private static List<Integer> listReplicas(List<Integer> brokerIds, int leaderIndex) {
    return IntStream.range(0, Math.min(MAX_REPLICA_COUNT, brokerIds.size()))
        .mapToObj(offset -> brokerIds.get((leaderIndex + offset) % brokerIds.size()))
        .toList();
  }
}
