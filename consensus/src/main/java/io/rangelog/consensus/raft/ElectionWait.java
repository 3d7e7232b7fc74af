package io.rangelog.consensus.raft;

import java.util.List;

/**
 * Why a group has no leader.
 *
 * @param disks the disks that did not answer the last ballot or need an acceptance, in ID order
 * @param needsDataLoss whether committed entries may exist only on those disks and on lost ones
 * @param needsRestore whether all disks that answered are restored, and may lack committed entries
 */
public record ElectionWait(List<MemberId> disks, boolean needsDataLoss, boolean needsRestore) {
  public List<Integer> listBrokerIds() {
    return disks.stream().map(MemberId::brokerId).distinct().toList();
  }
}
