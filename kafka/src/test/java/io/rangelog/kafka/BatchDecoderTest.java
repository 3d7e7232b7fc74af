package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.rangelog.protocol.Limits;
import io.rangelog.runtime.SharedHeapBudget;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchDecoderTest {
  private final SharedHeapBudget heap = new SharedHeapBudget();
  private final BatchDecoder decoder = new BatchDecoder(new ListenerMemory(128 << 20, heap));

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void refusesABatchThatDecompressesBeyondTheLimit(String codec) {
    SimpleRecord record = new SimpleRecord(new byte[1_000_000]);

    assertThat(decodeBatch(createBatch(codec, record, 16)).recordCount()).isEqualTo(16);
    assertThatThrownBy(() -> decodeBatch(createBatch(codec, record, 17)))
        .isInstanceOf(RecordTooLargeException.class)
        .hasMessageContaining("decompressed batch");
  }

  @Test
  void countsTheHeapOfEmptyRecords() {
    assertThatThrownBy(
            () -> decodeBatch(createBatch("zstd", new SimpleRecord(new byte[0]), 100_000)))
        .hasMessageContaining("decoded batch");
  }

  @Test
  void refusesARecordThatOnlyItsAddedHeadersMakeTooLarge() {
    SimpleRecord record = new SimpleRecord(new byte[Limits.MAX_RECORD_BYTES - 20]);

    assertThatThrownBy(() -> decodeBatch(createBatch("none", record, 1)))
        .hasMessageContaining("with its added headers");
  }

  @Test
  void refusesAWrongChecksum() {
    MemoryRecords batch = createBatch("none", new SimpleRecord(new byte[10]), 1);
    batch.buffer().put(batch.sizeInBytes() - 3, (byte) 1);

    assertThatThrownBy(() -> decodeBatch(batch)).isInstanceOf(CorruptRecordException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void reservesTheHeapThatDecompressionAllocates(String codec) {
    MemoryRecords batch = createBatch(codec, new SimpleRecord(new byte[1_000_000]), 16);

    assertThat(decoder.<Long>decodeBatch(batch, _ -> heap.getChargedBytes()))
        .isGreaterThan(2 * 16_000_000L);
    assertThat(heap.getChargedBytes()).isZero();
  }

  /** Objects for all 500,000 headers would take over 100 MB. */
  @Test
  void refusesARecordOfTinyHeadersWithoutCreatingThem() {
    Header[] headers = new Header[500_000];
    Arrays.fill(headers, new RecordHeader("", (byte[]) null));
    MemoryRecords batch =
        createBatch("none", new SimpleRecord(0, new byte[1], new byte[1], headers), 1);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> decodeBatch(batch)).hasMessageContaining("with its added headers");
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(30_000_000);
  }

  private Batch decodeBatch(MemoryRecords records) {
    return decoder.decodeBatch(records, BatchDecoder.DecodedBatch::batch);
  }

  private static MemoryRecords createBatch(String codec, SimpleRecord record, int recordCount) {
    return MemoryRecords.withRecords(
        Compression.of(codec).build(),
        Collections.nCopies(recordCount, record).toArray(SimpleRecord[]::new));
  }
}
