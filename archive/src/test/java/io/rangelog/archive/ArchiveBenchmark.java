package io.rangelog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the size, CPU time and requests of the format. journal/archive-format.md has the command.
 */
class ArchiveBenchmark {
  private static final int RECORD_COUNT = Integer.getInteger("recordCount", 2_000_000);
  private static final int PARCEL_COUNT = Integer.getInteger("parcelCount", 1_000_000);
  private static final int KEY_SAMPLE_COUNT = 200;

  private final ArchiveFixture fixture = new ArchiveFixture();

  @Test
  void measureFormat() {
    List<Block> blocks = ParcelBlocks.buildBlocks(RECORD_COUNT, PARCEL_COUNT);
    ArchiveSizes defaults = ArchiveSizes.createForRowGroups(16 << 20);
    ArchiveSizes sizes =
        new ArchiveSizes(
            Integer.getInteger("pageBytes", defaults.pageBytes()),
            Integer.getInteger("rowGroupBytes", defaults.rowGroupBytes()),
            defaults.objectBytes());
    measureCpu("write and verify", () -> fixture.uploadBlocks("stream", blocks, sizes));
    ArchiveReader reader = fixture.openStream("stream");
    long archivedBytes = ArchiveFixture.getArchivedBytes(reader);
    long localBytes = blocks.stream().mapToLong(Block::getSizeBytes).sum();
    System.out.printf(
        "%d of %d bytes: %.1f%%%n", archivedBytes, localBytes, 100.0 * archivedBytes / localBytes);
    measureCpu(
        "read",
        () ->
            assertThat(
                    fixture.readRecords(reader, IntervalSet.ALL).stream()
                        .mapToInt(Block::getRecordCount)
                        .sum())
                .isEqualTo(RECORD_COUNT));
    measureRequests(
        "slice of 1/64",
        64,
        archivedBytes,
        i ->
            fixture.readRecords(
                reader, IntervalSet.of(new HashInterval((long) i << 58, ((i + 1L) << 58) - 1))));
    measureRequests(
        "key",
        KEY_SAMPLE_COUNT,
        archivedBytes,
        i -> fixture.readKey(reader, Hashes.hashKey(ParcelBlocks.createKey(i))));
    measureRequests(
        "absent key",
        KEY_SAMPLE_COUNT,
        archivedBytes,
        i -> fixture.readKey(reader, Hashes.hashKey(ParcelBlocks.createKey(PARCEL_COUNT + i))));
  }

  private static void measureCpu(String label, Runnable task) {
    long[] samples = new long[5];
    for (int run = 0; run < samples.length; run++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      task.run();
      samples[run] =
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
              / RECORD_COUNT;
    }
    System.out.println(label + ", thread CPU ns per record: " + Arrays.toString(samples));
  }

  private void measureRequests(String label, int count, long archivedBytes, IntConsumer read) {
    long startCount = fixture.store.getRequestCount();
    long startBytes = fixture.store.getReadBytes();
    IntStream.range(0, count).forEach(read);
    double meanBytes = (double) (fixture.store.getReadBytes() - startBytes) / count;
    System.out.printf(
        "%s: %.1f requests, %.0f bytes, %.3f%% of the archive%n",
        label,
        (double) (fixture.store.getRequestCount() - startCount) / count,
        meanBytes,
        100 * meanBytes / archivedBytes);
  }
}
