package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Producer;
import io.rangelog.client.SequencedProducer;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The send clocks of crashed brokers omit an outage, and those of other processes do not. */
@Execution(ExecutionMode.CONCURRENT)
class SendClockOutageTest {
  private static final int MAX_PRODUCER_COUNT = 60;

  private final ScriptedRun run = new RunBuilder(1).setMaxProducerCount(MAX_PRODUCER_COUNT).start();
  private int recordCount;

  /** The indexes are those of the first replicas, whose leader is at 0. -1 stands for none. */
  @ParameterizedTest
  @CsvSource({"-1, -1", "-1, 1", "0, -1", "1, 1"})
  void retryOfANewProducerSucceedsAfterAnOutage(int survivorIndex, int nextLeaderIndex) {
    ClientHost idleHost = run.createClient(config -> config);
    for (int index = 0; index < MAX_PRODUCER_COUNT - 10; index++) {
      sendAndWait(createSender(idleHost, "named" + index));
    }
    WorkloadSender idleSender = createSender(idleHost);
    sendAndWait(idleSender);
    List<Integer> replicaIds = run.getReplicaIds(Keys.LOWER);
    List<Integer> crashedIds =
        replicaIds.stream().filter(id -> replicaIds.indexOf(id) != survivorIndex).toList();
    crashedIds.forEach(id -> run.getBroker(id).crash());
    run.runFor(Duration.ofMinutes(5));
    crashedIds.forEach(id -> run.getBroker(id).start());
    run.runFor(Duration.ofSeconds(15));

    ClientHost newHost = run.createClient(config -> config);
    WorkloadSender newSender = createSender(newHost);
    sendAndWait(newSender);
    SentRecord record = createRecord();
    FrameRules.Rule acknowledgement =
        run.getFrameRules().holdFirst(Frames.hasType(FrameType.PRODUCE_ACKNOWLEDGEMENT));
    newSender.sendRecord(record);
    run.waitUntil("the held acknowledgement", acknowledgement::hasMatched);
    newHost.getProcess().pause();
    run.runFor(Duration.ofSeconds(3));
    sendAndWait(idleSender);
    run.runFor(Duration.ofSeconds(15));
    if (nextLeaderIndex >= 0) {
      List<Integer> nextIds = new ArrayList<>(replicaIds);
      Collections.swap(nextIds, 0, nextLeaderIndex);
      run.handOff(Keys.LOWER, nextIds);
    }
    newHost.getProcess().resume();
    run.waitUntil("the answer to the retry", () -> newSender.getPendingCount() == 0);

    assertThat(record.getSends().getLast().outcome())
        .isNotEqualTo(SentRecord.Outcome.STALE_SEQUENCE);
    assertThat(record.isAcknowledged()).isTrue();
    assertThat(run.getModel().getOccurrences(record)).hasSize(1);
  }

  private WorkloadSender createSender(ClientHost host, String producerId) {
    SequencedProducer producer =
        run.await(
            host.getSession().client().createProducerAsync(run.getTopic().name(), producerId));
    return new WorkloadSender(
        host.getSession(), sent -> producer.trySend(0, sent.encodeKey(), sent.encodeValue()));
  }

  private WorkloadSender createSender(ClientHost host) {
    Producer producer =
        run.await(host.getSession().client().createProducerAsync(run.getTopic().name()));
    return WorkloadSender.createAutomatic(host.getSession(), producer);
  }

  private void sendAndWait(WorkloadSender sender) {
    SentRecord record = createRecord();
    sender.sendRecord(record);
    run.waitUntil("the acknowledgement of " + record, record::isAcknowledged);
  }

  private SentRecord createRecord() {
    return run.getModel()
        .getHistory()
        .createRecord(run.getTopic(), "producer" + recordCount++, Keys.LOWER, 16);
  }
}
