package io.rangelog.broker.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.simulated.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookupCoalescerTest {
  private static final long INTERVAL_NANOS = 150_000_000;

  private final Scheduler scheduler = new Scheduler(1);

  /** For each answer, the number of the forwarded request that it came from. */
  private final List<Long> answerNumbers = new ArrayList<>();

  private long requestCount;
  private long forwardedCount;
  private final LookupCoalescer coalescer =
      new LookupCoalescer(
          scheduler.createProcess("broker").createLoop("control"),
          () -> 100,
          (_, responder) ->
              responder.accept(
                  ControlResponse.newBuilder().setRequestId(++forwardedCount).build()));

  @Test
  void repetitionsShareOneLaterRequest() {
    submitLookups(7, 4);
    submitLookups(8, 1);
    scheduler.runFor(INTERVAL_NANOS / 2);
    assertThat(answerNumbers).containsExactly(1L, 2L);

    scheduler.runFor(INTERVAL_NANOS);
    assertThat(answerNumbers).containsExactly(1L, 2L, 3L, 3L, 3L);

    scheduler.runFor(INTERVAL_NANOS);
    submitLookups(7, 1);
    assertThat(answerNumbers).endsWith(4L);
  }

  @Test
  void everyLookupBeyondTheLimitIsAnswered() {
    submitLookups(7, 5000);
    assertThat(answerNumbers).hasSize(5000 - 4095);
    scheduler.runFor(3 * INTERVAL_NANOS);
    assertThat(answerNumbers).hasSize(5000);

    submitLookups(7, 2);
    assertThat(answerNumbers).hasSize(5001);
  }

  private void submitLookups(long topicId, int count) {
    for (int i = 0; i < count; i++) {
      coalescer.submitLookup(
          ControlRequest.newBuilder()
              .setRequestId(++requestCount)
              .setIdempotencyKey(requestCount)
              .setTopicId(topicId)
              .setGetRoutes(GetRoutes.getDefaultInstance())
              .build(),
          response -> answerNumbers.add(response.getRequestId()));
    }
  }
}
