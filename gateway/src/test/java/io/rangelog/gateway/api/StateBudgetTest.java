package io.rangelog.gateway.api;

import static io.rangelog.gateway.api.Fakes.createFake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RecordBatch;
import io.rangelog.client.StartPosition;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.HttpConsumerPool.Lease;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.http.TestRequests;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StateBudgetTest {
  private static final int CAPACITY_BYTES = 4 << 20;
  private static final ConsumerOptions DEFAULTS = ConsumerOptions.createDefault();

  /** Four consumers with it fit into the capacity, and five do not. */
  private static final Cursor LARGE_CURSOR = createCursor(3000);

  private final List<String> calledMethods = new ArrayList<>();
  private final Map<String, Cursor> cursorsByMethodName =
      new HashMap<>(Map.of("getCursor", LARGE_CURSOR));
  private final SharedHeapBudget heapBudget = new SharedHeapBudget();
  private final ClientPool clients = new ClientPool(_ -> createClient(), 3, () -> 0);
  private final Session session = clients.acquireSession("");
  private final HttpConsumerPool pool =
      new HttpConsumerPool(
          new ApiLimits(3, 1000, 2L * CAPACITY_BYTES, 1, 0, Duration.ZERO, heapBudget), () -> 0);

  @Test
  void largeCursorIsRefusedBeforeItsConsumerIsCreated() {
    List<Lease> leases = openLeases(session, 4);

    assertOverloaded(() -> openLeases(session, 1));

    assertThat(calledMethods).filteredOn("createConsumer"::equals).hasSize(4);
    cursorsByMethodName.put("getCursor", createCursor(2));
    pool.closeLease(pool.openLease(session, "parcels", StartPosition.earliest(), DEFAULTS));
    leases.forEach(pool::closeLease);
    assertThat(heapBudget.getChargedBytes()).isZero();
  }

  /** A reset or a claim holds its parsed cursors while it waits for a coordinator. */
  @Test
  void bodyOfARunningRequestIsReserved() throws Exception {
    clients.setBodyBudget(pool.getStateBudget());
    String body = "x".repeat(CAPACITY_BYTES / 32);
    Route.Handler secondHandler =
        clients.wrapHandler((_, _) -> Response.createText(200, "text/plain", ""));
    Route.Handler firstHandler =
        clients.wrapHandler(
            (_, _) -> {
              assertThatThrownBy(
                      () -> secondHandler.handleRequest(TestRequests.createWithBody(body)))
                  .hasMessageContaining("fill the limit");
              return secondHandler.handleRequest(TestRequests.createWithBody("{}"));
            });

    firstHandler.handleRequest(TestRequests.createWithBody(body));

    assertThat(heapBudget.getChargedBytes()).isZero();
  }

  @Test
  void largestBodyIsAdmittedInASmallHeapWithoutEvictingConsumers() throws Exception {
    heapBudget.setMeasurement(/* heapBytes= */ 256 << 20, /* unchargedBytes= */ 64 << 20);
    clients.setBodyBudget(pool.getStateBudget());
    pool.releaseLease(openLeases(session, 1).getFirst(), "idle", LARGE_CURSOR);
    long idleBytes = heapBudget.getChargedBytes();
    String body = "x".repeat(JsonBody.MAX_BYTES);
    Route.Handler secondHandler =
        clients.wrapHandler((_, _) -> Response.createText(200, "text/plain", ""));
    Route.Handler firstHandler =
        clients.wrapHandler(
            (_, _) -> {
              assertThatThrownBy(
                      () -> secondHandler.handleRequest(TestRequests.createWithBody(body)))
                  .hasMessageContaining("fill the limit");
              return secondHandler.handleRequest(TestRequests.createWithBody("{}"));
            });

    firstHandler.handleRequest(TestRequests.createWithBody(body));

    assertThat(heapBudget.getChargedBytes()).isEqualTo(idleBytes);
    assertThat(pool.takeIdleLease(session, "idle")).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/largest-body-never-admitted.md",
      withExceptions = HttpException.class)
  void largestBodyIsAdmittedInTheSmallestHeap() throws Exception {
    heapBudget.setMeasurement(/* heapBytes= */ 128 << 20, /* unchargedBytes= */ 20 << 20);
    clients.setBodyBudget(pool.getStateBudget());

    clients
        .wrapHandler((_, _) -> Response.createText(200, "text/plain", ""))
        .handleRequest(TestRequests.createWithBody("x".repeat(JsonBody.MAX_BYTES)));

    assertThat(heapBudget.getChargedBytes()).isZero();
  }

  @Test
  void largeRequestLeavesItsTokenRoomForItsConsumerAndNeedsFreeHeap() {
    Session token = clients.acquireSession("token");
    heapBudget.setMeasurement(/* heapBytes= */ 256 << 20, /* unchargedBytes= */ 64 << 20);
    try (var _ = pool.getStateBudget().reserveRequestBytes(token, 2L * CAPACITY_BYTES)) {
      assertThat(openLeases(token, 3)).hasSize(3);
    }

    heapBudget.setMeasurement(/* heapBytes= */ 256 << 20, /* unchargedBytes= */ 250 << 20);
    assertOverloaded(() -> pool.getStateBudget().reserveRequestBytes(token, 2L * CAPACITY_BYTES));
  }

  @Test
  void startThatResolvesToALargeCursorIsRefused() {
    List<Lease> leases = openLeases(session, 4);

    assertOverloaded(() -> pool.openLease(session, "parcels", StartPosition.latest(), DEFAULTS));

    assertThat(calledMethods).containsOnlyOnce("close");
    leases.forEach(pool::closeLease);
    assertThat(heapBudget.getChargedBytes()).isZero();
    assertThat(pool.hasConsumers()).isFalse();
  }

  @Test
  void endThatResolvesToALargeCursorIsRefused() {
    openLeases(session, 4);
    cursorsByMethodName.putAll(Map.of("getCursor", createCursor(2), "getEnd", LARGE_CURSOR));

    assertOverloaded(
        () ->
            pool.openLease(
                session, "parcels", StartPosition.earliest(), DEFAULTS.withStopAtEnd(true)));
  }

  @Test
  void idleConsumerYieldsItsMemory() {
    pool.releaseLease(openLeases(session, 4).getFirst(), "idle", LARGE_CURSOR);

    openLeases(session, 1);

    assertThat(pool.takeIdleLease(session, "idle")).isNull();
  }

  @Test
  void consumerWhoseCursorOutgrowsTheLimitIsNotKept() {
    pool.releaseLease(openLeases(session, 4).getFirst(), "grown", createCursor(6000));

    assertThat(pool.takeIdleLease(session, "grown")).isNull();
    assertThat(calledMethods).contains("close");
  }

  @Test
  void oneTokenLeavesRoomForAnother() {
    Session greedy = clients.acquireSession("greedy");
    openLeases(greedy, 3);

    assertOverloaded(() -> openLeases(greedy, 1));
    assertThat(openLeases(clients.acquireSession("other"), 1)).hasSize(1);
  }

  @Test
  void largeFiltersAreRefusedBelowTheLimitOnConsumers() {
    ConsumerOptions options = DEFAULTS.withFilter(HeaderFilter.matchValues("a", "v".repeat(4000)));
    cursorsByMethodName.put("getCursor", createCursor(2));

    assertOverloaded(
        () -> {
          for (int count = 0; count < 100; count++) {
            pool.openLease(session, "parcels", StartPosition.earliest(), options);
          }
        });
  }

  @Test
  void workerWhoseCursorOutgrowsTheLimitIsClosed() {
    AtomicInteger stepCount = new AtomicInteger(3000);
    WorkerRegistry workers = new WorkerRegistry(pool, () -> 0);
    GroupConsumer consumer = createFake(GroupConsumer.class, this::recordCall);
    workers.joinGroup(
        new WorkerRegistry.Key(session, "parcels", "billing", "worker"),
        GroupOptions.createDefault(),
        /* sendsHeartbeats= */ false,
        _ -> new JoinedWorker(consumer, new GroupMembership(1, 1, 1), stepCount::get, () -> true));
    workers.closeExpiredWorkers();
    assertThat(heapBudget.getChargedBytes()).isPositive();

    stepCount.set(16_000);
    workers.closeExpiredWorkers();

    assertThat(calledMethods).containsExactly("closeAsync");
    assertThat(heapBudget.getChargedBytes()).isZero();
  }

  @Test
  void pollWithAnEndReturnsItsRecordsInsteadOfWaitingWithoutMemory() {
    openLeases(session, 4);
    PollSettings settings =
        new PollSettings(
            Duration.ofSeconds(60),
            Integer.MAX_VALUE,
            4 << 20,
            /* includeAppendTime= */ false,
            /* embedJsonValues= */ false);
    BatchWriter writer =
        new BatchWriter(
            new EncodingBudget(64 << 20, heapBudget),
            new MessagePackEncoder(),
            settings,
            TestRequests.createEmpty());

    int recordCount =
        writer.writeBatch(
            createConsumerWithOneRecord(1 << 20),
            /* untilEnd= */ true,
            pool.getStateBudget().reserveBytes(session, 0)::tryResize);

    assertThat(recordCount).isEqualTo(1);
    assertThat(calledMethods).doesNotContain("notifyWhenReady");
  }

  private List<Lease> openLeases(Session owner, int leaseCount) {
    List<Lease> leases = new ArrayList<>();
    while (leases.size() < leaseCount) {
      leases.add(pool.openLease(owner, "parcels", StartPosition.after(LARGE_CURSOR), DEFAULTS));
    }
    return leases;
  }

  private RangelogClient createClient() {
    return createFake(
        RangelogClient.class,
        name -> {
          calledMethods.add(name);
          return createFake(
              Consumer.class,
              method ->
                  cursorsByMethodName.containsKey(method)
                      ? cursorsByMethodName.get(method)
                      : recordCall(method));
        });
  }

  /** The consumer never reaches its end, as when some of its keys are unavailable. */
  private Consumer createConsumerWithOneRecord(int valueBytes) {
    ConsumerRecord record =
        createFake(
            ConsumerRecord.class,
            name ->
                switch (name) {
                  case "getArray" -> new byte[valueBytes];
                  case "getValueLength" -> valueBytes;
                  case "getHeaders" -> List.of();
                  case "getAppendTimeNanos" -> 0L;
                  default -> 0;
                });
    List<ConsumerRecord> prefetched = new ArrayList<>(List.of(record));
    return createFake(
        Consumer.class,
        name ->
            switch (name) {
              case "getPrefetchedBytes" -> (long) prefetched.size() * valueBytes;
              case "isAtEnd" -> false;
              case "pollNow" -> takeBatch(prefetched);
              default -> recordCall(name);
            });
  }

  private static RecordBatch takeBatch(List<ConsumerRecord> prefetched) {
    List<ConsumerRecord> records = List.copyOf(prefetched);
    prefetched.clear();
    return createFake(
        RecordBatch.class, name -> name.equals("iterator") ? records.iterator() : records.size());
  }

  private Object recordCall(String name) {
    calledMethods.add(name);
    return name.equals("hashCode") ? 0 : null;
  }

  private static Cursor createCursor(int stepCount) {
    IntervalMap<Long> positions = new IntervalMap<>();
    for (long index = 1; index < stepCount; index++) {
      positions.put(new HashInterval(index, index), index);
    }
    return Cursor.parse(CursorCodec.encode(new TopicCursor(1, 1, positions, Timeline.INITIAL)));
  }

  private static void assertOverloaded(Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            HttpException.class, error -> assertThat(error.getCode()).isEqualTo("OVERLOADED"))
        .hasMessageContaining("cursors, filters");
  }
}
