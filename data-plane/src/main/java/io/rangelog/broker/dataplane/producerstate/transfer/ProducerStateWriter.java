package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StateLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a topic's producer state in a state log, as the same pages that peers receive. It encodes
 * one page per loop pass, so a large table never stalls the data loop.
 *
 * <p>Imported changes are appended at once, and a checkpoint appends the rows that blocks touched.
 * A seal therefore waits only for the rows since the last checkpoint, however much was imported
 * before it.
 */
public final class ProducerStateWriter {
  private static final long MIN_COMPACTION_BYTES = 8 << 10;

  private static final int COMPACTION_GROWTH_FACTOR = 4;

  /** Separates two pages, so that the loop reads its connections between them. */
  private static final long PAGE_DELAY_NANOS = 100_000;

  /** Leaves most of the loop to records, while no seal waits for the pages. */
  private static final long BACKGROUND_PAGE_DELAY_NANOS = 4_000_000;

  private final ProducerState state;
  private final StateLog log;
  private final EventLoop loop;
  private List<Runnable> callbacks = new ArrayList<>();
  private final PageCursor appendCursor;
  private long appendedChangeCount;
  private long durableChangeCount;
  private long compactionLimitBytes = MIN_COMPACTION_BYTES;
  private long compactedRemovedRowCount;
  private boolean sealWaiting;
  private boolean appending;

  /** While a compaction collects pages: those, and the ones appended meanwhile. */
  private @Nullable List<byte[]> compactionPages;

  private boolean compacting;
  private boolean deleted;

  /** Loads the stored pages into {@code state}. */
  public ProducerStateWriter(ProducerState state, StateLog log, EventLoop loop) {
    this.state = state;
    this.log = log;
    this.loop = loop;
    StateLog.Entries entries = log.takeRecoveredEntriesLazily();
    // The log may hold several times more removed producers than the heap has room for.
    entries.readEntries(
        entry -> state.getTable().raiseSendTimeFloor(parsePage(entry).getSendTimeFloorSeconds()));
    entries.readEntries(entry -> state.importPage(parsePage(entry), null));
    appendCursor =
        new PageCursor(state.getTableId(), state.getTable().getVersion(), /* blocksOnly= */ true);
    appendedChangeCount = state.getChangeCount();
    durableChangeCount = appendedChangeCount;
  }

  private static ProducerStatePage parsePage(byte[] entry) {
    return Messages.parse(ProducerStatePage.parser(), entry);
  }

  /** Imports a peer's page. Its coverage is stored by the next checkpoint. */
  public void importPage(ProducerStatePage page) {
    if (deleted) {
      return;
    }
    WireWriter changedEntries = new WireWriter();
    try {
      state.importPage(page, changedEntries);
    } finally {
      // A malformed page may be half imported, and no checkpoint would append those rows.
      if (changedEntries.getSize() > 0) {
        appendToLog(state.createPage(changedEntries).build(), () -> {});
      }
    }
  }

  /** Runs {@code onDurable}, never inline, once the state as of this call is durable. */
  public void persist(Runnable onDurable) {
    appendChanges(onDurable);
    sealWaiting = appending;
  }

  private void appendChanges(Runnable onDurable) {
    if (state.getChangeCount() == durableChangeCount) {
      loop.execute(onDurable);
      return;
    }
    callbacks.add(onDurable);
    if (!appending) {
      appending = true;
      loop.execute(this::startAppend);
    }
  }

  /**
   * Bounds the blocks to replay after a restart and, if {@code mayCompact}, the size of the log.
   */
  public void checkpoint(boolean mayCompact) {
    if (state.getChangeCount() != appendedChangeCount) {
      appendChanges(mayCompact ? this::compactIfLarge : () -> {});
    }
  }

  public void delete() {
    deleted = true;
    log.delete();
  }

  private void startAppend() {
    long changeCount = state.getChangeCount();
    List<Runnable> completedCallbacks = callbacks;
    callbacks = new ArrayList<>();
    appendedChangeCount = changeCount;
    appendPage(
        () -> {
          durableChangeCount = changeCount;
          completedCallbacks.forEach(Runnable::run);
        });
  }

  private void appendPage(Runnable onScanDurable) {
    if (deleted) {
      return;
    }
    ProducerStatePage page = readPage(appendCursor, sealWaiting);
    if (!page.getIsLast()) {
      appendToLog(page, () -> {});
      loop.schedule(
          sealWaiting ? PAGE_DELAY_NANOS : BACKGROUND_PAGE_DELAY_NANOS,
          () -> appendPage(onScanDurable));
      return;
    }
    appending = !callbacks.isEmpty();
    sealWaiting &= appending;
    if (appending) {
      loop.execute(this::startAppend);
    }
    appendToLog(page, onScanDurable);
  }

  private void appendToLog(ProducerStatePage page, Runnable onDurable) {
    byte[] entry = page.toByteArray();
    if (compactionPages != null) {
      compactionPages.add(entry);
    }
    log.append(entry, onDurable);
  }

  private void compactIfLarge() {
    ProducerTable table = state.getTable();
    // A restart would restore the removed named producers.
    boolean holdsRemovedRows =
        log.getSizeBytes() > MIN_COMPACTION_BYTES
            && table.getRemovedNamedRowCount() - compactedRemovedRowCount
                > table.getProducerCount() / COMPACTION_GROWTH_FACTOR;
    if (!compacting
        && !deleted
        && (holdsRemovedRows || log.getSizeBytes() > compactionLimitBytes)) {
      compacting = true;
      compactedRemovedRowCount = table.getRemovedNamedRowCount();
      compactionPages = new ArrayList<>();
      collectPage(compactionPages, new PageCursor(state.getTableId(), 0, /* blocksOnly= */ false));
    }
  }

  private void collectPage(List<byte[]> pages, PageCursor cursor) {
    if (deleted) {
      return;
    }
    ProducerStatePage page = readPage(cursor, /* isSealWaiting= */ false);
    pages.add(page.toByteArray());
    if (page.getIsLast()) {
      compactionPages = null;
      long compactedBytes = pages.stream().mapToLong(bytes -> bytes.length).sum();
      log.compact(pages, () -> finishCompaction(compactedBytes));
    } else {
      loop.schedule(BACKGROUND_PAGE_DELAY_NANOS, () -> collectPage(pages, cursor));
    }
  }

  /** A log that had no space for its compaction must grow before the next attempt. */
  private void finishCompaction(long compactedBytes) {
    compacting = false;
    compactionLimitBytes =
        Math.max(
            Math.max(MIN_COMPACTION_BYTES, compactedBytes * COMPACTION_GROWTH_FACTOR),
            log.getSizeBytes() + compactedBytes);
  }

  private ProducerStatePage readPage(PageCursor cursor, boolean isSealWaiting) {
    return cursor.acceptPage(state.exportLogPage(cursor.createRequest(), isSealWaiting));
  }
}
