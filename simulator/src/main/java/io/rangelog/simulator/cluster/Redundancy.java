package io.rangelog.simulator.cluster;

import io.rangelog.broker.Broker;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.node.CatchUpCheck;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.StreamModel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Compares the copies of streams and Raft logs with what a cluster without faults must have. */
public final class Redundancy {
  private static final int REPLICATION_FACTOR = 3;

  private final SimulatedCluster cluster;
  private final ClusterModel model;
  private final int shardCount;
  private final Map<Broker, CatchUpCheck> catchUpChecks = new HashMap<>();

  public Redundancy(SimulatedCluster cluster, ClusterModel model, int shardCount) {
    this.cluster = cluster;
    this.model = model;
    this.shardCount = shardCount;
  }

  /** Describes each running process that would not become ready if it had just started. */
  public List<String> findUnreadyBrokers() {
    List<String> obstacles = new ArrayList<>();
    for (BrokerHost host : cluster.getBrokers()) {
      RunningBroker running = host.getRunningBroker();
      if (running != null) {
        catchUpChecks
            .computeIfAbsent(running.broker(), broker -> broker.createProbe().startCatchUpCheck())
            .findObstacle()
            .ifPresent(obstacle -> obstacles.add(host.getHost() + ": " + obstacle));
      }
    }
    return obstacles;
  }

  /** Describes each broker that does not serve, and each missing copy of a stream or group. */
  public List<String> findMissingCopies() {
    List<String> deficits = new ArrayList<>();
    Map<ReplicaId, MemberStatus> members = findServingMembers(deficits);
    int expectedCount = Math.min(REPLICATION_FACTOR, cluster.getBrokers().size());
    for (int group = ClusterView.ROOT_GROUP; group < shardCount; group++) {
      List<ReplicaId> voters = findVoters(members, group);
      long servingCount = voters.stream().filter(members::containsKey).count();
      // A group of five keeps one lost voter that nobody can replace: four tolerate no more faults.
      boolean isIrreplaceable = servingCount == members.size() && servingCount > expectedCount;
      if (servingCount < expectedCount || (servingCount < voters.size() && !isIrreplaceable)) {
        deficits.add("group " + group + " has the settled voters " + voters);
      }
    }
    for (StreamModel stream : listUnarchivedStreams()) {
      List<ReplicaId> replicas = stream.getMetadata().replicas();
      long copyCount =
          replicas.stream()
              .filter(members::containsKey)
              .filter(
                  replica ->
                      !stream.isClosed()
                          || stream.getDurablePosition(replica.brokerId())
                              >= stream.getEndPosition())
              .count();
      if (replicas.size() != expectedCount || copyCount != expectedCount) {
        deficits.add(stream + (stream.isClosed() ? " (closed)" : " (open)") + " needs repair");
      }
      for (long number = copyCount + 1; number <= expectedCount; number++) {
        deficits.add(stream + " lacks copy " + number);
      }
    }
    return deficits;
  }

  /**
   * Describes each stream or group with two copies in one rack while another rack has none, and
   * each open stream with two on one machine.
   */
  public List<String> findRackDeficits() {
    List<String> deficits = new ArrayList<>();
    Map<ReplicaId, MemberStatus> members = findServingMembers(deficits);
    long rackCount = countRacks(members.keySet());
    for (int group = ClusterView.ROOT_GROUP; group < shardCount; group++) {
      List<ReplicaId> voters = findVoters(members, group);
      if (countRacks(voters.stream().filter(members::containsKey).toList())
          < Math.min(voters.size(), rackCount)) {
        deficits.add("group " + group + " on " + voters + " leaves a rack unused");
      }
    }
    for (StreamModel stream : listUnarchivedStreams()) {
      if (countRacks(stream.getMetadata().replicas()) < Math.min(REPLICATION_FACTOR, rackCount)) {
        deficits.add(
            stream + (stream.isClosed() ? " (closed)" : " (open)") + " leaves a rack unused");
      }
      if (!stream.isClosed() && hasReplicasOnOneMachine(stream)) {
        deficits.add(stream + " has two replicas on one machine");
      }
    }
    return deficits;
  }

  /** Describes each broker that does not serve, unless it is destroyed. */
  public List<String> findStoppedBrokers() {
    List<String> deficits = new ArrayList<>();
    findServingMembers(deficits);
    return deficits;
  }

  /** Returns the streams that metadata lists on the broker. */
  public List<StreamModel> findStreams(int brokerId) {
    return listRetainedStreams().stream()
        .filter(stream -> stream.getMetadata().brokerIds().contains(brokerId))
        .toList();
  }

  private List<StreamModel> listUnarchivedStreams() {
    return listRetainedStreams().stream()
        .filter(stream -> !stream.getMetadata().isArchived())
        .toList();
  }

  private List<StreamModel> listRetainedStreams() {
    return model.getStreams().stream().filter(stream -> !stream.isRemoved()).toList();
  }

  private Map<ReplicaId, MemberStatus> findServingMembers(List<String> deficits) {
    Map<ReplicaId, MemberStatus> members = new LinkedHashMap<>();
    for (BrokerHost broker : cluster.getBrokers()) {
      MemberStatus status = broker.getMemberStatus();
      if (status != null && status.serving()) {
        members.put(new ReplicaId(broker.getBrokerId(), status.diskId()), status);
      } else if (!broker.isDestroyed()) {
        deficits.add("broker " + broker.getBrokerId() + " does not serve");
      }
    }
    return members;
  }

  /**
   * Returns the voters in the group's highest term, or none while an election or a change is due.
   */
  private List<ReplicaId> findVoters(Map<ReplicaId, MemberStatus> members, int group) {
    RaftStatus newest = null;
    for (Map.Entry<ReplicaId, MemberStatus> member : members.entrySet()) {
      RaftStatus status = member.getValue().raftStatusesByGroup().get(group);
      if (status != null
          && status.leader() != null
          && status.leader().brokerId() == member.getKey().brokerId()
          && (newest == null || status.term() > newest.term())) {
        newest = status;
      }
    }
    if (newest == null
        || newest.changeInProgress()
        || newest.membership().voters().stream().anyMatch(this::hasNewDiskGeneration)) {
      return List.of();
    }
    return newest.membership().voters().stream()
        .map(voter -> new ReplicaId(voter.brokerId(), voter.diskId()))
        .toList();
  }

  private boolean hasNewDiskGeneration(MemberId voter) {
    RunningBroker running = cluster.getBroker(voter.brokerId()).getRunningBroker();
    return running != null
        && running.storage().getDiskGeneration().getId() != voter.diskGenerationId();
  }

  private boolean hasReplicasOnOneMachine(StreamModel stream) {
    List<Integer> brokerIds = stream.getMetadata().brokerIds();
    return brokerIds.stream().map(id -> cluster.getBroker(id).getMachineId()).distinct().count()
        < brokerIds.size();
  }

  private long countRacks(Collection<ReplicaId> replicas) {
    return replicas.stream()
        .map(replica -> cluster.getBroker(replica.brokerId()).getRack())
        .distinct()
        .count();
  }
}
