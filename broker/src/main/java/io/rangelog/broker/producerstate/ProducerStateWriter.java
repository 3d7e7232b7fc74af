package io.rangelog.broker.producerstate;

import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.Messages;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StateLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a topic's producer state in a state log, as the same pages that peers receive. It encodes
 * one page per loop pass, so a large table never stalls the data loop.
 */
final class ProducerStateWriter {
  private static final long MIN_COMPACTION_BYTES = 1 << 20;
  private static final int COMPACTION_GROWTH_FACTOR = 4;

  /** Separates two pages, so that the loop reads its connections between them. */
  private static final long PAGE_DELAY_NANOS = 100_000;

  /** Leaves most of the loop to records, while no seal waits for the pages. */
  private static final long BACKGROUND_PAGE_DELAY_NANOS = 4_000_000;

  /** Bounds the changed producers that a seal has to wait for, to a few pages. */
  private static final int MAX_UNAPPENDED_CHANGE_COUNT = 16_384;

  private final ProducerState state;
  private final StateLog log;
  private final EventLoop loop;
  private List<Runnable> callbacks = new ArrayList<>();
  private long appendedVersion;
  private long appendedChangeCount;
  private long durableChangeCount;
  private long compactedBytes;
  // Pages through this version are written at the background rate, and later ones at the full rate,
  // so that the writer catches up with any rate of changes.
  private long backgroundVersion;
  private boolean appending;
  private boolean compacting;
  private boolean deleted;

  /** Loads the stored pages into {@code state}. */
  ProducerStateWriter(ProducerState state, StateLog log, EventLoop loop) {
    this.state = state;
    this.log = log;
    this.loop = loop;
    for (byte[] entry : log.takeRecoveredEntries()) {
      state.importPage(Messages.parse(ProducerStatePage.parser(), entry));
    }
    appendedVersion = state.getTable().getVersion();
    appendedChangeCount = state.getChangeCount();
    durableChangeCount = appendedChangeCount;
  }

  /** Runs {@code onDurable}, never inline, once the state as of this call is durable. */
  void persist(Runnable onDurable) {
    backgroundVersion = 0;
    appendChanges(onDurable);
  }

  /** Returns whether a large table has changed too much to wait for the periodic checkpoint. */
  boolean isCheckpointDue() {
    ProducerTable table = state.getTable();
    return !appending
        && Math.min(table.getVersion() - appendedVersion, table.getProducerCount())
            > MAX_UNAPPENDED_CHANGE_COUNT;
  }

  private void appendChanges(Runnable onDurable) {
    if (state.getChangeCount() == durableChangeCount) {
      loop.execute(onDurable);
      return;
    }
    callbacks.add(onDurable);
    if (!appending) {
      appending = true;
      loop.execute(this::appendPage);
    }
  }

  /** Bounds the blocks to replay after a restart, and the size of the log. */
  void checkpoint() {
    if (state.getChangeCount() != appendedChangeCount) {
      if (!appending) {
        backgroundVersion = state.getTable().getVersion();
      }
      appendChanges(this::compactIfLarge);
    }
  }

  void delete() {
    deleted = true;
    log.delete();
  }

  private void appendPage() {
    if (deleted) {
      return;
    }
    ProducerStatePage page = state.exportPage(state.getTableId(), appendedVersion);
    appendedVersion = page.getThroughVersion();
    if (!page.getIsLast()) {
      log.append(page.toByteArray(), () -> {});
      loop.schedule(getPageDelayNanos(page, backgroundVersion), this::appendPage);
      return;
    }
    long changeCount = state.getChangeCount();
    List<Runnable> completedCallbacks = callbacks;
    callbacks = new ArrayList<>();
    appendedChangeCount = changeCount;
    appending = false;
    log.append(
        page.toByteArray(),
        () -> {
          durableChangeCount = changeCount;
          completedCallbacks.forEach(Runnable::run);
        });
  }

  private static long getPageDelayNanos(ProducerStatePage page, long backgroundVersion) {
    return page.getThroughVersion() < backgroundVersion
        ? BACKGROUND_PAGE_DELAY_NANOS
        : PAGE_DELAY_NANOS;
  }

  private void compactIfLarge() {
    long limitBytes = Math.max(MIN_COMPACTION_BYTES, compactedBytes * COMPACTION_GROWTH_FACTOR);
    if (!compacting && !deleted && log.getSizeBytes() > limitBytes) {
      compacting = true;
      collectPage(new ArrayList<>(), 0, state.getTable().getVersion());
    }
  }

  private void collectPage(List<byte[]> pages, long afterVersion, long startVersion) {
    if (deleted) {
      return;
    }
    ProducerStatePage page = state.exportPage(state.getTableId(), afterVersion);
    pages.add(page.toByteArray());
    if (page.getIsLast()) {
      compactedBytes = pages.stream().mapToLong(bytes -> bytes.length).sum();
      log.replace(pages, () -> compacting = false);
    } else {
      loop.schedule(
          getPageDelayNanos(page, startVersion),
          () -> collectPage(pages, page.getThroughVersion(), startVersion));
    }
  }
}
