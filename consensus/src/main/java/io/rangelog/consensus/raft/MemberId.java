package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.RaftMember;
import java.util.Comparator;

/** A broker on one disk. With a wiped disk it is another member, which has never voted. */
public record MemberId(int brokerId, long diskId) implements Comparable<MemberId> {
  private static final Comparator<MemberId> ORDER =
      Comparator.comparingInt(MemberId::brokerId).thenComparingLong(MemberId::diskId);

  public static MemberId fromProto(RaftMember member) {
    return new MemberId(member.getBrokerId(), member.getDiskId());
  }

  public RaftMember toProto() {
    return RaftMember.newBuilder().setBrokerId(brokerId).setDiskId(diskId).build();
  }

  @Override
  public int compareTo(MemberId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return brokerId + "/" + Long.toHexString(diskId);
  }
}
