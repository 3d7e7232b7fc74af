package io.rangelog.broker.cluster;

import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.protocol.ClusterIds;
import java.util.List;

/**
 * The identity of a broker and the settings of its control plane.
 *
 * @param machineId equal for the brokers of one machine, or empty if the host of {@code
 *     advertisedAddress} identifies it
 * @param advertisedAddress the {@code HOST:PORT} that peers and clients connect to
 * @param seeds the addresses of the founders, equal on all founders; a broker that joins a running
 *     cluster needs only one of them
 * @param clusterId the only cluster that the broker may belong to, or {@link ClusterIds#NONE} for
 *     that of its data directory or its seeds
 * @param shardCount the number of metadata shards, which is read only when the cluster is formed
 * @param offlineUpgrade the operator's assertion that no broker of an earlier release runs or will
 *     run, which permits raising a feature version that this release no longer supports
 */
public record ClusterConfig(
    int brokerId,
    String rack,
    String machineId,
    String listenAddress,
    String advertisedAddress,
    List<String> seeds,
    long clusterId,
    int shardCount,
    ClusterTimeouts timeouts,
    RaftConfig raft,
    boolean offlineUpgrade) {
  public static final int DEFAULT_SHARD_COUNT = 16;

  /** Topic IDs carry their shard in one byte. */
  public static final int MAX_SHARD_COUNT = 256;

  /** The longest DNS name. */
  private static final int MAX_MACHINE_ID_LENGTH = 253;

  public ClusterConfig {
    if (brokerId < 0) {
      throw new IllegalArgumentException("brokerId must be at least 0, but is " + brokerId);
    }
    if (rack.isBlank()) {
      throw new IllegalArgumentException("rack must not be blank");
    }
    if (machineId.length() > MAX_MACHINE_ID_LENGTH) {
      throw new IllegalArgumentException(
          "machine-id must have at most %d characters, but has %d"
              .formatted(MAX_MACHINE_ID_LENGTH, machineId.length()));
    }
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("seeds must contain at least one address");
    }
    if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shardCount must be from 1 to " + MAX_SHARD_COUNT + ", but is " + shardCount);
    }
    seeds = seeds.stream().distinct().sorted().toList();
  }

  /** Returns the defaults for a broker that listens on, and advertises, {@code address}. */
  public static ClusterConfig createDefault(
      int brokerId, String rack, String address, List<String> seeds) {
    return new ClusterConfig(
        brokerId,
        rack,
        /* machineId= */ "",
        address,
        address,
        seeds,
        ClusterIds.NONE,
        DEFAULT_SHARD_COUNT,
        ClusterTimeouts.createDefault(),
        RaftConfig.createDefault(),
        false);
  }

  public boolean allowsCluster(long id) {
    return clusterId == ClusterIds.NONE || clusterId == id;
  }

  public ClusterConfig withMachineId(String id) {
    return new ClusterConfig(
        brokerId,
        rack,
        id,
        listenAddress,
        advertisedAddress,
        seeds,
        clusterId,
        shardCount,
        timeouts,
        raft,
        offlineUpgrade);
  }

  public ClusterConfig withListenAddress(String address) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        address,
        advertisedAddress,
        seeds,
        clusterId,
        shardCount,
        timeouts,
        raft,
        offlineUpgrade);
  }

  public ClusterConfig withSeeds(List<String> addresses) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        listenAddress,
        advertisedAddress,
        addresses,
        clusterId,
        shardCount,
        timeouts,
        raft,
        offlineUpgrade);
  }

  public ClusterConfig withClusterId(long id) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        listenAddress,
        advertisedAddress,
        seeds,
        id,
        shardCount,
        timeouts,
        raft,
        offlineUpgrade);
  }

  public ClusterConfig withShardCount(int count) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        listenAddress,
        advertisedAddress,
        seeds,
        clusterId,
        count,
        timeouts,
        raft,
        offlineUpgrade);
  }

  public ClusterConfig withTimeouts(ClusterTimeouts newTimeouts) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        listenAddress,
        advertisedAddress,
        seeds,
        clusterId,
        shardCount,
        newTimeouts,
        raft,
        offlineUpgrade);
  }

  public ClusterConfig withRaft(RaftConfig newRaft) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        listenAddress,
        advertisedAddress,
        seeds,
        clusterId,
        shardCount,
        timeouts,
        newRaft,
        offlineUpgrade);
  }

  public ClusterConfig withOfflineUpgrade(boolean isOffline) {
    return new ClusterConfig(
        brokerId,
        rack,
        machineId,
        listenAddress,
        advertisedAddress,
        seeds,
        clusterId,
        shardCount,
        timeouts,
        raft,
        isOffline);
  }
}
