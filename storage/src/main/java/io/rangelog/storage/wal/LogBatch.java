package io.rangelog.storage.wal;

import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes the records of one loop pass to the log together. With many small blocks, a lock and its
 * memory fences per block would cost more than the append. Only the loop's thread uses this.
 */
public final class LogBatch {
  private final WriteAheadLog log;
  private final CoalescedTask flushTask;
  private final List<LogRecord> records = new ArrayList<>();
  private long sizeBytes;

  public LogBatch(WriteAheadLog log, EventLoop loop) {
    this.log = log;
    this.flushTask = new CoalescedTask(loop, this::flushRecords);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public void addRecord(LogRecord record) {
    records.add(record);
    sizeBytes += record.getSizeBytes();
    flushTask.request();
  }

  /** Must precede any call of the log that has to follow the added records. */
  public void flushRecords() {
    if (!records.isEmpty()) {
      log.appendAll(records, sizeBytes);
      records.clear();
      sizeBytes = 0;
    }
  }
}
