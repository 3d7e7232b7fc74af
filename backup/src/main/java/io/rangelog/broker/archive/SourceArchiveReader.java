package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.archive.ArchiveReader;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.broker.dataplane.common.ClosureSpans;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.Block;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Supplies an upload with the blocks of the archive that it replaces. A filler stands for a damaged
 * row group only if the closure has given that up, so no manifest hides a loss.
 */
final class SourceArchiveReader {
  private final CompletableFuture<ArchiveReader> source;
  private final StreamCommand.Archive upload;
  private ArchiveStatus.@Nullable Span damagedSpan;
  private boolean hasUnreadableObject;

  SourceArchiveReader(CompletableFuture<ArchiveReader> source, StreamCommand.Archive upload) {
    this.source = source;
    this.upload = upload;
  }

  /** Returns at least one of the consecutive blocks after {@code position}. */
  CompletableFuture<List<Block>> readBlocks(long position) {
    return source
        .exceptionallyCompose(
            failure ->
                recordFault(failure)
                    ? recordDamage(0, upload.getClosure().getEndPosition(), failure)
                    : failedFuture(failure))
        .thenCompose(reader -> readRowGroup(reader, reader.findRowGroup(position)));
  }

  /** Returns the blocks whose damage has failed {@link #readBlocks}. */
  Optional<ArchiveStatus.Span> findDamagedSpan() {
    return Optional.ofNullable(damagedSpan);
  }

  /** Returns whether the store has refused an object so far, whose bytes may be intact. */
  boolean hasUnreadableObject() {
    return hasUnreadableObject;
  }

  private CompletableFuture<List<Block>> readRowGroup(ArchiveReader reader, int index) {
    RowGroupEntry entry = reader.getManifest().getRowGroups(index);
    return reader
        .readBlocks(index)
        .exceptionallyCompose(
            failure -> {
              if (!recordFault(failure)) {
                return failedFuture(failure);
              }
              return isGivenUp(entry)
                  ? completedFuture(List.of(createFiller(reader, entry)))
                  : findDamageEnd(reader, index)
                      .thenCompose(end -> recordDamage(entry.getAfterPosition(), end, failure));
            });
  }

  /** Returns the end of the consecutive damaged row groups that start with {@code index}. */
  private CompletableFuture<Long> findDamageEnd(ArchiveReader reader, int index) {
    long endPosition = reader.getManifest().getRowGroups(index).getLastPosition();
    if (index + 1 == reader.getManifest().getRowGroupsCount()) {
      return completedFuture(endPosition);
    }
    return reader
        .readBlocks(index + 1)
        .thenApply(_ -> endPosition)
        .exceptionallyCompose(
            failure ->
                recordFault(failure) ? findDamageEnd(reader, index + 1) : failedFuture(failure));
  }

  private <T> CompletableFuture<T> recordDamage(
      long afterPosition, long throughPosition, Throwable failure) {
    damagedSpan =
        ArchiveStatus.Span.newBuilder()
            .setAfterPosition(afterPosition)
            .setThroughPosition(throughPosition)
            .build();
    return failedFuture(failure);
  }

  private boolean isGivenUp(RowGroupEntry entry) {
    return ClosureSpans.isGivenUp(
        upload.getClosure(), entry.getAfterPosition(), entry.getLastPosition());
  }

  private Block createFiller(ArchiveReader reader, RowGroupEntry entry) {
    return Block.createFiller(
        reader.getManifest().getStreamId(),
        entry.getAfterPosition(),
        entry.getLastPosition(),
        Math.min(entry.getLastPosition(), upload.getLastRecordPosition()),
        Block.MIN_FILLER_BYTES);
  }

  /** Returns whether {@code failure} is the fault of an object. */
  private boolean recordFault(Throwable failure) {
    hasUnreadableObject |= ArchiveStore.isUnreadable(failure);
    return ArchiveStore.isDamage(failure) || ArchiveStore.isUnreadable(failure);
  }
}
