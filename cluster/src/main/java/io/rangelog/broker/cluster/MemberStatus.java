package io.rangelog.broker.cluster;

import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.DiskWait;
import java.util.List;
import java.util.SortedMap;

/**
 * What one broker knows about its own role in the cluster.
 *
 * @param serving whether its disk is registered and not hung
 * @param raftStatusesByGroup for each group of which this broker is or was a member
 * @param waits for each of those groups that cannot elect a leader
 * @param stopping whether it is moving its leaderships away before its process ends
 */
public record MemberStatus(
    long diskId,
    boolean serving,
    SortedMap<Integer, RaftStatus> raftStatusesByGroup,
    List<DiskWait> waits,
    BrokerMode mode,
    boolean stopping) {}
