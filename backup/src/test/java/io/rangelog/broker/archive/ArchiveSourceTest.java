package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.archive.ArchiveWriter;
import io.rangelog.archive.StoreClient;
import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A broker with a heap of 128 MiB serves an archived stream of 16 MiB. */
class ArchiveSourceTest {
  private static final ArchiveSizes OWN_SIZES = createSizes(128L << 20);
  private static final long READ_LOOP_BYTES = OWN_SIZES.rowGroupBytes() * 5L / 2;
  private static final int VALUE_BYTES = 64 << 10;
  private static final int BLOCK_COUNT = 256;
  private static final ArchiveRef ARCHIVE = ArchiveRef.fromParts(1, 0, 1);

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("archive");
  private final SimulatedObjectStore objects =
      new SimulatedObjectStore(scheduler, scheduler.splitRandom());
  private final ArchiveStore store = new ArchiveStore(objects.createQueue(), _ -> objects);

  @Test
  void readOfOwnRowGroupsStaysWithinTheBudget() {
    assertThat(countBytesOfFirstRead(OWN_SIZES)).isBetween((long) VALUE_BYTES, READ_LOOP_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/small-broker-reads-large-row-groups.md",
      withExceptions = AssertionError.class)
  void readOfTheRowGroupsOfALargerBrokerStaysWithinTheBudget() {
    assertThat(countBytesOfFirstRead(createSizes(2L << 30)))
        .isBetween((long) VALUE_BYTES, READ_LOOP_BYTES);
  }

  private static ArchiveSizes createSizes(long heapBytes) {
    return ArchiveSizes.createForRowGroups(MemoryBudgets.computeRowGroupBytes(heapBytes));
  }

  /** Returns the size of the values that one read of all keys holds in memory. */
  private long countBytesOfFirstRead(ArchiveSizes uploadSizes) {
    long endPosition = uploadStream(uploadSizes);
    Backups backups = new Backups(store, loop, OWN_SIZES, Duration.ofDays(1).toNanos());
    ArchiveSource source =
        new ArchiveSource(
            new ArchiveRuntime(store, loop, backups, List.of(loop), OWN_SIZES, 1),
            List.of(new ReadLoop(loop, READ_LOOP_BYTES)),
            new RecentResults(OWN_SIZES.rowGroupBytes()),
            new ArchiveGenerations(List.of()),
            ARCHIVE,
            IntervalSet.ALL,
            failure -> {
              throw new IllegalStateException(failure);
            });
    CompletableFuture<Long> recordCount = new CompletableFuture<>();
    source.readBlocks(
        new BlockSource.Request(ARCHIVE.streamId(), IntervalSet.ALL, 0, endPosition, 256 << 10),
        result -> result.blocks().stream().mapToLong(Block::getRecordCount).sum(),
        loop,
        recordCount::complete);
    return VALUE_BYTES * waitForResult(recordCount);
  }

  /** Returns the last position of the stream, whose blocks have one record each. */
  private long uploadStream(ArchiveSizes sizes) {
    Random random = new Random(1);
    BlockBuilder builder = new BlockBuilder(ARCHIVE.streamId());
    List<Block> blocks = new ArrayList<>();
    for (int index = 0; index < BLOCK_COUNT; index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      byte[] key = {(byte) index};
      WireWriter record = new WireWriter();
      RecordView.write(record, key, value, new byte[0]);
      builder.addRecord(Hashes.hashKey(key), record.getArray(), 0, record.getSize());
      blocks.add(builder.buildRecordBlock(index + 1, List.of()));
    }
    ArchiveManifest header =
        ArchiveManifest.newBuilder()
            .setKey(store.getManifestKey(ARCHIVE))
            .setObjectPrefix(store.getObjectPrefix("parcels", 1, ARCHIVE))
            .setStreamId(ARCHIVE.streamId())
            .build();
    long endPosition = blocks.getLast().getLastPosition();
    waitForResult(
        ArchiveWriter.uploadStream(
            StoreClient.create(objects.createQueue(), loop),
            sizes,
            header,
            position ->
                CompletableFuture.supplyAsync(
                    () ->
                        blocks.stream()
                            .filter(block -> block.getLastPosition() > position)
                            .limit(1)
                            .toList(),
                    loop::execute),
            endPosition));
    return endPosition;
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofMinutes(1).toNanos())).isTrue();
    return future.join();
  }
}
