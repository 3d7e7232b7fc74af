package io.rangelog.cli.records;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A worker of a consumer group, whose progress is committed to the cluster. */
final class GroupSource implements RecordSource {
  /**
   * A pipe accepts the first batches at once and then blocks, so their times do not show how large
   * a batch its reader can take within the processing timeout.
   */
  private static final int MAX_BATCH_RECORD_COUNT = 16;

  private final GroupConsumer consumer;
  private final StandardStreams streams;
  private volatile @Nullable GroupBatch printedBatch;

  GroupSource(GroupConsumer consumer, StandardStreams streams) {
    this.consumer = consumer;
    this.streams = streams;
  }

  @Override
  public int printBatch(Duration timeout, int maxRecordCount, Printer printer) throws IOException {
    GroupBatch batch = consumer.poll(timeout, Math.min(maxRecordCount, MAX_BATCH_RECORD_COUNT));
    printer.printRecords(batch);
    printedBatch = batch;
    return batch.getRecordCount();
  }

  @Override
  public boolean isAtEnd() {
    return consumer.isAtEnd();
  }

  /** A refused commit is no error: the client has logged it, and the records are read again. */
  @Override
  public void saveProgress() throws IOException {
    GroupBatch batch = printedBatch;
    if (batch != null) {
      // After a power loss, the group must not be ahead of an output file.
      streams.syncOutput();
      consumer.commit(batch);
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
