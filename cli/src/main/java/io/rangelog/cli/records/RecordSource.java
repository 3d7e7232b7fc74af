package io.rangelog.cli.records;

import io.rangelog.client.ConsumerRecord;
import java.io.IOException;
import java.time.Duration;

/** Where {@code consume} reads records, and where it saves its progress. */
interface RecordSource extends AutoCloseable {
  /** Writes records completely, or throws. */
  interface Printer {
    void printRecords(Iterable<ConsumerRecord> records) throws IOException;
  }

  /**
   * Polls one batch, passes it to {@code printer}, and returns its record count.
   *
   * @throws io.rangelog.client.DataLostException once per loss; the next call continues after it
   */
  int printBatch(Duration timeout, int maxRecordCount, Printer printer) throws IOException;

  boolean isAtEnd();

  /** Saves the position after the last printed batch. Any thread may call this. */
  void saveProgress() throws IOException;

  @Override
  void close();
}
