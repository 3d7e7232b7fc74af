package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Handoffs whose seal is committed before their end marker. A switch keeps the leader. */
@Execution(ExecutionMode.CONCURRENT)
class StreamSwitchTest {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(2);

  /** A few commits, of which one in a hundred takes 12 ms. */
  private static final Duration MAX_DELAY = Duration.ofMillis(40);

  private static final Duration MAX_FAILOVER_DELAY = Duration.ofMillis(1500);
  private static final Duration STALL_DURATION = Duration.ofMillis(800);

  private ScriptedRun run;
  private List<Integer> sourceIds;
  private List<Integer> otherIds;
  private StreamModel source;
  private TestProducer producer;
  private List<TestConsumer> consumers;

  @SeededTest
  void switchRejectsNothingAndNeedsNoCoordinatorAtTheMarker(long seed) {
    startTraffic(seed);
    FrameRules.Rule rejections =
        run.getFrameRules().record(Frames.hasType(FrameType.PRODUCE_REJECTION));

    startHandoffUntilSealed(listSwitchedIds());
    stallCoordinator();
    run.waitForOperations();

    assertThat(run.getReplicaIds(Keys.UPPER)).isEqualTo(listSwitchedIds());
    assertThat(rejections.getMatches()).isEmpty();
    finishWithin(MAX_DELAY);
  }

  @SeededTest
  void changeOfLeaderNeedsNoCoordinatorAtTheMarker(long seed) {
    startTraffic(seed);

    startHandoffUntilSealed(otherIds);
    stallCoordinator();
    run.waitForOperations();

    assertThat(run.getReplicaIds(Keys.UPPER)).isEqualTo(otherIds);
    finishWithin(MAX_DELAY);
  }

  @SeededTest
  void producerThatStartsAfterTheSealIsRoutedToTheSource(long seed) {
    startTraffic(seed);
    startHandoffUntilSealed(otherIds);

    SentRecord record = run.startProducer("late").sendAndWait(Keys.UPPER);

    assertThat(run.getModel().getOccurrences(record))
        .extracting(Occurrence::stream)
        .containsExactly(source);
    finishWithin(MAX_DELAY);
  }

  @SeededTest
  void recordsDoNotWaitForTheProducerStateOfNewFollowers(long seed) {
    startTraffic(seed);
    startHandoffUntilSealed(listSwitchedIds());

    FrameRules.Rule transfers =
        run.getFrameRules().hold(Frames.hasType(FrameType.TRANSFER_RESPONSE));
    run.runFor(Duration.ofSeconds(3));

    assertThat(source.isClosed()).isTrue();
    assertThat(run.getTopicView().pendingOperationCount()).as("the Open").isOne();
    transfers.release();
    finishWithin(MAX_DELAY);
  }

  @SeededTest
  void newFollowerLeadsOnlyWithTheProducerStateOfTheSource(long seed) {
    startTraffic(seed);
    startHandoffUntilSealed(listSwitchedIds());
    FrameRules.Rule transfers =
        run.getFrameRules().hold(Frames.hasType(FrameType.TRANSFER_RESPONSE));
    SentRecord record = producer.sendAndWait(Keys.UPPER);
    run.waitForStep(SealStep.OPEN_MARKER_COMMITTED);
    run.runFor(Duration.ofMillis(300));

    run.getBroker(sourceIds.getFirst()).crash();
    run.getNetwork()
        .resetConnections(link -> link.hello().getKind() == ConnectionKind.PEER_TRANSFER);
    transfers.release();

    producer.stopTraffic();
    assertThat(producer.resendAndWait(record)).isEqualTo(SentRecord.Outcome.DUPLICATE);
    run.getBroker(sourceIds.getFirst()).start();
    finishWithin(MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void sealStandsWhenTheLeaderFailsBeforeTheMarker(long seed) {
    startTraffic(seed);
    long sealedPosition = startHandoffUntilSealed(listSwitchedIds());
    run.runFor(Duration.ofMillis(100));

    run.getBroker(sourceIds.getFirst()).crash();
    run.waitUntil("the recovery of the source", source::isClosed);
    run.waitForOperations();

    assertThat(source.getEndPosition()).isLessThan(sealedPosition);
    run.getBroker(sourceIds.getFirst()).start();
    finishWithin(MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void stepOfOnlyTheLeadersClockPutsNoRecordAboveThePromisedEnd(long seed) {
    startTraffic(seed);
    long sealedPosition = startHandoffUntilSealed(listSwitchedIds());

    run.getBroker(sourceIds.getFirst()).stepClock(Duration.ofHours(1).toNanos());
    run.waitForOperations();

    assertThat(source.getEndPosition()).isEqualTo(sealedPosition);
    finishWithin(MAX_DELAY);
  }

  @SeededTest
  void clockStepPastThePromisedEndPutsNoRecordAboveIt(long seed) {
    startTraffic(seed);
    // With four of its eight peers, the leader's own step has a majority at once.
    for (int stride : List.of(1, 2, 3, 4)) {
      run.getBroker((sourceIds.getFirst() + stride) % 9).stepClock(Duration.ofHours(1).toNanos());
    }
    run.runFor(Duration.ofSeconds(3));
    long sealedPosition = startHandoffUntilSealed(listSwitchedIds());

    run.getBroker(sourceIds.getFirst()).stepClock(Duration.ofHours(1).toNanos());
    run.waitForOperations();

    assertThat(run.getOwner(Keys.UPPER).computeMajorityPosition())
        .isGreaterThan(sealedPosition + Duration.ofMinutes(59).toNanos());
    assertThat(source.getEndPosition()).isEqualTo(sealedPosition);
    finishWithin(MAX_DELAY);
  }

  private void startTraffic(long seed) {
    run = new RunBuilder(seed).setBrokerCount(9).start();
    sourceIds = run.selectReplicas(1);
    otherIds = run.selectReplicas(4);
    source = run.handOff(Keys.UPPER, sourceIds);
    consumers = run.startConsumers();
    producer = run.startProducer("producer");
    run.runFor(Duration.ofMillis(100));
    producer.startTraffic(Keys.ALL, SEND_INTERVAL);
    run.runFor(Duration.ofMillis(300));
  }

  private List<Integer> listSwitchedIds() {
    return List.of(sourceIds.getFirst(), otherIds.get(1), otherIds.get(2));
  }

  /** Returns the sealed end, once the target's leader has its Open. */
  private long startHandoffUntilSealed(List<Integer> targetIds) {
    var _ = run.startHandoff(Keys.UPPER, targetIds);
    run.waitForStep(SealStep.OPEN_ASSIGNED);
    run.runFor(Duration.ofMillis(5));
    long sealedPosition = source.getMetadata().tiles().getLast().endPosition();
    assertThat(source.getBlocksAfter(sealedPosition - 1)).as("the end marker").isEmpty();
    return sealedPosition;
  }

  private void stallCoordinator() {
    SimulatedProcess coordinator = run.getProcess(run.getCoordinatorId());
    coordinator.pause();
    run.runFor(STALL_DURATION);
    coordinator.resume();
  }

  private void finishWithin(Duration maxDelay) {
    assertThat(run.finish()).containsAll(producer.getRecords());
    TestConsumer.assertMaxDelay(consumers, producer, maxDelay);
  }
}
