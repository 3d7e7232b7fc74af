package io.rangelog.broker.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.Locate;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseThrottleTest {
  private static final ControlRequest DESCRIBE =
      ControlRequest.newBuilder()
          .setDescribeTopic(DescribeTopic.newBuilder().setIncludeRanges(true))
          .build();
  private static final ControlRequest LOCATE =
      ControlRequest.newBuilder().setLocate(Locate.getDefaultInstance()).build();

  private final Scheduler scheduler = new Scheduler(1);
  private final ResponseThrottle throttle =
      new ResponseThrottle(scheduler.createProcess("broker").createLoop("control"));
  private final List<ControlResponse> responses = new ArrayList<>();
  private int computedCount;

  @Test
  void largeDescriptionsAreComputedOneAtATimeAndLateOnesAreRefused() {
    submitRequests(200, DESCRIBE, 4 << 20);
    assertThat(computedCount).isEqualTo(1);

    scheduler.runFor(2_000_000_000);

    assertThat(computedCount).isBetween(3, 5);
    assertThat(responses).hasSize(200);
    assertThat(countRefusals()).isEqualTo(200 - computedCount);
  }

  @Test
  void smallDescriptionsAreAllAnswered() {
    submitRequests(200, DESCRIBE, 1000);
    scheduler.runFor(100_000_000);

    assertThat(responses).hasSize(200);
    assertThat(countRefusals()).isZero();
  }

  @Test
  void onlyLargeResponsesAreRefusedAboveTheLimit() {
    submitRequests(20, LOCATE, 1 << 20);
    assertThat(countRefusals()).isEqualTo(12);

    submitRequests(20, LOCATE, 1000);
    scheduler.runFor(100_000_000);
    submitRequests(1, LOCATE, 1 << 20);

    assertThat(countRefusals()).isEqualTo(12);
  }

  private void submitRequests(int count, ControlRequest request, int responseBytes) {
    ControlResponse response =
        ControlResponse.newBuilder()
            .setTopicState(TopicState.newBuilder().setName("x".repeat(responseBytes)))
            .build();
    for (int i = 0; i < count; i++) {
      throttle.submitRequest(
          request,
          responder -> {
            computedCount++;
            responder.accept(response);
          },
          responses::add);
    }
  }

  private long countRefusals() {
    return responses.stream()
        .filter(response -> response.getFailure().getCode() == StatusCode.UNAVAILABLE)
        .count();
  }
}
