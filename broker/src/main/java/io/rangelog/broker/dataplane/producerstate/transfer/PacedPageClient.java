package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.runtime.EventLoop;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Limits the rate of the pages that no leader waits for, since their import uses the data loop. */
final class PacedPageClient implements RemoteScanner.PageClient {
  /** 5 MB/s, at which an import takes about a quarter of the loop. */
  private static final long NANOS_PER_BYTE = 200;

  private final EventLoop loop;
  private final RemoteScanner.PageClient client;
  private final BooleanSupplier isLeaderWaiting;
  private long nextRequestNanos;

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

  private void sendRequest(FetchProducerState request, Consumer<TransferResponse> callback) {
    long startNanos = loop.getMonotonicNanos();
    client.requestPage(
        request,
        response -> {
          nextRequestNanos = startNanos + response.getPage().getEntries().size() * NANOS_PER_BYTE;
          callback.accept(response);
        });
  }
}
