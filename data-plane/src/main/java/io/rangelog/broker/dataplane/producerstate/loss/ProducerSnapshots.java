package io.rangelog.broker.dataplane.producerstate.loss;

import com.google.protobuf.ByteString;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.transfer.CoverageFetcher;
import io.rangelog.broker.dataplane.producerstate.transfer.PageCursor;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;

/** Copies one topic's producer table to a backup, and from one. Only the data loop uses this. */
public final class ProducerSnapshots {
  private final CoverageFetcher fetcher;
  private final ProducerState state;
  private final PageCursor cursor;

  public ProducerSnapshots(CoverageFetcher fetcher) {
    this.fetcher = fetcher;
    this.state = fetcher.getState();
    this.cursor = new PageCursor(state.getTableId(), 0, /* blocksOnly= */ false);
  }

  public ProducerState getState() {
    return state;
  }

  /** Returns the next page of one scan over the whole table. */
  public ProducerStatePage exportPage() {
    return cursor.acceptPage(state.exportPage(cursor.createRequest()));
  }

  /** Takes the results of {@link #exportPage}, in their order. */
  public void importPage(ProducerStatePage page) {
    fetcher.getWriter().importPage(page);
  }

  /** Omits the spans that producers have reported, which may name records above a restore's cut. */
  public void addRecords(Block block) {
    OwnSequences.fromSummaries(block.readProducerSummaries(), block.getRecordCount())
        .addToState(state, /* idMask= */ 0, block.getLastPosition());
  }

  /** Declares that imports and blocks together include all records through {@code positions}. */
  public void addImportedCoverage(List<IntervalPosition> positions) {
    ProducerStatePage.Builder page = state.createPage(new WireWriter());
    for (IntervalPosition end : positions) {
      SpanSet covered = new SpanSet();
      covered.add(1, end.getPosition());
      WireWriter writer = new WireWriter();
      covered.write(writer);
      page.addCoverageBuilder()
          .setInterval(end.getInterval())
          .setPositions(ByteString.copyFrom(writer.toByteArray()));
    }
    importPage(page.build());
  }
}
