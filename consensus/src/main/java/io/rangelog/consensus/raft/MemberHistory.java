package io.rangelog.consensus.raft;

import java.util.HashMap;
import java.util.Map;

/** The first disk generation in which this process saw each disk as a member of the group. */
final class MemberHistory {
  private final Map<MemberId, MemberId> firstMembersByDisk = new HashMap<>();

  void addMembers(Membership membership) {
    for (MemberId member : membership.getMembers()) {
      if (member.diskGenerationId() != 0) {
        firstMembersByDisk.putIfAbsent(member.withoutDiskGeneration(), member);
      }
    }
  }

  /** Returns whether {@code member} was rebooted or restored after it had joined the group. */
  boolean hasPredecessor(MemberId member) {
    return !member.equals(firstMembersByDisk.getOrDefault(member.withoutDiskGeneration(), member));
  }
}
