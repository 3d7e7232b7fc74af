package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No lookup runs here, so only the hard limit drops spans. */
class SpanBudgetTest {
  private static final int MAX_PRODUCER_COUNT = 1000;
  private static final int HARD_LIMIT_SPAN_COUNT = 3500;
  private static final int STEP = 1000;
  private static final ProducerId WAITING_ID = new ProducerId(1, 0);

  private final ProducerBudget budget = createBudget(MAX_PRODUCER_COUNT);
  private final ProducerTable table = new ProducerTable(budget, 1, 1);

  @Test
  void idleRowsWithUnresolvedSpansStayWithinTheLimit() {
    for (int index = 0; index < 200; index++) {
      table.addSummary(new ProducerSummary(new ProducerId(0, index), 0, createSpans(100)), 0, 0);

      assertThat(budget.getSpanBudget().getSpanCount()).isLessThanOrEqualTo(HARD_LIMIT_SPAN_COUNT);
    }
    assertThat(table.getStatus(new ProducerId(0, 0), 0)).isEqualTo(SequenceStatus.STALE);
    assertThat(table.getStatus(new ProducerId(0, 0), 99 * STEP)).isEqualTo(SequenceStatus.STORED);
  }

  @Test
  void entriesOfAnEarlierReleaseAreTrimmedWhileTheyAreRead() {
    for (int index = 0; index < 200; index++) {
      WireWriter entry = new WireWriter();
      new ProducerId(0, index).write(entry);
      entry.writeVarint(/* staleFloor */ 0).writeVarint(/* idleSeconds */ 0);
      createSpans(100).write(entry);
      SequenceWatermarks.NONE.write(entry);

      table.readEntries(new WireReader(entry.toByteArray()), /* formatVersion= */ 2, null, 0);

      assertThat(budget.getSpanBudget().getSpanCount()).isLessThanOrEqualTo(HARD_LIMIT_SPAN_COUNT);
    }
    assertThat(table.getStatus(new ProducerId(0, 0), 99 * STEP)).isEqualTo(SequenceStatus.STORED);
  }

  @Test
  void importedWaitingSendOutlastsTheResolvedSpansOfOthers() {
    ProducerTable source = new ProducerTable(createBudget(MAX_PRODUCER_COUNT), 1, 2);
    source.addSummary(new ProducerSummary(WAITING_ID, 1, createSpans(1000)), 0, 0);
    WireWriter entries = new WireWriter();
    source.writeEntries(FetchProducerState.getDefaultInstance(), entries, Integer.MAX_VALUE, 0);
    table.readEntries(
        new WireReader(entries.toByteArray()), ProducerState.FORMAT_VERSION, new WireWriter(), 0);

    addResolvedRows(0);
    assertThat(table.getStatus(WAITING_ID, 1)).isEqualTo(SequenceStatus.NOT_STORED);

    addResolvedRows(RowSequences.UNRESOLVED_TIMEOUT_NANOS + 1);
    addResolvedRows(RowSequences.UNRESOLVED_TIMEOUT_NANOS + 1);
    assertThat(table.getStatus(WAITING_ID, 1)).isEqualTo(SequenceStatus.STALE);
  }

  @Test
  void waitingSendIsKeptBehindAMillionSpans() {
    ProducerTable largeTable = new ProducerTable(createBudget(1 << 20), 1, 1);

    largeTable.addSummary(new ProducerSummary(WAITING_ID, 1, createSpans(1_000_000)), 0, 0);

    assertThat(largeTable.getStatus(WAITING_ID, 1)).isEqualTo(SequenceStatus.NOT_STORED);
  }

  @Test
  void rowWithOneSpanAndAFloorTakesNoBudget() {
    for (int index = 0; index < 2 * MAX_PRODUCER_COUNT; index++) {
      table.addSummary(
          new ProducerSummary(new ProducerId(0, index), 2 * STEP, createSpans(3)), 0, 0);
    }

    ProducerId trimmedId = new ProducerId(0, 800);
    assertThat(table.getSequenceSets().findSparseSequences(table.findRow(trimmedId))).isNull();
    assertThat(table.getStatus(trimmedId, 2 * STEP - 1)).isEqualTo(SequenceStatus.STALE);
    assertThat(table.getStatus(trimmedId, 2 * STEP)).isEqualTo(SequenceStatus.STORED);
    assertThat(table.getStatus(trimmedId, 2 * STEP + 1)).isEqualTo(SequenceStatus.NOT_STORED);
    assertThat(table.getStatus(trimmedId, 2 * STEP + 2)).isEqualTo(SequenceStatus.NOT_STORED);
  }

