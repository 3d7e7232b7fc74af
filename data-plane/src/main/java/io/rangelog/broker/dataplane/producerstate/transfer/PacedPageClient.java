package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.runtime.EventLoop;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps the copy of one broker's table near a fixed rate. Pages that no leader waits for are
 * delayed, since their import uses the data loop. Pages grow with the round trip, since keys leave
 * a broker when it is saturated and answers late (journal/handoff-pause.md).
 */
final class PacedPageClient implements RemoteScanner.PageClient {
  /** 10 MB/s, at which an import takes about a tenth of the loop. */
  private static final long NANOS_PER_BYTE = 100;

  private static final long NANOS_PER_DEFAULT_PAGE =
      DataPlaneConfig.createDefault().producerPageBytes() * NANOS_PER_BYTE;

  /** A longer round trip may be the time that the page itself takes on a slow link. */
  private static final long MAX_ROUND_TRIP_NANOS = 600_000_000;

  private final EventLoop loop;
  private final RemoteScanner.PageClient client;
  private final BooleanSupplier isLeaderWaiting;
  private long nextRequestNanos;
  private int pageSizeFactor = 1;

  PacedPageClient(
      EventLoop loop, RemoteScanner.PageClient client, BooleanSupplier isLeaderWaiting) {
    this.loop = loop;
    this.client = client;
    this.isLeaderWaiting = isLeaderWaiting;
    this.nextRequestNanos = loop.getMonotonicNanos();
  }

  @Override
  public void requestPage(FetchProducerState request, Consumer<TransferResponse> callback) {
    long delayNanos = nextRequestNanos - loop.getMonotonicNanos();
    if (delayNanos <= 0 || isLeaderWaiting.getAsBoolean()) {
      sendRequest(request, callback);
    } else {
      loop.schedule(delayNanos, () -> sendRequest(request, callback));
    }
  }

  private void adaptPageSize(long roundTripNanos) {
    long factor =
        roundTripNanos > MAX_ROUND_TRIP_NANOS
            ? pageSizeFactor / 2
            : Math.min(2L * pageSizeFactor, roundTripNanos / NANOS_PER_DEFAULT_PAGE);
    pageSizeFactor = Math.clamp(factor, 1, ProducerState.MAX_PAGE_SIZE_FACTOR);
  }

  private void sendRequest(FetchProducerState request, Consumer<TransferResponse> callback) {
    long startNanos = loop.getMonotonicNanos();
    client.requestPage(
        request.toBuilder().setPageSizeFactor(pageSizeFactor).build(),
        response -> {
          adaptPageSize(loop.getMonotonicNanos() - startNanos);
          nextRequestNanos = startNanos + response.getPage().getEntries().size() * NANOS_PER_BYTE;
          callback.accept(response);
        });
  }
}
