import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendException;

static final int PRODUCER_COUNT = 4;
static final int KEY_COUNT = 61;

/**
 * Sends with automatic producers until stdin ends, and prints "PRODUCER/SEQUENCE OUTCOME CODE" for
 * each record. The arguments are BOOTSTRAP TOPIC RECORDS_PER_SECOND PADDING_BYTES
 * RECORDS_PER_PRODUCER FIRST_SEQUENCE. Only the first producer is replaced, after each
 * RECORDS_PER_PRODUCER records.
 */
void main(String[] arguments) {
  String topic = arguments[1];
  long intervalNanos = 1_000_000_000L / Integer.parseInt(arguments[2]);
  String padding = " ".repeat(Integer.parseInt(arguments[3]));
  long replacementInterval = PRODUCER_COUNT * Long.parseLong(arguments[4]);
  long firstSequence = Long.parseLong(arguments[5]);
  Thread stdinReader = Thread.ofPlatform().daemon().start(IO::readln);
  ClientConfig config =
      ClientConfig.createBuilder(arguments[0]).setSendTimeout(Duration.ofMinutes(5)).build();
  try (RangelogClient client = RangelogClient.connect(config)) {
    Producer[] producers = new Producer[PRODUCER_COUNT];
    Arrays.setAll(producers, _ -> client.createProducer(topic));
    long[] producerNumbers = new long[PRODUCER_COUNT];
    Arrays.setAll(producerNumbers, index -> firstSequence + index);
    CompletableFuture<Producer> nextProducer = client.createProducerAsync(topic);
    long scheduledNanos = System.nanoTime();
    for (long sequence = firstSequence; stdinReader.isAlive(); sequence++) {
      scheduledNanos = Math.max(scheduledNanos + intervalNanos, System.nanoTime() - 1_000_000_000);
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      if (sequence % replacementInterval == 0 && nextProducer.isDone()) {
        if (!nextProducer.isCompletedExceptionally()) {
          producers[0] = nextProducer.join();
          producerNumbers[0] = sequence;
        }
        nextProducer = client.createProducerAsync(topic);
      }
      int index = (int) (sequence % PRODUCER_COUNT);
      String id = producerNumbers[index] + "/" + sequence;
      producers[index]
          .trySend(("key-" + sequence % KEY_COUNT).getBytes(UTF_8), (id + padding).getBytes(UTF_8))
          .whenComplete((result, failure) -> IO.println(id + " " + formatOutcome(failure)));
    }
  }
}

String formatOutcome(Throwable failure) {
  return switch (failure) {
    case null -> "ACKNOWLEDGED OK";
    case SendException e -> e.getOutcome() + " " + e.getCode();
    default -> "UNKNOWN " + failure.getClass().getName();
  };
}
