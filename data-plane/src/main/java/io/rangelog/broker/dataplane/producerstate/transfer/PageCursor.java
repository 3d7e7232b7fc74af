package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;

/**
 * A reader's progress through the scans of one producer table. A scan visits each row once, so it
 * ends however fast the table changes. Sets only grow, so a finished scan has every entry that the
 * coverage at its start stands for.
 */
public final class PageCursor {
  private final FetchProducerState.Builder request = FetchProducerState.newBuilder();
  private ProducerStatePage.ScanStart scanStart = ProducerStatePage.ScanStart.getDefaultInstance();

  /**
   * Starts after {@code afterVersion} of the table {@code tableId}, or at any other's start.
   *
   * @param blocksOnly whether to skip the rows that only imports have changed
   */
  public PageCursor(long tableId, long afterVersion, boolean blocksOnly) {
    request.setTableId(tableId).setAfterVersion(afterVersion).setBlocksOnly(blocksOnly);
  }

  /** Makes the next request start a scan from version 0. */
  void reset() {
    request.clearAfterVersion().clearNextRow();
  }

  public boolean isScanInProgress() {
    return request.getNextRow() != 0;
  }

  /** Makes the next scan skip what the finished scans of {@code other} have read. */
  void skipScannedVersions(PageCursor other) {
    if (request.getTableId() != other.request.getTableId()
        || request.getAfterVersion() < other.request.getAfterVersion()) {
      request
          .setTableId(other.request.getTableId())
          .setAfterVersion(other.request.getAfterVersion())
          .setNextRow(0);
    }
  }

  public FetchProducerState createRequest() {
    return request.build();
  }

  /** Moves past {@code page}, and returns it as it may be imported or stored. */
  public ProducerStatePage acceptPage(ProducerStatePage page) {
    if (page.getTableId() != request.getTableId()) {
      request.setTableId(page.getTableId()).setAfterVersion(0).setNextRow(0);
    }
    if (page.hasScanStart()) {
      scanStart = page.getScanStart();
    }
    request.setNextRow(page.getNextRow()).setNextSequence(page.getNextSequence());
    ProducerStatePage.Builder usable = page.toBuilder().clearScanStart();
    if (page.getIsLast()) {
      request.setAfterVersion(scanStart.getVersion());
      usable.addAllCoverage(scanStart.getCoverageList());
    }
    return usable.build();
  }
}
