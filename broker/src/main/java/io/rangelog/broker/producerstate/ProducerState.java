package io.rangelog.broker.producerstate;

import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** One topic's producer table with its coverage, and their exchange as pages. */
public final class ProducerState {
  private static final int FORMAT_VERSION = 1;
  private static final long MIN_IDLE_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(7);

  private final EventLoop loop;
  private final int pageBytes;
  private final long tableId;
  private final ProducerTable table;
  private final Coverage coverage = new Coverage();
  private final Runnable onCoverageAdded;
  private long retentionMillis;

  ProducerState(
      DataPlaneConfig config,
      ProducerBudget budget,
      long topicId,
      EventLoop loop,
      Runnable onCoverageAdded) {
    this.loop = loop;
    this.pageBytes = config.producerPageBytes();
    this.tableId = loop.getRandom().nextLong();
    this.table = new ProducerTable(budget, topicId, tableId);
    this.onCoverageAdded = onCoverageAdded;
  }

  public ProducerTable getTable() {
    return table;
  }

  /** Adds the sequences of a block that is committed, or at or below a closed stream's end. */
  public void addBlock(Block block) {
    long nowNanos = loop.getMonotonicNanos();
    for (ProducerSummary summary : block.readProducerSummaries()) {
      table.addSummary(summary, nowNanos);
    }
  }

  /** Declares that all blocks with records of the interval in these positions were added. */
  public void addCoverage(HashInterval interval, long afterPosition, long throughPosition) {
    coverage.add(interval, afterPosition, throughPosition);
    onCoverageAdded.run();
  }

  /** Returns the highest position p for which (afterPosition, p] is covered in all of interval. */
  public long getCoveredThrough(HashInterval interval, long afterPosition) {
    return coverage.getCoveredThrough(interval, afterPosition);
  }

  /** Keeps idle producers for at least this long. A shorter retention never shortens that. */
  public void extendRetention(long topicRetentionMillis) {
    retentionMillis = Math.max(retentionMillis, topicRetentionMillis);
  }

  /** Returns the page that a {@link PageCursor} asks for. */
  public ProducerStatePage exportPage(FetchProducerState request) {
    FetchProducerState position =
        request.getTableId() == tableId ? request : FetchProducerState.getDefaultInstance();
    WireWriter entries = new WireWriter();
    long afterVersion = position.getAfterVersion();
    long nowNanos = loop.getMonotonicNanos();
    ProducerStatePage.Builder page =
        ProducerStatePage.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setTableId(tableId)
            .setRetentionMillis(retentionMillis);
    if (request.getSupportsScans()) {
      int nextRow =
          table.writeEntries(afterVersion, position.getNextRow(), entries, pageBytes, nowNanos);
      page.setNextRow(nextRow).setIsLast(nextRow == 0);
      if (position.getNextRow() == 0) {
        page.getScanStartBuilder()
            .setVersion(table.getVersion())
            .addAllCoverage(coverage.toProto());
      }
    } else {
      // A broker that predates scans asks during a rolling upgrade.
      page.setThroughVersion(
          table.writeEntriesInChangeOrder(afterVersion, entries, pageBytes, nowNanos));
      if (page.getThroughVersion() == table.getVersion()) {
        page.setIsLast(true).addAllCoverage(coverage.toProto());
      }
    }
    return page.setEntries(
            UnsafeByteOperations.unsafeWrap(entries.getArray(), 0, entries.getSize()))
        .build();
  }

  /** Forms the union with a page. All earlier pages of its table must have been imported. */
  void importPage(ProducerStatePage page) {
    if (page.getFormatVersion() != FORMAT_VERSION) {
      throw new MalformedDataException(
          "unsupported producer state version " + page.getFormatVersion());
    }
    extendRetention(page.getRetentionMillis());
    table.readEntries(new WireReader(page.getEntries().toByteArray()), loop.getMonotonicNanos());
    coverage.addAll(page.getCoverageList());
    onCoverageAdded.run();
  }

  long getTableId() {
    return tableId;
  }

  /** Returns a number that increases whenever the table or the coverage changes. */
  long getChangeCount() {
    return table.getVersion() + coverage.getChangeCount();
  }

  void removeIdleProducers() {
    long timeoutMillis = Math.max(retentionMillis, MIN_IDLE_TIMEOUT_MILLIS);
    table.removeIdleProducers(
        TimeUnit.MILLISECONDS.toNanos(timeoutMillis), loop.getMonotonicNanos());
  }
}
