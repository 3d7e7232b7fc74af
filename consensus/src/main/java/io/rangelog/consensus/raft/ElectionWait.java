package io.rangelog.consensus.raft;

import java.util.List;

/**
 * Why a group has no leader.
 *
 * @param brokerIds the brokers whose disks did not answer the last ballot, in ID order
 * @param needsDataLoss whether committed entries may exist only on those disks and on lost ones
 * @param needsRestore whether all disks that answered, and a majority of the voters, are restored
 */
public record ElectionWait(List<Integer> brokerIds, boolean needsDataLoss, boolean needsRestore) {}
