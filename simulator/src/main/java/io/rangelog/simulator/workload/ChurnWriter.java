package io.rangelog.simulator.workload;

import io.rangelog.client.SequencedProducer;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Sends each record under a new producer ID, and repeats old ones much later. No later request
 * mentions such an ID, so only the transfer of producer state can prevent a duplicate.
 */
final class ChurnWriter extends Writer {
  private final RandomGenerator random;
  private final String name;
  private final String idPrefix;
  private final Traffic traffic;
  private final List<SentRecord> records = new ArrayList<>();

  ChurnWriter(RandomGenerator random, String name, String idPrefix, Traffic traffic) {
    this.idPrefix = idPrefix;
    this.random = random;
    this.name = name;
    this.traffic = traffic;
  }

  @Override
  void startSending(ClientSession session) {
    if (isStopped()) {
      return;
    }
    SentRecord record;
    if (records.isEmpty() || random.nextBoolean()) {
      record = traffic.createRecord(name + "#" + records.size());
      records.add(record);
    } else {
      record = records.get(records.size() - Draws.drawCount(random, 1, records.size()));
    }
    String producerId = idPrefix + record.getProducerName().substring(name.length());
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(record.getTopic().name(), producerId),
        producer -> sendRecord(session, producer, record));
  }

  private void sendRecord(ClientSession session, SequencedProducer producer, SentRecord record) {
    if (!isStopped()) {
      registerSender(
              new WorkloadSender(
                  session, row -> producer.trySend(0, row.encodeKey(), row.encodeValue())))
          .sendRecord(record);
      session.loop().schedule(Draws.drawNanos(random, 1, 300), () -> startSending(session));
    }
  }
}
