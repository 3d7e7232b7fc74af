package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The producer state of keys whose data loss an operator has accepted. */
@Execution(ExecutionMode.CONCURRENT)
class RetryAfterLossTest {
  private static final int MAX_PRODUCER_COUNT = 20;

  @SeededTest
  void retryOfAnExpiredRecordIsRefusedAndThatOfALostOneIsStored(long seed) {
    ScriptedRun run = new RunBuilder(seed).setRetention(Duration.ofSeconds(60)).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    SentRecord expired = run.startProducer("outbox").sendAndWait(Keys.UPPER);
    StreamModel firstStream = run.getOwner(Keys.UPPER);
    run.handOff(Keys.UPPER, run.selectReplicas(2));
    run.handOff(Keys.UPPER, run.selectReplicas(3));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.UPPER, replicaIds);
    run.waitUntil("the expiry of the first stream", firstStream::isRemoved);
    run.getFrameRules()
        .hold(
            Frames.hasType(FrameType.STREAM_APPEND)
                .and(Frames.isFrom(replicaIds.getFirst()))
                .and(Frames.isTo(replicaIds.getLast())));
    TestProducer producer = run.startProducer("outbox");
    SentRecord lost = producer.sendAndWait(Keys.UPPER);
    producer.sendAndWait(Keys.UPPER);
    // Reports both lost sequences as stored, to the surviving replica.
    producer.sendAndWait(Keys.LOWER);

    destroyMajority(run, replicaIds);

    TestProducer restarted = run.startProducer("outbox");
    assertThat(restarted.resendAndWait(expired)).isEqualTo(SentRecord.Outcome.STALE_SEQUENCE);
    run.handOff(Keys.UPPER, run.selectReplicas(4));
    assertThat(restarted.resendAndWait(expired)).isEqualTo(SentRecord.Outcome.STALE_SEQUENCE);
    assertThat(restarted.resendAndWait(lost)).isEqualTo(SentRecord.Outcome.APPENDED);
  }

  @SeededTest
  void rebuiltRowsDoNotCountAgainstTheProducerLimit(long seed) {
    ScriptedRun run = new RunBuilder(seed).setMaxProducerCount(MAX_PRODUCER_COUNT).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    sendFromProducers(run, "old", MAX_PRODUCER_COUNT - 5);

    destroyMajority(run, replicaIds);

    assertThat(sendFromProducers(run, "new", MAX_PRODUCER_COUNT))
        .filteredOn(SentRecord::isAcknowledged)
        .hasSize(5);
  }

  @SeededTest
  void producersCountOnceAfterASecondLoss(long seed) {
    ScriptedRun run =
        new RunBuilder(seed).setBrokerCount(9).setMaxProducerCount(MAX_PRODUCER_COUNT).start();
    sendFromProducers(run, "old", MAX_PRODUCER_COUNT - 5);

    for (List<Integer> replicaIds : List.of(run.selectReplicas(1), run.selectReplicas(5))) {
      run.handOff(Keys.UPPER, replicaIds);
      run.runFor(Duration.ofSeconds(20));
      destroyMajority(run, replicaIds);
    }

    assertThat(sendFromProducers(run, "new", MAX_PRODUCER_COUNT))
        .filteredOn(SentRecord::isAcknowledged)
        .hasSize(5);
  }

  private static List<SentRecord> sendFromProducers(ScriptedRun run, String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              SentRecord record = run.startProducer(prefix + index).send(Keys.UPPER);
              run.runFor(Duration.ofMillis(500));
              return record;
            })
        .toList();
  }

  private static void destroyMajority(ScriptedRun run, List<Integer> replicaIds) {
    List<Integer> destroyedIds = replicaIds.subList(0, 2);
    run.getModel().removeListeners();
    destroyedIds.forEach(id -> run.getBroker(id).destroy());
    run.runFor(Duration.ofSeconds(3));
    destroyedIds.forEach(id -> run.declareLost(id, /* acceptDataLoss= */ true));
    run.runFor(Duration.ofSeconds(3));
  }
}
