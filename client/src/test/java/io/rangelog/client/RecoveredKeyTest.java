package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One key returns from its outage, while the records of another fill half of the send buffer. */
class RecoveredKeyTest {
  private static final int VALUE_BYTES = 1000;

  private final ClientSimulation simulation =
      new ClientSimulation(1, builder -> builder.setSendBufferBytes(1 << 20));
  private final Producer producer = simulation.createProducer();
  private int streamedValueBytes = 10 * VALUE_BYTES;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredKeyIsNotShed(boolean isIdle) {
    long keyHash = Hashes.hashKey(toBytes(UPPER_KEY));
    HashInterval keyInterval = new HashInterval(keyHash, keyHash);
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    sendUnavailableRecords(600);
    simulation.topic.stalledIntervals.put(keyInterval, true);
    // This record is too large to remain as a probe.
    CompletableFuture<SendResult> firstSend =
        producer.trySend(toBytes(UPPER_KEY), new byte[270 * VALUE_BYTES]);
    simulation.runForMillis(5000);
    // The buffer fills up, and only its oldest half remains, which has no record of this key.
    sendRecords(UPPER_KEY, 50);
    assertThat(simulation.awaitFailure(firstSend).getCode()).isEqualTo(ErrorCode.KEY_UNAVAILABLE);

    simulation.topic.stalledIntervals.put(keyInterval, null);
    sendRecords(isIdle ? LOWER_KEY : UPPER_KEY, 40);

    assertThat(sendRecords(UPPER_KEY, 10))
        .allSatisfy(
            send -> assertThat(simulation.awaitResult(send)).isEqualTo(SendResult.APPENDED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredKeyWhoseProbeRemainsIsNotShed(boolean isIdle) {
    long keyHash = Hashes.hashKey(toBytes(UPPER_KEY));
    HashInterval keyInterval = new HashInterval(keyHash, keyHash);
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    sendUnavailableRecords(600);
    simulation.topic.stalledIntervals.put(keyInterval, true);
    CompletableFuture<SendResult> firstSend = sendRecords(UPPER_KEY, 1).get(0);
    simulation.runForMillis(5000);
    CompletableFuture<SendResult> laterSend = sendRecords(UPPER_KEY, 50).get(40);
    assertThat(simulation.awaitFailure(laterSend).getCode()).isEqualTo(ErrorCode.KEY_UNAVAILABLE);

    simulation.topic.stalledIntervals.put(keyInterval, null);
    sendRecords(isIdle ? LOWER_KEY : UPPER_KEY, 40);

    assertThat(simulation.awaitResult(firstSend)).isEqualTo(SendResult.APPENDED);
    assertThat(sendRecords(UPPER_KEY, 10))
        .allSatisfy(
            send -> assertThat(simulation.awaitResult(send)).isEqualTo(SendResult.APPENDED));
  }

  @ParameterizedTest
  @ValueSource(ints = {10 * VALUE_BYTES, 40 * VALUE_BYTES})
  void secondUnavailableKeyDoesNotFillTheBufferAgain(int valueBytes) {
    streamedValueBytes = valueBytes;
    long keyHash = Hashes.hashKey(toBytes(UPPER_KEY));
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    sendWithoutPause(10_000);
    simulation.topic.stalledIntervals.put(new HashInterval(keyHash, keyHash), true);
    sendWithoutPause(5000);

    assertThat(sendWithoutPause(15_000)).doesNotContain(ErrorCode.BUFFER_FULL).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/second-outage-blocks-healthy-keys.md",
      withExceptions = AssertionError.class)
  void recordsAboveAQuarterOfTheBufferDoNotFillItAgain() {
    secondUnavailableKeyDoesNotFillTheBufferAgain(270 * VALUE_BYTES);
  }

  @Test
  void unavailableKeyIsShedDuringQuotaPauses() {
    simulation.cluster.quotaPauseMillis = 100;
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    sendWithoutPause(10_000);

    assertThat(sendWithoutPause(15_000)).doesNotContain(ErrorCode.BUFFER_FULL).isNotEmpty();
  }

  @Test
  void recoveredKeyWhoseProbeWaitsForTheQuotaIsNotShed() {
    simulation.topic.stalledIntervals.put(LOWER_HALF, true);
    sendUnavailableRecords(850);
    CompletableFuture<SendResult> newestSend =
        producer.trySend(toBytes(LOWER_KEY), new byte[VALUE_BYTES]);
    simulation.runForMillis(1500);
    simulation.cluster.quotaPauseMillis = 8000;
    simulation.runForMillis(500);
    simulation.cluster.quotaPauseMillis = 0;
    simulation.topic.stalledIntervals.put(LOWER_HALF, null);

    simulation.runForMillis(6000);

    assertThat(newestSend).isNotDone();
    assertThat(simulation.awaitResult(newestSend)).isEqualTo(SendResult.APPENDED);
  }

  /** Sends 50 records/s to each of both keys, and returns the codes of the failed sends. */
  private Set<ErrorCode> sendWithoutPause(int durationMillis) {
    Set<ErrorCode> codes = new HashSet<>();
    for (int millis = 0; millis < durationMillis; millis += 10) {
      var unused =
          producer
              .trySend(
                  toBytes(millis % 20 == 0 ? LOWER_KEY : UPPER_KEY), new byte[streamedValueBytes])
              .exceptionally(
                  error -> {
                    codes.add(((SendException) error).getCode());
                    return null;
                  });
      simulation.runForMillis(10);
    }
    return codes;
  }

  private void sendUnavailableRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      var unused = producer.trySend(toBytes(LOWER_KEY), new byte[VALUE_BYTES]);
    }
  }

  private List<CompletableFuture<SendResult>> sendRecords(String key, int recordCount) {
    List<CompletableFuture<SendResult>> sends = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      sends.add(producer.trySend(toBytes(key), new byte[4 * VALUE_BYTES]));
      sendUnavailableRecords(10);
      simulation.runForMillis(100);
    }
    return sends;
  }
}
