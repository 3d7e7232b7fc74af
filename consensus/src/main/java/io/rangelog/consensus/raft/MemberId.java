package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.RaftMember;
import java.util.Comparator;

/**
 * One disk generation of processes of a broker on one disk, which provably remembers all its votes
 * and acknowledgements. After a reboot, a restore or a wipe, the broker is another member, which
 * has never voted.
 */
public record MemberId(int brokerId, long diskId, long diskGenerationId)
    implements Comparable<MemberId> {
  private static final Comparator<MemberId> ORDER =
      Comparator.comparingInt(MemberId::brokerId)
          .thenComparingLong(MemberId::diskId)
          .thenComparingLong(MemberId::diskGenerationId);

  /**
   * Names a disk whose disk generation is unknown. A leader replaces such a member once it answers.
   */
  public MemberId(int brokerId, long diskId) {
    this(brokerId, diskId, 0);
  }

  public static MemberId fromProto(RaftMember member) {
    return new MemberId(member.getBrokerId(), member.getDiskId(), member.getDiskGenerationId());
  }

  public RaftMember toProto() {
    return RaftMember.newBuilder()
        .setBrokerId(brokerId)
        .setDiskId(diskId)
        .setDiskGenerationId(diskGenerationId)
        .build();
  }

  public MemberId withoutDiskGeneration() {
    return new MemberId(brokerId, diskId);
  }

  public boolean hasSameDisk(MemberId other) {
    return brokerId == other.brokerId && diskId == other.diskId;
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
