import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;

/**
 * Sends 6 MB/s to the first key and 20 records per second to the third, through a client with
 * default settings. For each line on stdin, it sends 100 records to the second key, and prints
 * their outcomes.
 */
static final int VALUE_BYTES = 8000, BURST_RECORD_COUNT = 100;

void main(String[] arguments) throws Exception {
  Producer producer = RangelogClient.connect(arguments[0]).createProducer("parcels");
  AtomicBoolean hasRefusal = new AtomicBoolean();
  ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
  timer.scheduleAtFixedRate(
      () ->
          sendRecord(producer, arguments[1])
              .thenAccept(
                  outcome -> {
                    if (outcome.equals("KEY_UNAVAILABLE") && !hasRefusal.getAndSet(true)) {
                      IO.println("SHEDDING");
                    }
                  }),
      0,
      1333,
      TimeUnit.MICROSECONDS);
  timer.scheduleAtFixedRate(() -> sendRecord(producer, arguments[3]), 0, 50, TimeUnit.MILLISECONDS);
  while (IO.readln() != null) {
    List<CompletableFuture<String>> outcomes =
        Stream.generate(() -> sendRecord(producer, arguments[2]))
            .limit(BURST_RECORD_COUNT)
            .toList();
    IO.println(
        outcomes.stream()
            .collect(Collectors.groupingBy(CompletableFuture::join, Collectors.counting())));
  }
}

CompletableFuture<String> sendRecord(Producer producer, String key) {
  return producer
      .send(key.getBytes(UTF_8), new byte[VALUE_BYTES])
      .handle(
          (result, failure) ->
              failure == null ? result.name() : ((SendException) failure).getCode().name());
}
