package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A whole commit quorum is destroyed, and an operator continues from what is left. */
@Execution(ExecutionMode.CONCURRENT)
class AcceptedLossTest {
  private static final Duration WAIT_DURATION = Duration.ofSeconds(40);
  private static final Duration MAX_RESUMPTION_DELAY = Duration.ofSeconds(5);

  @SeededTest
  void survivorOfThreeBrokersKeepsEveryRecordThatItHolds(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> wipedIds = run.selectReplicas((int) (seed % 3)).subList(0, 2);
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);
    run.runFor(Duration.ofSeconds(1));
    wipedIds.forEach(id -> run.getBroker(id).wipeDisk());
    wipedIds.forEach(id -> run.getBroker(id).start());

    assertWaitUntilAcceptance(run, producer, wipedIds);

    assertThat(producer.resendAndWait(producer.getRecords().getFirst()))
        .isEqualTo(SentRecord.Outcome.DUPLICATE);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    assertThat(consumers).allMatch(consumer -> consumer.getLossNoticeCount() > 0);
  }

  @SeededTest
  void consumerIsToldOfALostRecordAndItsRetryIsStored(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    List<Integer> destroyedIds = replicaIds.subList(0, 2);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    SentRecord surviving = producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(1));
    run.getFrameRules()
        .hold(
            Frames.hasType(FrameType.STREAM_APPEND)
                .and(Frames.isFrom(replicaIds.getFirst()))
                .and(Frames.isTo(replicaIds.getLast())));
    SentRecord lost = producer.sendAndWait(Keys.UPPER);
    run.getModel().removeListeners();
    destroyedIds.forEach(id -> run.getBroker(id).destroy());

    SentRecord delayed = assertWaitUntilAcceptance(run, producer, destroyedIds);

    TestProducer restarted = run.startProducer("producer");
    assertThat(restarted.resendAndWait(surviving)).isEqualTo(SentRecord.Outcome.DUPLICATE);
    assertThat(restarted.resendAndWait(lost)).isEqualTo(SentRecord.Outcome.APPENDED);
    assertThat(restarted.resendAndWait(lost)).isEqualTo(SentRecord.Outcome.DUPLICATE);
    TestConsumer consumer =
        run.startConsumer(
            replicaIds.getLast(),
            StartPosition.earliest(),
            ConsumerOptions.createDefault().withStopAtEnd(true));
    run.waitUntil("a read to the end", consumer::isAtEnd);
    assertThat(consumer.getRecords()).containsExactly(surviving, delayed, lost);
    assertThat(consumer.getLossNoticeCount()).isOne();
  }

  /** The rebuild cannot know that the destroyed follower had not acknowledged the last blocks. */
  @SeededTest
  void rebuiltStreamWithADamagedBlockRegainsItsReplicasAfterTheNamedAcceptance(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(11).start();
    List<Integer> memberIds = run.getShardMemberIds();
    List<Integer> replicaIds =
        IntStream.range(0, 11).boxed().filter(id -> !memberIds.contains(id)).limit(3).toList();
    int firstStreamHolderId =
        run.getReplicaIds(Keys.UPPER).stream()
            .filter(id -> !id.equals(replicaIds.getLast()))
            .findFirst()
            .orElseThrow();
    List<Integer> destroyedIds =
        Stream.concat(
                memberIds.stream().filter(id -> id != firstStreamHolderId).limit(3),
                Stream.of(replicaIds.getLast()))
            .toList();
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(3));
    destroyedIds.forEach(id -> run.getBroker(id).destroy());
    BrokerHost holder = run.getBroker(replicaIds.getFirst());
    BrokerHost lagging = run.getBroker(replicaIds.get(1));
    lagging.losePower();
    for (int index = 0; index < 20; index++) {
      producer.send(Keys.UPPER);
      run.runFor(Duration.ofMillis(5));
    }
    producer.getHost().getProcess().crash();
    run.runFor(DiskFiles.CHECKPOINT_DELAY);
    holder.crash();
    String fileName = DiskFiles.findDataFile(holder, stream);
    holder
        .getDisk()
        .flipBurst(fileName, holder.getDisk().getFileSizeBytes(fileName) / 2 * Byte.SIZE);
    holder.start();
    lagging.start();
    run.runFor(MAX_RESUMPTION_DELAY);

    destroyedIds.forEach(id -> run.declareLost(id, true));
    run.runFor(WAIT_DURATION);

    assertThat(stream.countCompleteReplicas()).isOne();
    assertThat(run.listAwaitedBrokerIds()).contains(holder.getBrokerId());

    run.declareLost(holder.getBrokerId(), true);
    run.waitForRepair();

    assertThat(run.finishWithErrors())
        .startsWith(producer.getRecords().getFirst())
        .endsWith(producer.getRecords().getLast())
        .hasSizeLessThan(producer.getRecords().size());
  }

  /** Returns a record that was sent during the wait. */
  private static SentRecord assertWaitUntilAcceptance(
      ScriptedRun run, TestProducer producer, List<Integer> lostIds) {
    SentRecord record = producer.send(Keys.UPPER);
    run.runFor(WAIT_DURATION);
    assertThat(run.listAwaitedBrokerIds()).containsExactlyInAnyOrderElementsOf(lostIds);
    assertThatThrownBy(() -> lostIds.forEach(id -> run.declareLost(id, false)))
        .hasMessageContaining("DATA_LOSS_NOT_ACCEPTED");
    run.runFor(MAX_RESUMPTION_DELAY);
    assertThat(record.isAcknowledged()).isFalse();

    lostIds.forEach(id -> run.declareLost(id, true));

    run.runFor(MAX_RESUMPTION_DELAY);
    assertThat(record.isAcknowledged()).isTrue();
    return record;
  }
}
