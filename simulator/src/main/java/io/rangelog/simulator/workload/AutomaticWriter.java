package io.rangelog.simulator.workload;

import io.rangelog.simulator.scenario.Draws;
import java.util.random.RandomGenerator;

/** Sends with automatic sequences, and now and then changes to a new producer ID. */
final class AutomaticWriter extends Writer {
  private final RandomGenerator random;
  private final String name;
  private final Traffic traffic;
  private final int meanBurstsPerProducer;
  private int producerCount;

  AutomaticWriter(RandomGenerator random, String name, Traffic traffic) {
    this.random = random;
    this.name = name;
    this.traffic = traffic;
    this.meanBurstsPerProducer = Draws.drawCount(random, 5, 5000);
  }

  @Override
  void startSending(ClientSession session) {
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(traffic.getTopic().name()),
        producer ->
            sendBurst(
                session,
                registerSender(
                    new WorkloadSender(
                        session,
                        record ->
                            producer.trySend(
                                record.encodeKey(), record.encodeValue(), record.attachHeaders()))),
                name + "#" + ++producerCount));
  }

  private void sendBurst(ClientSession session, WorkloadSender sender, String producerName) {
    if (isStopped()) {
      return;
    }
    traffic.createBurst(producerName).forEach(sender::sendRecord);
    session
        .loop()
        .schedule(
            traffic.drawGapNanos(session.getNowNanos()),
            random.nextInt(meanBurstsPerProducer) == 0
                ? () -> startSending(session)
                : () -> sendBurst(session, sender, producerName));
  }
}
