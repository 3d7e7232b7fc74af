package io.rangelog.broker.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.archive.AsyncSteps;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.proto.ArchiveGeneration;
import io.rangelog.protocol.proto.RestoreFromArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A point names the URIs of its cluster's own restores. If {@code store}, which is at {@code uri},
 * is a copy that has what the point needs of such a source, the restored cluster uses the copy
 * instead. It deletes in no other store, because nothing shows whether {@code store} is a copy
 * whose original still runs.
 */
record SourceRelocation(BackupStore store, ArchiveChecks checks, LoadedPoint loaded, String uri) {
  /** Returns the generations of the point, with the URIs that the restored cluster will use. */
  CompletableFuture<ArchiveGenerations> relocateSources() {
    List<ArchiveGeneration> originals = loaded.getGenerations().laterGenerations();
    return AsyncSteps.mapEach(originals, 1, this::relocateIfCopied)
        .thenCompose(
            relocated -> {
              List<ArchiveGeneration> result = new ArrayList<>(relocated);
              return AsyncSteps.runForEach(
                      IntStream.range(0, result.size())
                          .filter(index -> !result.get(index).equals(originals.get(index)))
                          .boxed()
                          .toList(),
                      1,
                      index ->
                          selectStore(result, index, removeOwnership(originals.get(index)))
                              .thenAccept(selected -> result.set(index, selected)))
                  .thenApply(_ -> new ArchiveGenerations(List.copyOf(result)));
            });
  }

  private CompletableFuture<ArchiveGeneration> relocateIfCopied(ArchiveGeneration generation) {
    RestoreFromArchive request = generation.getSource().getRequest();
    if (!generation.hasSource() || request.getUri().equals(uri)) {
      return completedFuture(generation);
    }
    ArchiveGeneration.Builder relocated = generation.toBuilder();
    relocated.getSourceBuilder().getRequestBuilder().setUri(uri);
    return store
        .selectSource(relocated.getSource().getRequest())
        .hasAnyMarker()
        .thenApply(isCopied -> isCopied ? relocated.build() : removeOwnership(generation));
  }

  /** Returns {@code original} if fewer streams are damaged with it than with the present entry. */
  private CompletableFuture<ArchiveGeneration> selectStore(
      List<ArchiveGeneration> generations, int index, ArchiveGeneration original) {
    ArchiveGeneration present = generations.get(index);
    List<ArchiveGeneration> alternative = new ArrayList<>(generations);
    alternative.set(index, original);
    return countDamagedStreams(generations)
        .thenCompose(
            count ->
                count == 0
                    ? completedFuture(present)
                    : countDamagedStreams(alternative)
                        .thenApply(other -> other < count ? original : present));
  }

  private CompletableFuture<Integer> countDamagedStreams(List<ArchiveGeneration> generations) {
    return checks
        .findDamage(
            store,
            new ArchiveGenerations(List.copyOf(generations)),
            ArchiveChecks.listArchives(
                loaded.point().getTopicsList().stream().flatMap(loaded::listStreams)))
        .thenApply(Map::size);
  }

  private static ArchiveGeneration removeOwnership(ArchiveGeneration generation) {
    ArchiveGeneration.Builder result = generation.toBuilder();
    result.getSourceBuilder().getRequestBuilder().clearTakeOwnership();
    return result.build();
  }
}
