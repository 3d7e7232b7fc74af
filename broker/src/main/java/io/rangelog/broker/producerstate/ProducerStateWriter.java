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

  private final ProducerState state;
  private final StateLog log;
  private final EventLoop loop;
  private List<Runnable> callbacks = new ArrayList<>();
  private long appendedVersion;
  private long appendedChangeCount;
  private long durableChangeCount;
  private long compactedBytes;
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
      persist(this::compactIfLarge);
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
      loop.schedule(PAGE_DELAY_NANOS, this::appendPage);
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

  private void compactIfLarge() {
    long limitBytes = Math.max(MIN_COMPACTION_BYTES, compactedBytes * COMPACTION_GROWTH_FACTOR);
    if (!compacting && !deleted && log.getSizeBytes() > limitBytes) {
      compacting = true;
      collectPage(new ArrayList<>(), 0);
    }
  }

  private void collectPage(List<byte[]> pages, long afterVersion) {
    if (deleted) {
      return;
    }
    ProducerStatePage page = state.exportPage(state.getTableId(), afterVersion);
    pages.add(page.toByteArray());
    if (page.getIsLast()) {
      compactedBytes = pages.stream().mapToLong(bytes -> bytes.length).sum();
      log.replace(pages, () -> compacting = false);
    } else {
      loop.schedule(PAGE_DELAY_NANOS, () -> collectPage(pages, page.getThroughVersion()));
    }
  }
}
