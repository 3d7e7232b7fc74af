package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.policy.LayoutPolicy;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.ReplicaSelector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Places the first streams of new topics. Gossip does not show a burst of creations in time, so
 * each shard spreads its own streams evenly, and starts at a broker of its own.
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
        cluster.selectInitialLeaders(
            LayoutPolicy.getMinLeaderCount(placement, rangeCount),
            countLedStreams(pendingCreations),
            services.metadata().getShard());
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
