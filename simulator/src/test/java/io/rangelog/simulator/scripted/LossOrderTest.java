package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;

/** {@code DATA_LOST} follows the older records of all keys, also of those on other streams. */
class LossOrderTest {
  @SeededTest
  void lossIsReportedAfterTheOlderRecordsOfASlowAndQuietStream(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(9).start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    List<Integer> lostIds = run.selectReplicas(1);
    List<Integer> slowIds = run.selectReplicas(4);
    run.handOff(Keys.UPPER, lostIds);
    run.handOff(Keys.LOWER, slowIds);
    TestProducer producer = run.startProducer("producer");
    SentRecord older = producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(1));
    producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(1));
    lostIds.subList(0, 2).forEach(id -> run.getBroker(id).destroy());
    run.runFor(Duration.ofSeconds(10));
    lostIds.subList(0, 2).forEach(id -> run.declareLost(id, true));
    producer.sendAndWait(Keys.UPPER);
    FrameRules.Rule slowStream =
        run.getFrameRules()
            .hold(
                Frames.isDelivery()
                    .and(frame -> slowIds.contains(Hosts.parseBrokerId(frame.getSourceHost())))
                    .and(frame -> Frames.countDeliveredRecords(frame) > 0));

    TestConsumer consumer = run.startConsumer(0);
    run.runFor(Duration.ofSeconds(1));
    assertThat(consumer.getRecords(Keys.UPPER)).isNotEmpty();
    assertThat(consumer.getLossNoticeCount()).isZero();
    slowStream.release();

    run.waitUntil("the notice of the loss", () -> consumer.getLossNoticeCount() > 0);
    assertThat(consumer.hasReceived(older)).isTrue();
  }
}
