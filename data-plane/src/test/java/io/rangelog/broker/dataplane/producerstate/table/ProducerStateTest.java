package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.transfer.PageCursor;
import io.rangelog.broker.dataplane.producerstate.transfer.ProducerStateWriter;
import io.rangelog.broker.dataplane.producerstate.transfer.RemoteScanner;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.storage.StateLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerStateTest {
  private static final int PRODUCER_COUNT = 20_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("data");
  private final ProducerState source = createState();
  private final ProducerState target = createState();
  private final PageCursor cursor = new PageCursor(0, 0, /* blocksOnly= */ false);

  @Test
  void coverageNeverTravelsAheadOfItsEntries() {
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      addSequence(source, i, 1);
    }
    source.addCoverage(HashInterval.ALL, 0, 100);

    // A crash or a lost connection may keep any prefix of the pages.
    ProducerStatePage page = ProducerStatePage.getDefaultInstance();
    int pageCount = 0;
    while (!page.getIsLast()) {
      assertThat(target.getCoveredThrough(HashInterval.ALL, 0)).isZero();
      page = readPage();
      target.importPage(page, null);
      addSequence(source, pageCount++, 2);
    }

    assertThat(pageCount).isGreaterThan(2);
    assertThat(target.getCoveredThrough(HashInterval.ALL, 0)).isEqualTo(100);
    assertThat(target.getTable().getProducerCount()).isEqualTo(PRODUCER_COUNT);
    target.importPage(readPage(), null);
    assertThat(target.getTable().getStatus(new ProducerId(0, 0), 2))
        .isEqualTo(ProducerTable.SequenceStatus.STORED);
  }

  @Test
  void scanEndsAlthoughAllRowsChangeBetweenPagesAndClaimsOnlyItsStart() {
    int pageCount = 0;
    ProducerStatePage page;
    do {
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        addSequence(source, index, pageCount);
      }
      source.addCoverage(HashInterval.ALL, pageCount, pageCount + 1);
      page = readPage();
      target.importPage(page, null);
    } while (++pageCount < 100 && !page.getIsLast());

    assertThat(pageCount).isBetween(2, 99);
    assertThat(target.getCoveredThrough(HashInterval.ALL, 0)).isEqualTo(1);
    assertThat(target.getTable().getProducerCount()).isEqualTo(PRODUCER_COUNT);
  }

  @Test
  void blockScanOmitsImportedRowsAndTheirCoverage() {
    addToAllProducers(PRODUCER_COUNT, 1);
    copyRows(source, target, cursor);
    addSequence(target, 0, 2);
    target.addCoverage(HashInterval.ALL, 1, 2);
    ProducerState reader = createState();

    copyRows(target, reader, new PageCursor(0, 0, /* blocksOnly= */ true));

    assertThat(reader.getTable().getProducerCount()).isEqualTo(1);
    assertThat(reader.getCoveredThrough(HashInterval.ALL, 0)).isZero();
    assertThat(reader.getCoveredThrough(HashInterval.ALL, 1)).isEqualTo(2);
  }

  @Test
  void blockScanIncludesARowThatAnImportChangedBeforeItsBlock() {
    addToAllProducers(1, 1);
    copyRows(source, target, cursor);
    addSequence(target, 0, 1);
    target.addCoverage(HashInterval.ALL, 0, 1);
    ProducerState reader = createState();

    copyRows(target, reader, new PageCursor(0, 0, /* blocksOnly= */ true));

    assertCovers(reader, 1, 1);
  }

  @Test
  void importsAreStoredBeforeASealAsksForThem() {
    MemoryLog log = new MemoryLog(new ArrayList<>());
    ProducerStateWriter writer = new ProducerStateWriter(target, log, loop);
    addToAllProducers(PRODUCER_COUNT, 1);
    ProducerStatePage page;
    do {
      page = readPage();
      writer.importPage(page);
    } while (!page.getIsLast());
    long importedBytes = log.getSizeBytes();

    writer.persist(() -> {});
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(log.getSizeBytes() - importedBytes).isBetween(1L, 100L);
    ProducerState restarted = createState();
    var _ = new ProducerStateWriter(restarted, log, loop);
    assertCovers(restarted, PRODUCER_COUNT, 1);
  }

  @Test
  void scanStartsOverAfterAMalformedPage() {
    addToAllProducers(PRODUCER_COUNT, 1);
    Queue<Runnable> responses = new ArrayDeque<>();
    AtomicBoolean truncateNextPage = new AtomicBoolean(true);
    RemoteScanner.PageClient client =
        (request, callback) -> {
          ProducerStatePage.Builder page = source.exportPage(request).toBuilder();
          if (truncateNextPage.getAndSet(false)) {
            page.setEntries(page.getEntries().substring(0, 30));
          }
          responses.add(() -> callback.accept(TransferResponse.newBuilder().setPage(page).build()));
        };
    MemoryLog log = new MemoryLog(new ArrayList<>());
    ProducerStateWriter writer = new ProducerStateWriter(target, log, loop);
    RemoteScanner scanner = new RemoteScanner(loop, client, writer, null);
    scanner.joinScan(_ -> {});
    assertThatThrownBy(responses.remove()::run).isInstanceOf(MalformedDataException.class);

    scanner.joinScan(_ -> writer.persist(() -> {}));
    while (!responses.isEmpty()) {
      responses.remove().run();
    }
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));

    ProducerState restarted = createState();
    var _ = new ProducerStateWriter(restarted, log, loop);
    assertCovers(restarted, PRODUCER_COUNT, 1);
  }

  @Test
  void cursorStartsOverWhenItsSourceRestartsDuringAScan() {
    addToAllProducers(PRODUCER_COUNT, 1);
    target.importPage(readPage(), null);
    ProducerState restarted = createState();
    addSequence(restarted, 0, 1);

    target.importPage(cursor.acceptPage(restarted.exportPage(cursor.createRequest())), null);

    assertThat(target.getCoveredThrough(HashInterval.ALL, 0)).isZero();
    assertThat(cursor.createRequest().getAfterVersion())
        .isEqualTo(restarted.getTable().getVersion());
  }

  /** The offset selects the page of the compaction at which the appends start. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 50, 70})
  void compactionKeepsWhatBecameDurableWhileItRan(int offsetMillis) {
    MemoryLog log = new MemoryLog(new ArrayList<>());
    ProducerStateWriter writer = new ProducerStateWriter(source, log, loop);
    int producerCount = 60_000;
    addToAllProducers(producerCount, 1);
    writer.persist(() -> {});
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));
    byte[] firstEntry = log.entries().getFirst();
    // A checkpoint of one page starts the compaction at once.
    addSequence(source, 0, 0);
    writer.checkpoint(/* mayCompact= */ true);
    scheduler.runFor(TimeUnit.MILLISECONDS.toNanos(offsetMillis + 1));
    assertThat(log.entries().getFirst())
        .as("first entry before the replacement")
        .isSameAs(firstEntry);

    addToAllProducers(producerCount, 2);
    AtomicBoolean durable = new AtomicBoolean();
    writer.persist(() -> durable.set(true));
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(durable).isTrue();
    assertThat(log.entries().getFirst()).isNotSameAs(firstEntry);
    var _ = new ProducerStateWriter(target, log, loop);
    assertCovers(target, producerCount, 2);
  }

  @Test
  void checkpointWithoutDiskSpaceWritesNoSecondCopy() {
    MemoryLog log = new MemoryLog(new ArrayList<>());
    ProducerStateWriter writer = new ProducerStateWriter(source, log, loop);
    addToAllProducers(PRODUCER_COUNT, 1);
    writer.persist(() -> {});
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));
    byte[] firstEntry = log.entries().getFirst();

    addSequence(source, 0, 0);
    writer.checkpoint(/* mayCompact= */ false);
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(log.entries().getFirst()).isSameAs(firstEntry);
  }

  @Test
  void restartDoesNotRestoreExpiredProducers() {
    MemoryLog log = new MemoryLog(new ArrayList<>());
    ProducerStateWriter writer = new ProducerStateWriter(source, log, loop);
    addToAllProducers(4000, 1);
    writer.checkpoint(/* mayCompact= */ true);
    scheduler.runFor(TimeUnit.DAYS.toNanos(8));
    assertProducerCounts(0, 0);

    writer.checkpoint(/* mayCompact= */ true);
    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));

    var _ = new ProducerStateWriter(target, log, loop);
    assertThat(target.getTable().getProducerCount()).isZero();
  }

  @Test
  void rowWithManySpansIsCopiedInSeveralPages() {
    ProducerId producerId = new ProducerId(0, 0);
    SpanSet sequences = new SpanSet();
    for (long index = 0; index <= 2 * ProducerTable.MAX_ENTRY_SPAN_COUNT; index++) {
      sequences.add(2 * index);
    }
    source.addSummary(new ProducerSummary(producerId, 0, sequences), 0);

    int pageCount = 0;
    do {
      target.importPage(readPage(), new WireWriter());
      pageCount++;
    } while (cursor.isScanInProgress());

    assertThat(pageCount).isEqualTo(3);
    assertThat(target.getTable().getSequenceSets().loadSequences(1).spans.equals(sequences))
        .isTrue();
  }

  @Test
  void laterPageHoldsOnlyChangedEntries() {
    addSequence(source, 0, 1);
    addSequence(source, 1, 1);
    readPage();
    addSequence(source, 0, 2);

    target.importPage(readPage(), null);

    assertThat(target.getTable().getStatus(new ProducerId(0, 0), 2))
        .isEqualTo(ProducerTable.SequenceStatus.STORED);
    assertThat(target.getTable().getStatus(new ProducerId(0, 1), 1))
        .isEqualTo(ProducerTable.SequenceStatus.UNKNOWN_PRODUCER);
  }

  @Test
  void coverageIsSpansAndNotAHighWaterMark() {
    source.addCoverage(HashInterval.ALL, 50, 100);
    assertThat(source.getCoveredThrough(HashInterval.ALL, 0)).isZero();

    source.addCoverage(HashInterval.ALL.getLowerHalf(), 0, 50);

    assertThat(source.getCoveredThrough(HashInterval.ALL.getLowerHalf(), 0)).isEqualTo(100);
    assertThat(source.getCoveredThrough(HashInterval.ALL, 0)).isZero();
  }

  @Test
  void idleProducerLastsSevenDaysAndTheRetention() {
    addSequence(source, 0, 1);
    target.extendRetention(TimeUnit.DAYS.toMillis(10));
    scheduler.runFor(TimeUnit.DAYS.toNanos(7));
    target.importPage(readPage(), null);

    assertProducerCounts(1, 1);
    scheduler.runFor(TimeUnit.DAYS.toNanos(3));
    assertProducerCounts(0, 1);
    scheduler.runFor(TimeUnit.DAYS.toNanos(1));
    assertProducerCounts(0, 0);
  }

  @Test
  void checkpointOfALargeTableIsPacedUntilASealWaits() {
    MemoryLog log = new MemoryLog(new ArrayList<>());
    ProducerStateWriter writer = new ProducerStateWriter(source, log, loop);
    int producerCount = 100_000;
    for (int i = 0; i < producerCount; i++) {
      addSequence(source, i, 1);
    }

    writer.checkpoint(/* mayCompact= */ true);
    scheduler.runFor(TimeUnit.MILLISECONDS.toNanos(10));
    assertThat(log.entries()).hasSize(3);
    AtomicBoolean durable = new AtomicBoolean();
    writer.persist(() -> durable.set(true));
    scheduler.runFor(TimeUnit.MILLISECONDS.toNanos(10));
    assertThat(durable).isTrue();

    scheduler.runFor(TimeUnit.SECONDS.toNanos(1));
    var _ = new ProducerStateWriter(target, log, loop);
    assertThat(target.getTable().getProducerCount()).isEqualTo(producerCount);
  }

  /** A state log whose writes are durable at once. */
  private record MemoryLog(List<byte[]> entries) implements StateLog {
    @Override
    public List<byte[]> takeRecoveredEntries() {
      return List.copyOf(entries);
    }

    @Override
    public void append(byte[] entry, Runnable onDurable) {
      entries.add(entry);
      onDurable.run();
    }

    @Override
    public void replace(List<byte[]> newEntries, Runnable onDurable) {
      entries.clear();
      entries.addAll(newEntries);
      onDurable.run();
    }

    @Override
    public long getSizeBytes() {
      return entries.stream().mapToLong(entry -> entry.length).sum();
    }

    @Override
    public void delete() {
      entries.clear();
    }
  }

  /** Stores {@code sequence} for each producer of the source, at the position {@code sequence}. */
  private void addToAllProducers(int producerCount, long sequence) {
    for (int index = 0; index < producerCount; index++) {
      addSequence(source, index, sequence);
    }
    source.addCoverage(HashInterval.ALL, sequence - 1, sequence);
  }

  private static void assertCovers(ProducerState state, int producerCount, long sequence) {
    assertThat(state.getCoveredThrough(HashInterval.ALL, 0)).isEqualTo(sequence);
    assertThat(
            IntStream.range(0, producerCount)
                .mapToObj(index -> state.getTable().getStatus(new ProducerId(0, index), sequence))
                .distinct())
        .containsExactly(ProducerTable.SequenceStatus.STORED);
  }

  private static void copyRows(ProducerState from, ProducerState to, PageCursor scanCursor) {
    do {
      to.importPage(scanCursor.acceptPage(from.exportPage(scanCursor.createRequest())), null);
    } while (scanCursor.isScanInProgress());
  }

  private ProducerStatePage readPage() {
    return cursor.acceptPage(source.exportPage(cursor.createRequest()));
  }

  private void assertProducerCounts(int sourceCount, int targetCount) {
    long nowNanos = loop.getMonotonicNanos();
    for (ProducerState state : List.of(source, target)) {
      long timeoutNanos = state.getIdleTimeoutNanos();
      for (ProducerId producerId : state.getTable().findIdleProducers(timeoutNanos, nowNanos)) {
        state.getTable().removeIfIdle(producerId, Long.MAX_VALUE, timeoutNanos, nowNanos);
      }
    }
    assertThat(source.getTable().getProducerCount()).isEqualTo(sourceCount);
    assertThat(target.getTable().getProducerCount()).isEqualTo(targetCount);
  }

  private ProducerState createState() {
    DataPlaneConfig config = DataPlaneConfig.createDefault();
    return new ProducerState(config, new ProducerBudget(config), 1, loop, () -> {});
  }

  private static void addSequence(ProducerState state, int producerIndex, long sequence) {
    SpanSet sequences = new SpanSet();
    sequences.add(sequence);
    state
        .getTable()
        .addSummary(new ProducerSummary(new ProducerId(0, producerIndex), 0, sequences), 0, 0);
  }
}
