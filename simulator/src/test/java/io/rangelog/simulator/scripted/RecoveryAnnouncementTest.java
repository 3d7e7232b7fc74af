package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each broker leads the key of its index. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryAnnouncementTest {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(20);

  /** Below the 750 ms after which a client gives up a silent leader. */
  private static final Duration MAX_DELAY = Duration.ofMillis(700);

  @SeededTest
  void producerAndConsumerFollowARecoveryWithoutATimeoutOrALookup(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<String> keys = ForwardedRun.createKeyPerBroker(run, run.getScenario().brokerCount());
    int leaderId = (run.getCoordinatorId() + 1) % keys.size();
    TestConsumer consumer = run.startConsumer(leaderId + 1);
    TestConsumer consumerOfLeader = run.startConsumer(leaderId);
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(keys, SEND_INTERVAL);
    run.runFor(Duration.ofSeconds(1));

    FrameRules.Rule lookups = run.getFrameRules().record(RecoveryAnnouncementTest::isLookup);
    run.getProcess(leaderId).pause();
    run.runFor(Duration.ofSeconds(1));
    producer.stopTraffic();
    run.runFor(MAX_DELAY);

    assertThat(producer.getRecords()).allMatch(consumer::hasReceived);
    assertThat(consumer.getMaxDelay(producer.getRecords())).isLessThan(MAX_DELAY);
    assertThat(consumerOfLeader.getMaxDelay(producer.getRecords()))
        .isLessThan(Duration.ofSeconds(1));
    assertThat(lookups.getMatches()).isEmpty();
    run.getProcess(leaderId).resume();
    run.finish();
  }

  @SeededTest
  void forwardedProducerFollowsTheRecoveriesOfARack(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(12).start();
    List<String> keys = ForwardedRun.createKeyPerBroker(run, run.getScenario().brokerCount());
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(keys, SEND_INTERVAL);
    run.runFor(Duration.ofSeconds(3));
    FrameRules.Rule batches = run.getFrameRules().record(Frames.hasType(FrameType.CHANNEL_BATCH));
    List<Integer> rackIds = run.listRackMemberIds(run.getCoordinatorId());

    // A client that is not told would wait for these lookups.
    long endNanos = run.getNowNanos() + Duration.ofSeconds(2).toNanos();
    FrameRules.Rule lookups =
        run.getFrameRules().hold(frame -> run.getNowNanos() < endNanos && isLookup(frame));
    rackIds.forEach(id -> run.getProcess(id).pause());
    run.runFor(Duration.ofSeconds(2));
    producer.stopTraffic();
    run.runFor(Duration.ofMillis(100));

    assertThat(batches.getMatches()).isNotEmpty();
    assertThat(producer.getRecords()).allMatch(SentRecord::isAcknowledged);
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofMillis(1500));
    if (!lookups.getMatches().isEmpty()) {
      lookups.release();
    }
    rackIds.forEach(id -> run.getProcess(id).resume());
    run.finish();
  }

  @SeededTest
  void producerThatConnectsAfterARecoveryIsToldOfIt(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<String> keys = ForwardedRun.createKeyPerBroker(run, run.getScenario().brokerCount());
    int leaderId = (run.getCoordinatorId() + 1) % keys.size();
    String key = keys.get(leaderId);
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(key);
    run.getProcess(leaderId).pause();
    run.waitUntil("the recovery", () -> run.getReplicaIds(key).getFirst() != leaderId);
    run.runFor(Duration.ofMillis(50));

    producer.send(key);
    producer.send(keys.get(run.getReplicaIds(key).getFirst()));
    run.runFor(Duration.ofMillis(50));

    assertThat(producer.getRecords()).allMatch(SentRecord::isAcknowledged);
    run.getProcess(leaderId).resume();
    run.finish();
  }

  @SeededTest
  void outdatedHintKeepsTheOrder(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<String> keys = ForwardedRun.createKeyPerBroker(run, run.getScenario().brokerCount());
    int leaderId = (run.getCoordinatorId() + 1) % keys.size();
    String key = keys.get(leaderId);
    List<Integer> replicaIds = run.getReplicaIds(key);
    TestProducer producer = run.startProducer("producer");
    keys.forEach(producer::sendAndWait);
    FrameRules.Rule hints = run.getFrameRules().hold(Frames.hasType(FrameType.ROUTE_HINT));
    run.getBroker(leaderId).crash();
    run.pollUntil("a hint", () -> !hints.getMatches().isEmpty());
    run.getBroker(leaderId).start();
    run.handOff(key, replicaIds);
    producer.startTraffic(List.of(key), Duration.ofMillis(1));
    run.runFor(Duration.ofMillis(100));

    hints.release();
    run.runFor(Duration.ofMillis(300));

    assertThat(run.finish()).hasSameSizeAs(producer.getRecords());
  }

  private static boolean isLookup(Frame frame) {
    ControlRequest request = Frames.parseRequest(frame);
    return request.hasGetRoutes() || request.hasLocate();
  }
}
