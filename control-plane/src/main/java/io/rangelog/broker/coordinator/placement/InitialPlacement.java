package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.ReplicaSelector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Places the first streams of new topics, with adjacent keys on each replica set. Gossip does not
 * show a burst of creations in time, so each shard spreads its own streams evenly, and starts at a
 * broker of its own.
 */
public final class InitialPlacement {
  private final CoordinatorContext services;

  public InitialPlacement(CoordinatorContext services) {
    this.services = services;
  }

  /**
   * Returns the streams of a new topic, or none if too few brokers are alive.
   *
   * @param pendingCreations the topics that are proposed, but not in the metadata yet
   */
  public List<NewStream> planStreams(
      long topicId, int rangeCount, Collection<Change.CreateTopic> pendingCreations) {
    PlacementView cluster = services.brokers().getView();
    PlacementConfig placement = services.config().placement();
    List<Integer> leaderIds =
        selectLeaders(placement.getMinLeaderCount(rangeCount), countLedStreams(pendingCreations));
    ReplicaSelector selector = services.brokers().createSelector(topicId);
    selector.addMemberships(leaderIds, 1);
    List<NewStream> streams = new ArrayList<>();
    for (int leaderId : leaderIds) {
      List<Integer> brokerIds = selector.selectReplicas(List.of(leaderId), List.of(), List.of());
      NewStream members = services.brokers().createMembers(brokerIds);
      // Dead brokers may never return with their disks, and only a majority can close a stream.
      if (cluster.countAlive(brokerIds) > members.getReplicasCount() / 2) {
        selector.addMemberships(brokerIds.subList(1, brokerIds.size()), 1);
        streams.add(members);
      }
    }
    return streams;
  }

  /** Fills one replica set after the other, and returns the leaders in the order of their keys. */
  private List<Integer> selectLeaders(int count, Map<Integer, Integer> streamCounts) {
    PlacementView cluster = services.brokers().getView();
    ReplicaSets sets = cluster.getReplicaSets();
    Comparator<Integer> byStreamCount =
        Comparator.comparingInt(id -> streamCounts.getOrDefault(id, 0));
    Set<Integer> leaderIds = new LinkedHashSet<>();
    for (int brokerId : rankCandidates(count, byStreamCount)) {
      leaderIds.add(brokerId);
      sets.getSetsOfBroker(brokerId).stream()
          .flatMap(set -> set.brokerIds().stream())
          .filter(cluster::isLeaderCandidate)
          .sorted(byStreamCount)
          .forEach(leaderIds::add);
    }
    Map<Integer, Integer> indexesByBrokerId = new HashMap<>();
    sets.listBrokerIdsInOrder().forEach(id -> indexesByBrokerId.put(id, indexesByBrokerId.size()));
    return leaderIds.stream()
        .limit(count)
        .sorted(Comparator.comparingInt(id -> indexesByBrokerId.getOrDefault(id, -1)))
        .toList();
  }

  /**
   * Returns the brokers that lead the fewest streams of the shard first. Ties go to the least
   * loaded of the next {@code 2 * count} candidates after an index that differs between shards.
   */
  private List<Integer> rankCandidates(int count, Comparator<Integer> byStreamCount) {
    PlacementView cluster = services.brokers().getView();
    List<Integer> candidateIds = new ArrayList<>(cluster.getLeaderCandidateIds());
    // Reversed bits spread any count of shards evenly over the candidates.
    long reversedShard = Integer.toUnsignedLong(Integer.reverse(services.metadata().getShard()));
    Collections.rotate(candidateIds, (int) -((reversedShard * candidateIds.size()) >>> 32));
    return candidateIds.stream()
        .sorted(byStreamCount)
        .limit(2L * count)
        .sorted(byStreamCount.thenComparingDouble(cluster::getWeightedCost))
        .toList();
  }

  private Map<Integer, Integer> countLedStreams(Collection<Change.CreateTopic> pendingCreations) {
    Map<Integer, Integer> counts = new HashMap<>();
    for (Topic topic : services.metadata().getTopics()) {
      topic.getOpenStreams().forEach(stream -> counts.merge(stream.getLeaderId(), 1, Integer::sum));
    }
    for (Change.CreateTopic creation : pendingCreations) {
      creation
          .getStreamsList()
          .forEach(stream -> counts.merge(stream.getReplicas(0).getBrokerId(), 1, Integer::sum));
    }
    return counts;
  }
}
