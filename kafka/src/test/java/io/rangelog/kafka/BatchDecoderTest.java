package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Limits;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchDecoderTest {
  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void refusesABatchThatDecompressesBeyondTheLimit(String codec) {
    SimpleRecord record = new SimpleRecord(new byte[1_000_000]);

    assertThat(BatchDecoder.decodeBatch(createBatch(codec, record, 16)).entries()).hasSize(16);
    assertThatThrownBy(() -> BatchDecoder.decodeBatch(createBatch(codec, record, 17)))
        .isInstanceOf(RecordTooLargeException.class)
        .hasMessageContaining("decompressed batch");
  }

  @Test
  void countsTheHeapOfEmptyRecords() {
    assertThatThrownBy(
            () ->
                BatchDecoder.decodeBatch(
                    createBatch("zstd", new SimpleRecord(new byte[0]), 100_000)))
        .hasMessageContaining("decoded batch");
  }

  @Test
  void refusesARecordThatOnlyItsAddedHeadersMakeTooLarge() {
    SimpleRecord record = new SimpleRecord(new byte[Limits.MAX_RECORD_BYTES - 20]);

    assertThatThrownBy(() -> BatchDecoder.decodeBatch(createBatch("none", record, 1)))
        .hasMessageContaining("with its added headers");
  }

  @Test
  void refusesAWrongChecksum() {
    MemoryRecords batch = createBatch("none", new SimpleRecord(new byte[10]), 1);
    batch.buffer().put(batch.sizeInBytes() - 3, (byte) 1);

    assertThatThrownBy(() -> BatchDecoder.decodeBatch(batch))
        .isInstanceOf(CorruptRecordException.class);
  }

  private static MemoryRecords createBatch(String codec, SimpleRecord record, int recordCount) {
    return MemoryRecords.withRecords(
        Compression.of(codec).build(),
        Collections.nCopies(recordCount, record).toArray(SimpleRecord[]::new));
  }
}
