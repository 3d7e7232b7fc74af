package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The quota stores one large batch, and not two, within a third of the request timeout. */
class QuotaAdmissionTest extends ProduceFixture {
  private static final int BYTES_PER_SECOND = 100;

  /** {@link FakeCluster} strips it from each value. */
  private static final String PADDING = " ".repeat(1000);

  private final ListenerContext listener = createListener();
  private final ProduceHandler connection = openConnection(listener);

  @BeforeEach
  void startBacklog() {
    timeoutMillis = 60_000;
    listener.quotaBacklog().setRates(_ -> BYTES_PER_SECOND);
    cluster.isThrottled = true;
    cluster.holdSends("a");
    var _ = startLargeBatch(0, "a");
  }

  @Test
  void batchBeyondTheBacklogIsRefusedWithoutASendAndIsStoredOnceAfterwards() {
    var refused = startLargeBatch(1, "b");
    assertThat(refused).isNotDone();

    cluster.releaseSends();

    assertThat(listErrors(refused)).containsExactly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.listValues()).containsExactly("a");
    assertThat(listErrors(startLargeBatch(1, "b"))).containsExactly(Errors.NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b");
  }

  @Test
  void smallBatchDoesNotPassARefusedOneOfAnotherPartitionOrProducer() {
    var _ = startLargeBatch(1, "b");
    producerId = ProducerIds.createFingerprintedId(true);
    var later = startRequest(connection, createBatch(TOPIC, 0, "c"));

    cluster.releaseSends();

    assertThat(listErrors(later)).containsExactly(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.listValues()).containsExactly("a");
  }

  @Test
  void batchWithinTheBacklogAndBatchOfAnotherTopicAreSent() {
    var _ = startRequest(connection, createBatch(TOPIC, 1, "b"));
    var _ = startRequest(connection, createBatch("refunds", 0, "c" + PADDING));

    assertThat(cluster.listValues()).containsExactly("b", "c");
  }

  @Test
  void batchWaitsForRoomWhileNoLeaderPausesTheToken() {
    cluster.isThrottled = false;
    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(cluster::releaseSends);

    assertThat(listErrors(startLargeBatch(1, "b"))).containsExactly(Errors.NONE);
    assertThat(cluster.listValues()).containsExactly("a", "b");
  }

  @Test
  void backlogOfUnavailableKeysDelaysARefusalOnlyUntilItsBatchFails() {
    cluster.hasAllLeaders = false;

    assertThat(startLargeBatch(1, "b")).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void oldBacklogRefusesABatchThatTheRateWouldAdmit() throws InterruptedException {
    timeoutMillis = 1000;
    listener.quotaBacklog().setRates(_ -> 1_000_000);
    Thread.sleep(Duration.ofMillis(400));

    producerId = ProducerIds.createFingerprintedId(true);

    assertThat(sendBatch(connection, 0, "b")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(cluster.listValues()).isEmpty();
  }

  @Test
  void repeatOfAPendingBatchSharesItsOutcome() {
    var repeat = startRequest(openConnection(listener), createBatch(TOPIC, 0, "a" + PADDING));

    cluster.releaseSends();

    assertThat(listErrors(repeat)).containsExactly(Errors.NONE);
  }

  private CompletableFuture<ProduceResponseData> startLargeBatch(int sequence, String value) {
    return startRequest(connection, createBatch(TOPIC, sequence, value + PADDING));
  }
}
