package io.rangelog.simulator.workload;

import io.rangelog.client.SequencedProducer;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Stores one record, and then one every few seconds with another key. It repeats the first record
 * for as long as it has never been idle, when brokers must still remember it.
 */
final class SlowWriter extends Writer {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** With the longest send timeout, this stays below the shortest idle timeout of a run. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(45);

  private final String producerId;
  private final Traffic traffic;
  private final String laterKey;
  private final List<SentRecord> records = new ArrayList<>();

  SlowWriter(String producerId, Traffic traffic) {
    this.producerId = producerId;
    this.traffic = traffic;
    this.laterKey = traffic.drawKey();
  }

  @Override
  void startSending(ClientSession session) {
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(traffic.getTopic().name(), producerId),
        producer -> sendRecords(session, createSender(session, producer)));
  }

  private WorkloadSender createSender(ClientSession session, SequencedProducer producer) {
    return registerSender(
        new WorkloadSender(
            session,
            record ->
                producer.trySend(
                    records.indexOf(record), record.encodeKey(), record.encodeValue())));
  }

  private void sendRecords(ClientSession session, WorkloadSender sender) {
    if (isStopped()) {
      return;
    }
    if (!records.isEmpty() && wasNeverIdle(session.getNowNanos())) {
      sender.sendRecord(records.getFirst());
    }
    records.add(traffic.createRecord(producerId, records.isEmpty() ? traffic.drawKey() : laterKey));
    sender.sendRecord(records.getLast());
    session.loop().schedule(INTERVAL_NANOS, () -> sendRecords(session, sender));
  }

  /** A record is stored between its first send and its acknowledgement. */
  private boolean wasNeverIdle(long nowNanos) {
    long activeNanos = records.getFirst().getFirstSendNanos();
    for (SentRecord record : records) {
      if (record.isAcknowledged() && record.getAcknowledgedNanos() - activeNanos < MAX_IDLE_NANOS) {
        activeNanos = record.getFirstSendNanos();
      }
    }
    return nowNanos - activeNanos < MAX_IDLE_NANOS;
  }
}
