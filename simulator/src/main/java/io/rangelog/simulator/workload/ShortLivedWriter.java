package io.rangelog.simulator.workload;

/** Sends each record through a new automatic producer, so that brokers must expire their IDs. */
final class ShortLivedWriter extends Writer {
  private final String name;
  private final Traffic traffic;
  private final long intervalNanos;
  private int remainingCount;

  ShortLivedWriter(String name, Traffic traffic, int producerCount, long durationNanos) {
    this.name = name;
    this.traffic = traffic;
    this.intervalNanos = durationNanos / producerCount;
    this.remainingCount = producerCount;
  }

  @Override
  void startSending(ClientSession session) {
    if (isStopped() || remainingCount == 0) {
      return;
    }
    String producerName = name + "#" + remainingCount--;
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(traffic.getTopic().name()),
        producer -> {
          if (!isStopped()) {
            registerSender(WorkloadSender.createAutomatic(session, producer))
                .sendRecord(traffic.createRecord(producerName));
          }
        });
    session.loop().schedule(intervalNanos, () -> startSending(session));
  }
}
