package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.Watermarks;
import java.util.List;

/** What the host of a member knows about disks. Only a unanimous {@link Ballot} depends on it. */
public interface DiskRegistry {
  /** As a witness's disk ID, it stands for disks that exist but cannot be named. */
  long UNKNOWN_DISK_ID = 0;

  /** Returns whether an operator has declared that the member's disk will never answer again. */
  boolean isDeclaredLost(MemberId member);

  /** Returns whether a broker is known to run on the member's disk, so that it will answer. */
  boolean isRunning(MemberId member);

  /** Returns whether the operator has also accepted the loss of entries that only it held. */
  boolean isLossAccepted(MemberId member);

  /**
   * Returns whether the local disk is known to have lost writes since the disk generation {@code
   * diskGenerationId} began, or ever if that is 0.
   */
  boolean isRolledBackSince(long diskGenerationId);

  /**
   * Returns whether the local broker has known a leader of the group, and its disk has since been
   * neither returned to a backup or snapshot, nor moved to another machine.
   */
  boolean isExcludedFromRestore();

  /**
   * Returns whether the local disk is intact, and its broker has known no leader of the group since
   * a graceful stop. A restore of a backup from that stop is undetectable on such a disk.
   */
  boolean isIdleSinceStop();

  /** Like {@link #isRolledBackSince}, and also true after a move to a machine that cannot tell. */
  boolean mayHaveBeenRestoredSince(long diskGenerationId);

  /** Returns false while the local disk may belong to an abandoned history. */
  boolean isHistoryConfirmed();

  /** Returns what the local machine remembers, whether or not its disk was restored. */
  Watermarks getWatermarks();

  /** Returns the highest term of which the local disk knows that a leader committed in it. */
  long getAnnouncedTerm();

  /** Returns whether an operator has accepted what the member's running broker has lost. */
  boolean isDamageAccepted(MemberId member);

  /** Returns whether an operator has declared a restore of the cluster to the member's disk. */
  boolean isRestoreDeclared(MemberId member);

  /** Returns the disks that may have become members without this member's log showing it. */
  List<MemberId> listWitnesses();

  /** Returns the earlier disks of the brokers that the last known leader had as voters. */
  List<MemberId> listReplacedDisks();
}
