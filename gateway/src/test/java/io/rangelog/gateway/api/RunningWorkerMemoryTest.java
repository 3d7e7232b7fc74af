package io.rangelog.gateway.api;

import static io.rangelog.gateway.api.Fakes.createFake;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.TestRequests;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The records of a worker whose poll is running are charged to a budget at all times. */
@Timeout(60)
class RunningWorkerMemoryTest {
  private final List<String> calledMethods = new CopyOnWriteArrayList<>();
  private volatile long prefetchedBytes;

  private final GroupBatch emptyBatch =
      createFake(
          GroupBatch.class,
          name ->
              switch (name) {
                case "isEmpty" -> true;
                case "iterator" -> Collections.emptyIterator();
                default -> null;
              });

  private final GroupConsumer consumer =
      createFake(
          GroupConsumer.class,
          name -> {
            if (name.equals("getPrefetchedBytes")) {
              return prefetchedBytes;
            }
            calledMethods.add(name);
            return name.startsWith("poll") ? emptyBatch : null;
          });

  @Test
  void runningWorkerAboveTheLimitLosesItsPrefetchedRecords() throws InterruptedException {
    ApiLimits limits = new ApiLimits(2, 4, 100, 1, 0, Duration.ZERO, new SharedHeapBudget());
    RangelogClient client = createFake(RangelogClient.class, _ -> null);
    Session session = new ClientPool(_ -> client, 2, () -> 0).acquireSession("");
    WorkerRegistry registry = new WorkerRegistry(new HttpConsumerPool(limits, () -> 0), () -> 0);
    WorkerRegistry.Key key = new WorkerRegistry.Key(session, "parcels", "billing", "worker");
    registry.joinGroup(
        key,
        GroupOptions.createDefault(),
        /* sendsHeartbeats= */ false,
        _ -> new JoinedWorker(consumer, new GroupMembership(1, 1, 1), () -> 1, () -> true));

    for (int sizeBytes : new int[] {100, 101}) {
      assertThat(calledMethods).isEmpty();
      prefetchedBytes = sizeBytes;
      registry.useWorker(
          key,
          worker -> {
            List<PrefetchBudget.Holder> holders = new ArrayList<>(registry.listHolders());
            holders.addFirst(new PrefetchBudget.Holder(50, /* idleNanos= */ 0, () -> {}));
            new PrefetchBudget(150, new SharedHeapBudget()).enforceLimit(holders, 0);
            return worker;
          });
    }

    assertThat(calledMethods).containsExactly("discardPrefetchedRecords");
  }

  @Test
  void workerPollsOnlyWhenItsRecordsFitTheEncodingBudget() throws InterruptedException {
    prefetchedBytes = 1 << 20;
    EncodingBudget budget = new EncodingBudget(64 << 20, new SharedHeapBudget());
    Request request = TestRequests.createEmpty();
    PollSettings settings =
        new PollSettings(
            Duration.ZERO,
            10,
            1 << 20,
            /* includeAppendTime= */ false,
            /* embedJsonValues= */ false);
    Thread poll =
        new Thread(
            () ->
                new BatchWriter(budget, new MessagePackEncoder(), settings, request)
                    .writeGroupBatch(consumer));

    budget.runEncoder(
        Integer.MAX_VALUE,
        () -> {
          poll.start();
          while (poll.isAlive() && poll.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          assertThat(calledMethods).isEmpty();
        });
    poll.join();

    assertThat(calledMethods).containsExactly("pollNow");
  }
}
