package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.broker.dataplane.producerstate.loss.ProducerSnapshots;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.proto.ProducerImport;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.ProducerStatePages;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Loads, on a stream's leader, the producer state of the restore point that the stream continues.
 */
record ProducerImporter(
    EventLoop dataLoop,
    BackupStore store,
    ArchiveGenerations generations,
    ProducerSnapshots table,
    BiConsumer<ArchiveRef, Throwable> failureListener) {
  private static final int MAX_CONCURRENT_SOURCE_COUNT = 4;

  /** Called on the data loop. */
  static boolean isImported(ProducerImport request, ProducerState state) {
    return request.getStartPositionsCount() > 0
        && request.getStartPositionsList().stream()
            .allMatch(
                start ->
                    state.getCoveredThrough(HashInterval.fromProto(start.getInterval()), 0)
                        >= start.getPosition());
  }

  CompletableFuture<Boolean> importState(ProducerImport request) {
    BackupStore source =
        store.selectSource(
            generations.findSource(generations.getPresentId()).orElseThrow().getRequest());
    return AsyncSteps.runForEach(
            request.getSnapshotExtentsList(),
            1,
            extent -> source.readExtent(extent).thenCompose(this::importPages))
        .thenCompose(
            _ ->
                AsyncSteps.runForEach(
                    request.getSourcesList(), MAX_CONCURRENT_SOURCE_COUNT, this::replaySource))
        .thenCompose(
            _ -> runOnDataLoop(() -> table.addImportedCoverage(request.getStartPositionsList())));
  }

  private CompletableFuture<Void> importPages(byte[] bytes) {
    return AsyncSteps.runForEach(
        Messages.parse(ProducerStatePages.parser(), bytes).getPagesList(),
        1,
        encoded -> {
          ProducerStatePage page =
              Messages.parse(ProducerStatePage.parser(), encoded.toByteArray());
          return runOnDataLoop(() -> table.importPage(page));
        });
  }

  private CompletableFuture<?> replaySource(ProducerScope.Source source) {
    ArchiveRef archive = new ArchiveRef(source.getStreamId(), source.getArchiveId());
    return store
        .archive()
        .openStream(store.loop(), generations, archive)
        .thenCompose(
            reader ->
                AsyncSteps.runForEach(
                    IntStream.rangeClosed(
                            reader.findRowGroup(source.getStartPosition()),
                            reader.findRowGroup(source.getEndPosition() - 1))
                        .boxed()
                        .toList(),
                    1,
                    index ->
                        reader
                            .readBlocks(index)
                            .thenCompose(
                                blocks ->
                                    runOnDataLoop(
                                        () ->
                                            blocks.stream()
                                                .filter(
                                                    block ->
                                                        block.getLastPosition()
                                                                > source.getStartPosition()
                                                            && block.getPreviousPosition()
                                                                < source.getEndPosition())
                                                .forEach(table::addRecords)))))
        .exceptionallyCompose(
            failure -> {
              failureListener.accept(archive, failure);
              return failedFuture(failure);
            });
  }

  private CompletableFuture<Boolean> runOnDataLoop(Runnable task) {
    return AsyncSteps.callOnLoop(
        dataLoop,
        () -> {
          task.run();
          return true;
        },
        store.loop());
  }
}
