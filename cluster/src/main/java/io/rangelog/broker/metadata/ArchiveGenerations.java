package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.broker.metadata.proto.RestoreSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells which cluster holds the objects of each generation of one shard.
 *
 * @param laterGenerations those after the first, which is 0. The present one is last.
 */
public record ArchiveGenerations(List<ArchiveGeneration> laterGenerations) {
  public int getPresentId() {
    return laterGenerations.isEmpty() ? 0 : laterGenerations.getLast().getId();
  }

  /**
   * Returns the present generation if a restore from data directories has started it, or else 0.
   */
  public int getDirectoryRestoreId() {
    return laterGenerations.isEmpty() || laterGenerations.getLast().hasSource()
        ? 0
        : getPresentId();
  }

  /** Returns the cluster that wrote {@code generation}, unless that is this one. */
  public Optional<RestoreSource> findWriter(int generation) {
    return listSources(listSuccessors(generation)).findFirst();
  }

  /** Returns the source of the latest restore from an archive, up to {@code generation}. */
  public Optional<RestoreSource> findSource(int generation) {
    int count = laterGenerations.size() - listSuccessors(generation).size();
    return listSources(laterGenerations.subList(0, count).reversed()).findFirst();
  }

  /** Returns whether the stream's blocks may list sequences of records that a restore has lost. */
  public boolean isInherited(long streamId) {
    return listSources(laterGenerations).anyMatch(source -> streamId <= source.getLastStreamId());
  }

  /**
   * Returns whether every restore since {@code generation} has taken the ownership of its source.
   */
  boolean isDeletable(int generation) {
    return containsId(generation)
        && listSuccessors(generation).stream()
            .allMatch(each -> each.getSource().getRequest().getTakeOwnership());
  }

  /** Returns whether these are the generations of {@code earlier}, or continue them. */
  public boolean startsWith(ArchiveGenerations earlier) {
    int count = earlier.laterGenerations.size();
    return count <= laterGenerations.size()
        && new ArchiveGenerations(laterGenerations.subList(0, count)).getPresentId()
            == earlier.getPresentId();
  }

  public boolean containsId(int generation) {
    return generation == 0
        || laterGenerations.stream().anyMatch(each -> each.getId() == generation);
  }

  /** Returns the generations as they were before {@code generation} started. */
  public ArchiveGenerations selectPredecessors(int generation) {
    return new ArchiveGenerations(
        laterGenerations.stream().takeWhile(each -> each.getId() != generation).toList());
  }

  public List<ArchiveGeneration> listSuccessors(int generation) {
    return generation == 0
        ? laterGenerations
        : laterGenerations.stream().dropWhile(each -> each.getId() != generation).skip(1).toList();
  }

  private static Stream<RestoreSource> listSources(List<ArchiveGeneration> generations) {
    return generations.stream()
        .filter(ArchiveGeneration::hasSource)
        .map(ArchiveGeneration::getSource);
  }
}
