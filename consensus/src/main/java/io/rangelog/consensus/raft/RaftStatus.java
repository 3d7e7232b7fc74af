package io.rangelog.consensus.raft;

import org.jspecify.annotations.Nullable;

/**
 * What one member knows about its group.
 *
 * @param leader the member that is believed to lead in {@code term}, possibly this one
 * @param membership the latest in this member's log; outdated while the member catches up
 * @param changeInProgress whether {@code membership} is not yet known to be committed
 * @param removed whether a leader has reported this member's committed removal. It is a hint: the
 *     report can be lost, is not durable, and is withdrawn if the member is added again
 */
public record RaftStatus(
    long term,
    @Nullable MemberId leader,
    Membership membership,
    boolean changeInProgress,
    boolean removed,
    long commitIndex,
    long lastIndex) {

  RaftStatus withoutIndexes() {
    return new RaftStatus(term, leader, membership, changeInProgress, removed, 0, 0);
  }
}
