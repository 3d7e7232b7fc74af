import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;

/**
 * Sends records of 8 KB to the keys in its arguments, through a client with default settings. Every
 * second, it prints the outcomes per key, and those of a second client that sends ten small records
 * per second to each key but the first.
 */
static final int RECORDS_PER_SECOND_PER_KEY = 250, VALUE_BYTES = 8000;

final Map<String, LongAdder> countsByOutcome = new ConcurrentSkipListMap<>();

void main(String[] arguments) throws Exception {
  List<String> keys = List.of(arguments).subList(1, arguments.length);
  Producer producer = RangelogClient.connect(arguments[0]).createProducer("parcels");
  Producer reference = RangelogClient.connect(arguments[0]).createProducer("parcels");
  ScheduledExecutorService timer = Executors.newScheduledThreadPool(3);
  timer.scheduleAtFixedRate(
      () -> keys.forEach(key -> sendRecord("load", producer, key, VALUE_BYTES)),
      0,
      1_000_000 / RECORDS_PER_SECOND_PER_KEY,
      TimeUnit.MICROSECONDS);
  timer.scheduleAtFixedRate(
      () -> keys.stream().skip(1).forEach(key -> sendRecord("reference", reference, key, 10)),
      0,
      100,
      TimeUnit.MILLISECONDS);
  timer.scheduleAtFixedRate(
      () ->
          IO.println(
              countsByOutcome.entrySet().stream()
                  .map(entry -> "\"" + entry.getKey() + "\": " + entry.getValue())
                  .collect(Collectors.joining(", ", "{", "}"))),
      1,
      1,
      TimeUnit.SECONDS);
  IO.readln();
}

void sendRecord(String clientName, Producer producer, String key, int valueBytes) {
  producer
      .send(key.getBytes(UTF_8), new byte[valueBytes])
      .whenComplete(
          (result, failure) ->
              countsByOutcome
                  .computeIfAbsent(
                      clientName
                          + " "
                          + key
                          + " "
                          + (failure == null ? result : ((SendException) failure).getCode()),
                      _ -> new LongAdder())
                  .increment());
}
