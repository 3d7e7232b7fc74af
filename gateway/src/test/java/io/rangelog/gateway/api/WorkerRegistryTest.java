package io.rangelog.gateway.api;

import static io.rangelog.gateway.api.Fakes.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WorkerRegistryTest {
  private long nowNanos;
  private boolean isClosed;
  private final WorkerRegistry registry =
      new WorkerRegistry(
          new HttpConsumerPool(
              new ApiLimits(1, 1, 1, 1, 1, Duration.ZERO, new SharedHeapBudget()), () -> nowNanos),
          () -> nowNanos);

  @Test
  void stallOfTheServerDoesNotCountTowardTheSessionTimeout() {
    GroupConsumer consumer =
        createFake(
            GroupConsumer.class,
            name -> {
              isClosed |= name.equals("closeAsync");
              return null;
            });
    RangelogClient client = createFake(RangelogClient.class, _ -> null);
    registry.joinGroup(
        new WorkerRegistry.Key(
            new ClientPool(_ -> client, 1, () -> 0).acquireSession(""),
            "parcels",
            "billing",
            "worker"),
        GroupOptions.createDefault(),
        /* sendsHeartbeats= */ true,
        _ -> new JoinedWorker(consumer, new GroupMembership(1, 1, 1), () -> 1));

    runChecks(1, Duration.ofSeconds(10));
    runChecks(140, Duration.ofMillis(20));
    assertThat(isClosed).isFalse();

    runChecks(10, Duration.ofMillis(20));
    assertThat(isClosed).isTrue();
  }

  private void runChecks(int checkCount, Duration interval) {
    for (int index = 0; index < checkCount; index++) {
      nowNanos += interval.toNanos();
      registry.closeExpiredWorkers();
    }
  }
}
