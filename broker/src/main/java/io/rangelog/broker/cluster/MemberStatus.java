package io.rangelog.broker.cluster;

import io.rangelog.consensus.raft.RaftStatus;
import java.util.SortedMap;

/**
 * What one broker knows about its own role in the cluster.
 *
 * @param serving whether its disk is confirmed, registered and not hung
 * @param raftStatusesByGroup for each group of which this broker is or was a member
 */
public record MemberStatus(
    long diskId, boolean serving, SortedMap<Integer, RaftStatus> raftStatusesByGroup) {}
