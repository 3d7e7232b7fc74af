package io.rangelog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.SortedLists;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs writers and readers against a simulated store. */
final class ArchiveFixture {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("archive");
  final SimulatedObjectStore store = new SimulatedObjectStore(scheduler, scheduler.splitRandom());
  private final StoreClient client = StoreClient.create(store.createQueue(), loop);

  /** Writes the objects below {@code name/}, and the manifest {@code manifests/name}. */
  ArchiveReader uploadBlocks(String name, List<Block> blocks, ArchiveSizes sizes) {
    waitForResult(startUpload(name, blocks, sizes, blocks.getLast().getLastPosition()));
    return openStream(name);
  }

  CompletableFuture<ArchiveManifest> startUpload(
      String name, List<Block> blocks, ArchiveSizes sizes, long endPosition) {
    ArchiveManifest header =
        ArchiveManifest.newBuilder()
            .setKey("manifests/" + name)
            .setObjectPrefix(name + "/")
            .setStreamId(ParcelBlocks.STREAM_ID)
            .build();
    return ArchiveWriter.uploadStream(
        client,
        sizes,
        header,
        position -> {
          int index = SortedLists.countAtMost(blocks, Block::getLastPosition, position);
          return CompletableFuture.supplyAsync(
              () -> blocks.subList(index, Math.min(index + 7, blocks.size())), loop::execute);
        },
        endPosition);
  }

  ArchiveReader openStream(String name) {
    return waitForResult(ArchiveReader.openStream(client, "manifests/" + name));
  }

  List<Block> readRecords(ArchiveReader reader, IntervalSet intervals) {
    return collectBlocks(listRowGroups(reader), index -> reader.readRecords(index, intervals));
  }

  List<Block> readBlocks(ArchiveReader reader) {
    return collectBlocks(listRowGroups(reader), reader::readBlocks);
  }

  List<Block> readKey(ArchiveReader reader, long hash) {
    return collectBlocks(
        waitForResult(reader.findRowGroupsOfKey(hash)).stream(),
        index -> reader.readRecords(index, IntervalSet.of(new HashInterval(hash, hash))));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TimeUnit.HOURS.toNanos(1))).isTrue();
  }

  <T> T waitForResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  static long getArchivedBytes(ArchiveReader reader) {
    return reader.getManifest().getSerializedSize()
        + reader.getManifest().getObjectsList().stream()
            .mapToLong(ArchiveManifest.DataObject::getSizeBytes)
            .sum();
  }

  private static IntStream listRowGroups(ArchiveReader reader) {
    return IntStream.range(0, reader.getManifest().getRowGroupsCount());
  }

  private List<Block> collectBlocks(
      IntStream indexes, IntFunction<CompletableFuture<List<Block>>> read) {
    return indexes.mapToObj(read).map(this::waitForResult).flatMap(List::stream).toList();
  }
}
