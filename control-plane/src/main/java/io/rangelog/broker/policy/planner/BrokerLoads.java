package io.rangelog.broker.policy.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The sums of all topics' loads on each broker. */
public final class BrokerLoads {
  /** A followed record costs about this fraction of a led one, mostly in the producer table. */
  static final double FOLLOWER_COST = 0.3;

  private final Map<Integer, Double> ledLoads = new HashMap<>();
  private final Map<Integer, Double> pinnedLoads = new HashMap<>();
  private final Map<Integer, Double> followedLoads = new HashMap<>();
  private final Map<Integer, Map<Integer, Double>> followedLoadsByLeaderId = new HashMap<>();

  public BrokerLoads(List<TopicDemand> topics) {
    for (TopicDemand topic : topics) {
      Slice.groupRuns(topic.slices())
          .forEach(run -> addRun(run.getFirst().brokerIds(), Slice.sumLoads(run)));
      for (Slice slice : topic.pinnedSlices()) {
        addRun(slice.brokerIds(), slice.load());
        pinnedLoads.merge(slice.getLeaderId(), slice.load(), Double::sum);
      }
    }
  }

  double getLedLoad(int brokerId) {
    return ledLoads.getOrDefault(brokerId, 0.0);
  }

  double getPinnedLoad(int brokerId) {
    return pinnedLoads.getOrDefault(brokerId, 0.0);
  }

  /** Returns the cost of the broker's following, as a led load. */
  double getFollowerWork(int brokerId) {
    return FOLLOWER_COST * followedLoads.getOrDefault(brokerId, 0.0);
  }

  /** Returns the cost of the broker's leading and following, in which capacities are stated. */
  double getWork(int brokerId) {
    return getLedLoad(brokerId) + getFollowerWork(brokerId);
  }

  /** Returns how much of the load of {@code leaderId} each broker follows, in ID order. */
  Map<Integer, Double> getFollowedLoads(int leaderId) {
    return followedLoadsByLeaderId.getOrDefault(leaderId, Map.of());
  }

  /** Counts a planned move. The followers of its target are not known yet. */
  void addMove(Move move) {
    ledLoads.merge(move.slice().getLeaderId(), -move.slice().load(), Double::sum);
    ledLoads.merge(move.target().leaderId(), move.slice().load(), Double::sum);
  }

  private void addRun(List<Integer> brokerIds, double load) {
    ledLoads.merge(brokerIds.getFirst(), load, Double::sum);
    for (int followerId : brokerIds.subList(1, brokerIds.size())) {
      followedLoads.merge(followerId, load, Double::sum);
      followedLoadsByLeaderId
          .computeIfAbsent(brokerIds.getFirst(), _ -> new TreeMap<>())
          .merge(followerId, load, Double::sum);
    }
  }
}
