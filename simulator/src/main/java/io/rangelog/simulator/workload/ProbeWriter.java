package io.rangelog.simulator.workload;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Sends one small record at a fixed interval, cycling over a few keys. */
final class ProbeWriter extends Writer {
  private static final int KEY_COUNT = 4;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final History history;
  private final HistoryTopic topic;
  private final List<SentRecord> records = new ArrayList<>();

  ProbeWriter(History history, HistoryTopic topic) {
    this.history = history;
    this.topic = topic;
  }

  List<SentRecord> getRecords() {
    return records;
  }

  @Override
  void startSending(ClientSession session) {
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(topic.name()),
        producer ->
            sendProbe(session, registerSender(WorkloadSender.createAutomatic(session, producer))));
  }

  private void sendProbe(ClientSession session, WorkloadSender sender) {
    if (!isStopped()) {
      String key = "probe-" + records.size() % KEY_COUNT;
      records.add(history.createRecord(topic, "probe", key, Integer.BYTES));
      sender.sendRecord(records.getLast());
      session.loop().schedule(INTERVAL_NANOS, () -> sendProbe(session, sender));
    }
  }
}
