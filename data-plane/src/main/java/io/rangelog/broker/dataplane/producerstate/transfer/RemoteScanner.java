package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one kind of scan over one other broker's producer table, one scan at a time. Callbacks get
 * the page count of their scan. A failure drops them, and the next call resumes the scan.
 */
public final class RemoteScanner {
  /** Requests pages from one broker. */
  public interface PageClient {
    /** Calls {@code callback} once, never inline; after a failure, with an empty response. */
    void requestPage(FetchProducerState request, Consumer<TransferResponse> callback);
  }

  private final EventLoop loop;
  private final PageClient client;
  private final ProducerStateWriter writer;
  private final @Nullable RemoteScanner fullScanner;
  private final PageCursor cursor;
  private final List<IntConsumer> currentScanCallbacks = new ArrayList<>();
  private final List<IntConsumer> nextScanCallbacks = new ArrayList<>();
  private boolean requesting;
  private long requestNanos;
  private long lastPageNanos;
  private int scanPageCount;
  private long totalPageCount;

  /**
   * @param fullScanner null to scan all rows. Otherwise this scans block rows only, and skips what
   *     {@code fullScanner} has read.
   */
  public RemoteScanner(
      EventLoop loop,
      PageClient client,
      ProducerStateWriter writer,
      @Nullable RemoteScanner fullScanner) {
    this.loop = loop;
    this.client = client;
    this.writer = writer;
    this.fullScanner = fullScanner;
    this.cursor = new PageCursor(0, 0, /* blocksOnly= */ fullScanner != null);
  }

  /** Calls {@code callback} after the scan in progress, or after a new one if there is none. */
  public void joinScan(IntConsumer callback) {
    currentScanCallbacks.add(callback);
    requestPage();
  }

  /** Calls {@code callback} after a scan that starts after this call. */
  void startScan(IntConsumer callback) {
    nextScanCallbacks.add(callback);
    requestPage();
  }

  long getTotalPageCount() {
    return totalPageCount;
  }

  /** Returns whether the requested page has taken at most {@code delayNanos} more than the last. */
  boolean isPageExpected(long delayNanos) {
    return requesting && loop.getMonotonicNanos() - requestNanos < lastPageNanos + delayNanos;
  }

  private void requestPage() {
    if (requesting) {
      return;
    }
    if (!cursor.isScanInProgress()) {
      scanPageCount = 0;
      lastPageNanos = 0;
      currentScanCallbacks.addAll(nextScanCallbacks);
      nextScanCallbacks.clear();
      if (fullScanner != null) {
        cursor.skipScannedVersions(fullScanner.cursor);
      }
    }
    requesting = true;
    requestNanos = loop.getMonotonicNanos();
    client.requestPage(cursor.createRequest(), this::onResponse);
  }

  private void onResponse(TransferResponse response) {
    requesting = false;
    if (!response.hasPage()) {
      currentScanCallbacks.clear();
      nextScanCallbacks.clear();
      return;
    }
    lastPageNanos = loop.getMonotonicNanos() - requestNanos;
    ProducerStatePage page = cursor.acceptPage(response.getPage());
    try {
      writer.importPage(page);
    } catch (MalformedDataException exception) {
      // Resuming after this page would claim coverage without its rows.
      cursor.reset();
      throw exception;
    }
    totalPageCount++;
    int pageCount = ++scanPageCount;
    if (page.getIsLast()) {
      List<IntConsumer> callbacks = List.copyOf(currentScanCallbacks);
      currentScanCallbacks.clear();
      callbacks.forEach(callback -> callback.accept(pageCount));
    }
    if (!page.getIsLast() || !nextScanCallbacks.isEmpty()) {
      requestPage();
    }
  }
}
