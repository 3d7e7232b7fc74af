package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RecordBatch;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HttpConsumerPoolTest {
  private long nowNanos;

  /** The clients are never called, so they open no connection. */
  private final ClientPool clients =
      new ClientPool(_ -> RangelogClient.connect("broker.invalid:7400"), 2, () -> 0);

  private final Session session = clients.acquireSession("");
  private final HttpConsumerPool pool =
      new HttpConsumerPool(
          new ApiLimits(2, 4, 100, 1, 0, Duration.ZERO, new SharedHeapBudget()), () -> nowNanos);

  @AfterEach
  void closeClients() {
    clients.close();
  }

  @Test
  void newConsumerReplacesTheOldestIdleOneAndNoneInUse() {
    List<FakeConsumer> idle = List.of(addIdleConsumer("a"), addIdleConsumer("b"));
    for (int i = 0; i < 3; i++) {
      pool.reserveConsumer(session);
    }
    assertThat(idle).map(consumer -> consumer.isClosed).containsExactly(true, false);
    assertThat(pool.takeIdleLease(session, "b")).isNotNull();
    assertThatThrownBy(() -> pool.reserveConsumer(session))
        .hasMessageContaining("limit of 4 consumers");
  }

  @Test
  void closesTheOldestHoldersAboveTheMemoryLimitAndAllAfterTheTimeout() {
    List<FakeConsumer> idle =
        List.of(addIdleConsumer("a"), addIdleConsumer("b"), addIdleConsumer("c"));
    idle.get(1).prefetchedBytes = 60;
    idle.get(2).prefetchedBytes = 60;
    new PrefetchBudget(100, new SharedHeapBudget()).enforceLimit(pool.listHolders(), 0);
    assertThat(idle).map(consumer -> consumer.isClosed).containsExactly(false, true, false);

    nowNanos += HttpConsumerPool.IDLE_TIMEOUT.toNanos();
    pool.closeExpiredLeases();
    assertThat(idle).allMatch(consumer -> consumer.isClosed);
    assertThat(pool.hasConsumers()).isFalse();
  }

  @Test
  void closesTheNewestRunningPollsAboveTheMemoryLimit() {
    List<String> keys = List.of("a", "b", "c");
    List<FakeConsumer> consumers = keys.stream().map(this::addIdleConsumer).toList();
    List<HttpConsumerPool.Lease> leases =
        keys.stream().map(key -> pool.takeIdleLease(session, key)).toList();
    consumers.forEach(consumer -> consumer.prefetchedBytes = 40);

    new PrefetchBudget(100, new SharedHeapBudget()).enforceLimit(pool.listHolders(), 0);

    assertThat(consumers).map(consumer -> consumer.isClosed).containsExactly(false, false, true);
    pool.releaseLease(leases.getLast(), "c");
    assertThat(pool.takeIdleLease(session, "c")).isNull();
  }

  @Test
  void idleConsumerGoesToOneRequestOfItsOwnToken() {
    addIdleConsumer("a");
    assertThat(pool.takeIdleLease(clients.acquireSession("other"), "a")).isNull();
    assertThat(pool.takeIdleLease(session, "a")).isNotNull();
    assertThat(pool.takeIdleLease(session, "a")).isNull();
  }

  @Test
  void idleConsumerDoesNotKeepTheClientOfItsToken() {
    addIdleConsumer("a");
    session.release();
    List.of("second", "third").forEach(clients::acquireSession);
    assertThatThrownBy(() -> clients.acquireSession("")).hasMessageContaining("limit of 2 tokens");
  }

  @Test
  void oneTokenCannotTakeAllConsumers() {
    FakeConsumer other = addIdleConsumer("a");
    Session greedy = clients.acquireSession("greedy");
    for (int i = 0; i < 3; i++) {
      pool.reserveConsumer(greedy);
    }
    assertThatThrownBy(() -> pool.reserveConsumer(greedy))
        .hasMessageContaining("3 consumers of one token");
    assertThat(other.isClosed).isFalse();
  }

  @Test
  void invalidationClosesIdleConsumersAndThoseInUseAtTheirRelease() {
    List<FakeConsumer> consumers = List.of(addIdleConsumer("a"), addIdleConsumer("b"));
    HttpConsumerPool.Lease leaseInUse = pool.takeIdleLease(session, "b");

    pool.invalidateLeases();
    assertThat(consumers).map(consumer -> consumer.isClosed).containsExactly(true, false);

    pool.releaseLease(leaseInUse, "b");
    assertThat(consumers).allMatch(consumer -> consumer.isClosed);
    assertThat(pool.hasConsumers()).isFalse();
  }

  private FakeConsumer addIdleConsumer(String key) {
    FakeConsumer consumer = new FakeConsumer();
    pool.reserveConsumer(session);
    pool.releaseLease(
        new HttpConsumerPool.Lease(
            session, consumer, 0, pool.getStateBudget().reserveBytes(session, 0), 0),
        key);
    return consumer;
  }

  private static final class FakeConsumer implements Consumer {
    long prefetchedBytes;
    boolean isClosed;

    @Override
    public long getPrefetchedBytes() {
      return prefetchedBytes;
    }

    @Override
    public void close() {
      isClosed = true;
    }

    @Override
    public RecordBatch poll(Duration timeout, int maxRecordCount) {
      throw new UnsupportedOperationException();
    }

    @Override
    public RecordBatch pollNow(int maxRecordCount) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void notifyWhenReady(Runnable callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cursor getCursor() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cursor getEnd() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isAtEnd() {
      throw new UnsupportedOperationException();
    }
  }
}
