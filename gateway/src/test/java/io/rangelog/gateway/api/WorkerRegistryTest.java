package io.rangelog.gateway.api;

import static io.rangelog.gateway.api.Fakes.createFake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WorkerRegistryTest {
  private long nowNanos;
  private boolean isClosed;
  private boolean hasLease = true;
  private final WorkerRegistry registry =
      new WorkerRegistry(
          new HttpConsumerPool(
              new ApiLimits(1, 1, 1, 1, 1, Duration.ZERO, new SharedHeapBudget()), () -> nowNanos),
          () -> nowNanos);

  @Test
  void stallOfTheServerDoesNotCountTowardTheSessionTimeout() {
    joinGroup(/* sendsHeartbeats= */ true);

    runChecks(1, Duration.ofSeconds(10));
    runChecks(140, Duration.ofMillis(20));
    assertThat(isClosed).isFalse();

    runChecks(10, Duration.ofMillis(20));
    assertThat(isClosed).isTrue();
  }

  @Test
  void pollEndsAWorkerThatStaysWithoutALease() throws InterruptedException {
    WorkerRegistry.Key key = joinGroup(/* sendsHeartbeats= */ false);
    runChecks(500, Duration.ofMillis(20));
    hasLease = false;
    runChecks(200, Duration.ofMillis(20));
    assertThat(registry.<String>pollWorker(key, _ -> "empty")).isEqualTo("empty");

    runChecks(100, Duration.ofMillis(20));
    assertThatThrownBy(() -> registry.pollWorker(key, _ -> "empty"))
        .hasMessageContaining("join again");
    assertThat(isClosed).isTrue();
  }

  @Test
  void pollEndsAWorkerThatHasStoppedWithARetryableError() {
    WorkerRegistry.Key key = joinGroup(/* sendsHeartbeats= */ false);
    Function<HttpWorker, String> poll =
        _ -> {
          throw new RangelogException(ErrorCode.RESOURCE_EXHAUSTED, "stopped");
        };

    assertThatThrownBy(() -> registry.pollWorker(key, poll)).hasMessageContaining("stopped");
    assertThatThrownBy(() -> registry.pollWorker(key, poll)).hasMessageContaining("join again");
  }

  private WorkerRegistry.Key joinGroup(boolean sendsHeartbeats) {
    GroupConsumer consumer =
        createFake(
            GroupConsumer.class,
            name -> {
              isClosed |= name.equals("closeAsync");
              return null;
            });
    RangelogClient client = createFake(RangelogClient.class, _ -> null);
    WorkerRegistry.Key key =
        new WorkerRegistry.Key(
            new ClientPool(_ -> client, 1, () -> 0).acquireSession(""),
            "parcels",
            "billing",
            "worker");
    registry.joinGroup(
        key,
        GroupOptions.createDefault(),
        sendsHeartbeats,
        _ -> new JoinedWorker(consumer, new GroupMembership(1, 1, 1), () -> 1, () -> hasLease));
    return key;
  }

  private void runChecks(int checkCount, Duration interval) {
    for (int index = 0; index < checkCount; index++) {
      nowNanos += interval.toNanos();
      registry.closeExpiredWorkers();
    }
  }
}
