package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client times out while its batches wait, as under a quota, and repeats them. */
class AbandonedBatchTest extends ProduceFixture {
  private final ListenerContext listener = createListener();
  private final AtomicInteger lookupCount = new AtomicInteger();

  @BeforeEach
  void abandonTwoBatches() {
    timeoutMillis = 60_000;
    cluster.holdSends("a", "b");
    try (ProduceHandler connection = openConnection(listener)) {
      var _ = startRequest(connection, createBatch(TOPIC, 0, "a"));
      var _ = startRequest(connection, createBatch(TOPIC, 1, "b"));
    }
    cluster.afterLookup = lookupCount::incrementAndGet;
  }

  @Test
  void repeatsWaitForTheFirstCopies() {
    ProduceHandler connection = openConnection(listener);
    var first = startRequest(connection, createBatch(TOPIC, 0, "a"));
    var second = startRequest(connection, createBatch(TOPIC, 1, "b"));
    assertThat(first).isNotDone();

    cluster.releaseSends();

    assertThat(listErrors(first)).containsExactly(Errors.NONE);
    assertThat(listErrors(second)).containsExactly(Errors.NONE);
    assertThat(lookupCount).hasValue(0);
    assertThat(sendBatch(connection, 2, "c")).isEqualTo(Errors.NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b", "c");
  }

  @Test
  void repeatOfASlowStoredBatchNeedsNoLookupOrSend() throws InterruptedException {
    Thread.sleep(Duration.ofMillis(1100));
    cluster.releaseSends();

    assertThat(sendBatch(openConnection(listener), 0, "a")).isEqualTo(Errors.NONE);
    assertThat(lookupCount).hasValue(0);
  }

  @Test
  void otherBatchWithTheSameSequenceIsNotAcknowledged() throws InterruptedException {
    Thread.sleep(Duration.ofMillis(1100));
    cluster.releaseSends();

    assertThat(sendBatch(openConnection(listener), 0, "c")).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
  }

  @Test
  void batchTimesOutOnlyAfterTheQuotaDelayHasEnded() throws InterruptedException {
    timeoutMillis = 1000;
    cluster.isThrottled = true;
    var response = startRequest(openConnection(), createBatch("refunds", 0, "a"));
    Thread.sleep(Duration.ofSeconds(2));
    assertThat(response).isNotDone();

    cluster.isThrottled = false;

    assertThat(listErrors(response)).containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusalDuringAQuotaDelayMovesTheTopicToAnotherConnection() {
    timeoutMillis = 1000;
    cluster.isThrottled = true;

    assertThat(sendBatch(openConnection(listener), 2, "c"))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void repeatFailsWithItsFirstCopyAndIsThenAdmittedAgain() {
    ProduceHandler connection = openConnection(listener);
    var repeat = startRequest(connection, createBatch(TOPIC, 0, "a"));
    cluster.hasAllLeaders = false;
    assertThat(listErrors(repeat)).containsExactly(Errors.NOT_LEADER_OR_FOLLOWER);

    cluster.hasAllLeaders = true;
    cluster.releaseSends();

    assertThat(sendBatch(connection, 0, "a")).isEqualTo(Errors.NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b");
  }
}
