package io.rangelog.broker.cluster;

import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.DiskGeneration;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * What operators have declared with {@code broker declare-lost} and {@code cluster restore}. Each
 * list is sorted.
 */
public record DeclaredLosses(LossDeclarations declarations) {
  public static final DeclaredLosses NONE =
      new DeclaredLosses(LossDeclarations.getDefaultInstance());

  /** Returns a value that is equal on brokers with equal declarations. */
  public long computeHash() {
    return Hashes.hashKey(declarations.toByteArray());
  }

  public boolean isLost(long diskId) {
    return declarations.getLostDiskIdsList().contains(diskId);
  }

  /** Returns whether any loss or damage has been accepted. */
  public boolean hasAcceptance() {
    return declarations.getAcceptedDiskIdsCount()
            + declarations.getAcceptedIncarnationsCount()
            + declarations.getAcceptedDamageIdsCount()
        > 0;
  }

  /** Returns whether the disk is lost, and data that only it held may be given up. */
  public boolean isLossAccepted(long diskId) {
    return declarations.getAcceptedDiskIdsList().contains(diskId);
  }

  /** Returns whether data that a process has lost to damage may be given up. */
  public boolean isDamageAccepted(long incarnation) {
    return declarations.getAcceptedIncarnationsList().contains(incarnation);
  }

  /** Returns whether the damage with the {@link #computeDamageId} was known at an acceptance. */
  public boolean isKnownDamage(long damageId) {
    return declarations.getAcceptedDamageIdsList().contains(damageId);
  }

  /**
   * Returns whether {@code cluster restore} has accepted the rollback that began the disk
   * generation.
   */
  public boolean isRestoreDeclared(long diskGenerationId) {
    return isKnownDamage(computeRestoreId(diskGenerationId))
        || isKnownDamage(computeRestoreId(diskGenerationId + DiskGeneration.MAX_PROCESS_COUNT));
  }

  /**
   * Returns the damage ID of the rollback that began the disk generation of {@code incarnation}.
   * Peers know only the incarnation, so the processes of one disk generation have one of two IDs.
   */
  public static long computeRestoreId(long incarnation) {
    return computeDamageId(/* streamId= */ 0, incarnation / DiskGeneration.MAX_PROCESS_COUNT);
  }

  /** Returns the damage ID that records that {@code group} has applied the restore {@code name}. */
  public static long computeNamedRestoreId(String name, int group) {
    return computeDamageId(Hashes.hashKey(name.getBytes(StandardCharsets.UTF_8)), group);
  }

  /**
   * Identifies the damage that follows {@code intactPosition} in an open stream. The result stays
   * valid once the stream is closed.
   */
  public static long computeOpenDamageId(long streamId, long intactPosition) {
    return computeDamageId(streamId, -intactPosition);
  }

  /** {@code closureNumber} starts at 1, and rises with each loss in the closed stream. */
  public static long computeDamageId(long streamId, long closureNumber) {
    return Hashes.hashKey(
        new WireWriter().writeLong(streamId).writeLong(closureNumber).toByteArray());
  }

  public DeclaredLosses addDeclarations(LossDeclarations added) {
    return new DeclaredLosses(
        LossDeclarations.newBuilder()
            .addAllLostDiskIds(
                mergeIds(declarations.getLostDiskIdsList(), added.getLostDiskIdsList()))
            .addAllAcceptedDiskIds(
                mergeIds(declarations.getAcceptedDiskIdsList(), added.getAcceptedDiskIdsList()))
            .addAllAcceptedIncarnations(
                mergeIds(
                    declarations.getAcceptedIncarnationsList(),
                    added.getAcceptedIncarnationsList()))
            .addAllAcceptedDamageIds(
                mergeIds(declarations.getAcceptedDamageIdsList(), added.getAcceptedDamageIdsList()))
            .build());
  }

  private static List<Long> mergeIds(List<Long> first, List<Long> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }
}
