package io.rangelog.simulator.scripted;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.util.ArrayList;
import java.util.List;

/** A worker of the group {@link #GROUP} on its own client host. The test makes each call. */
final class TestWorker {
  static final String GROUP = "group";

  private final ScriptedRun run;
  private final ClientHost host;
  private final GroupConsumer consumer;

  TestWorker(ScriptedRun run, GroupOptions options) {
    this.run = run;
    this.host = run.createClient(config -> config);
    this.consumer =
        run.await(host.getSession().client().joinGroupAsync(run.getTopic().name(), GROUP, options));
  }

  ClientHost getHost() {
    return host;
  }

  GroupConsumer getConsumer() {
    return consumer;
  }

  /** Polls until a batch has records. The records that are readable by then are all in it. */
  GroupBatch waitForBatch() {
    List<GroupBatch> batches = new ArrayList<>();
    run.pollUntil(
        "a batch on " + host.getHost(),
        () -> {
          batches.add(consumer.pollNow());
          return !batches.getLast().isEmpty();
        });
    return batches.getLast();
  }

  boolean commit(GroupBatch batch) {
    return run.await(consumer.commitAsync(batch));
  }

  boolean commit(GroupBatch batch, MemoryCheckpointStore store, Runnable writeOutput) {
    return consumer.commit(
        batch, (_, _, expected, next) -> store.commitCheckpoint(expected, next, writeOutput));
  }

  List<SentRecord> toRecords(GroupBatch batch) {
    List<SentRecord> records = new ArrayList<>();
    for (ConsumerRecord record : batch) {
      byte[] value = record.getValue();
      records.add(run.getModel().getHistory().getRecordByValue(value, 0, value.length));
    }
    return records;
  }
}
