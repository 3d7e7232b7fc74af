package io.rangelog.simulator.workload;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.Producer;
import io.rangelog.client.ProducerOptions;
import io.rangelog.client.SendResult;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Sends with automatic sequences, and now and then changes to a new producer ID. Every second
 * producer stops on failure.
 */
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
    ProducerOptions options =
        ProducerOptions.createDefault()
            .withStopOnFailure((meanBurstsPerProducer + producerCount) % 2 == 0);
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(traffic.getTopic().name(), options),
        producer ->
            sendBurst(
                session,
                registerSender(
                    new WorkloadSender(session, record -> sendRecord(producer, options, record))),
                name + "#" + ++producerCount));
  }

  private static CompletableFuture<SendResult> sendRecord(
      Producer producer, ProducerOptions options, SentRecord record) {
    CompletableFuture<SendResult> send =
        producer.trySend(record.encodeKey(), record.encodeValue(), record.attachHeaders());
    boolean isBufferFull =
        send.isCompletedExceptionally()
            && ClientSession.hasCode(send.exceptionNow(), ErrorCode.BUFFER_FULL);
    if (options.stopOnFailure() && !isBufferFull) {
      record.markStopsProducerOnFailure();
    }
    return send;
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
            random.nextInt(meanBurstsPerProducer) == 0 || sender.isProducerStopped()
                ? () -> startSending(session)
                : () -> sendBurst(session, sender, producerName));
  }
}
