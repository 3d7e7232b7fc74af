package io.rangelog.broker.dataplane.producerstate.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import org.junit.jupiter.api.Test;

class PacedPageClientTest {
  private static final int PAGE_BYTES = 50_000;
  private static final int PAGE_COUNT = 1_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("data");
  private int receivedPageCount;

  @Test
  void followerCopiesTenMegabytesPerSecond() {
    copyForOneSecond(/* isLeaderWaiting= */ false);

    assertThat(receivedPageCount * PAGE_BYTES).isBetween(9_000_000, 10_100_000);
  }

  @Test
  void leaderCopiesWithoutDelay() {
    copyForOneSecond(/* isLeaderWaiting= */ true);

    assertThat(receivedPageCount).isEqualTo(PAGE_COUNT);
  }

  private void copyForOneSecond(boolean isLeaderWaiting) {
    TransferResponse.Builder response = TransferResponse.newBuilder();
    response.getPageBuilder().setEntries(ByteString.copyFrom(new byte[PAGE_BYTES]));
    RemoteScanner.PageClient source =
        (_, callback) -> loop.execute(() -> callback.accept(response.build()));
    loop.execute(() -> requestPages(new PacedPageClient(loop, source, () -> isLeaderWaiting)));
    scheduler.runFor(1_000_000_000);
  }

  private void requestPages(PacedPageClient client) {
    client.requestPage(
        FetchProducerState.getDefaultInstance(),
        _ -> {
          if (++receivedPageCount < PAGE_COUNT) {
            requestPages(client);
          }
        });
  }
}