  @Test
  void gapsOfOneTopicGetNoRecordOfASmallTopicRefused() {
    ProducerTable smallTable = new ProducerTable(budget, 2, 2);
    for (int index = 0; index < 100; index++) {
      table.addSummary(new ProducerSummary(new ProducerId(0, index), 0, createSpans(28)), 0, 0);
    }
    smallTable.addSummary(new ProducerSummary(WAITING_ID, 0, createSpans(100)), 0, 0);

    assertThat(budget.getSpanBudget().isExhausted()).isTrue();
    assertThat(table.extendsLargeSet(new ProducerId(0, 0), 1000 * STEP)).isTrue();
    assertThat(smallTable.extendsLargeSet(WAITING_ID, 1000 * STEP)).isFalse();

    smallTable.addSummary(new ProducerSummary(WAITING_ID, 0, createSpans(200)), 0, 0);
    assertThat(smallTable.extendsLargeSet(WAITING_ID, 1000 * STEP)).isTrue();
  }

  @Test
  void spansThatTheNextTrimDropsGetNoRecordRefused() {
    table.addSummary(new ProducerSummary(WAITING_ID, 2990 * STEP, createSpans(3000)), 0, 0);
    assertThat(table.extendsLargeSet(WAITING_ID, 5000 * STEP)).isTrue();

    table.getSequenceSets().loadSequences(table.findRow(WAITING_ID)).hasConfirmedGaps = true;

    assertThat(table.extendsLargeSet(WAITING_ID, 5000 * STEP)).isFalse();
  }

  @Test
  void waitingSendsThatFitSurviveTheHardLimit() {
    table.addSummary(new ProducerSummary(WAITING_ID, 1, createSpans(3000)), 0, 0);

    addResolvedRows(0);

    assertThat(table.getStatus(WAITING_ID, 1)).isEqualTo(SequenceStatus.NOT_STORED);
    assertThat(budget.getSpanBudget().getSpanCount()).isLessThanOrEqualTo(HARD_LIMIT_SPAN_COUNT);
  }

  @Test
  void newSpansInsideASetAreRefusedBeforeTheHardLimit() {
    table.addSummary(new ProducerSummary(WAITING_ID, 1, createSpans(2900)), 0, 0);
    assertThat(table.extendsLargeSet(WAITING_ID, STEP / 2)).isFalse();

    table.addSummary(new ProducerSummary(WAITING_ID, 1, createSpans(3100)), 0, 0);

    assertThat(table.extendsLargeSet(WAITING_ID, STEP / 2)).isTrue();
    assertThat(table.extendsLargeSet(WAITING_ID, STEP + 1)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/waiting-sends-exhaust-span-budget.md",
      withExceptions = AssertionError.class)
  void waitingSendSurvivesAnImportBeyondTheHardLimit() {
    table.addSummary(new ProducerSummary(WAITING_ID, 1, createSpans(2000)), 0, 0);

    table.addSummary(new ProducerSummary(new ProducerId(0, 0), 1, createSpans(2000)), 0, 0);

    assertThat(table.getStatus(WAITING_ID, 1)).isEqualTo(SequenceStatus.NOT_STORED);
  }

  private void addResolvedRows(long nowNanos) {
    int firstIndex = table.getProducerCount();
    for (int index = firstIndex; index < firstIndex + 100; index++) {
      table.addSummary(
          new ProducerSummary(new ProducerId(0, index), 100 * STEP, createSpans(100)), 0, nowNanos);
    }
  }

  private static SpanSet createSpans(int spanCount) {
    SpanSet spans = new SpanSet();
    for (long index = 0; index < spanCount; index++) {
      spans.add(index * STEP);
    }
    return spans;
  }

  private static ProducerBudget createBudget(int maxProducerCount) {
    DataPlaneConfig defaults = DataPlaneConfig.createDefault();
    return new ProducerBudget(
        new DataPlaneConfig(
            defaults.leaderTimeoutNanos(),
            defaults.stallTimeoutNanos(),
            defaults.followerLagTimeoutNanos(),
            defaults.holdTimeoutNanos(),
            defaults.maxBlockBytes(),
            defaults.maxBufferedBytes(),
            defaults.maxReadBytes(),
            defaults.chunkCacheBytes(),
            defaults.maxFlushDelayNanos(),
            defaults.repairBytesPerSecond(),
            maxProducerCount,
            defaults.producerIdleTimeoutNanos(),
            /* maxSpanCount= */ 2 * maxProducerCount,
            defaults.maxResolvedSpanCount(),
            defaults.producerPageBytes()));
  }
}
