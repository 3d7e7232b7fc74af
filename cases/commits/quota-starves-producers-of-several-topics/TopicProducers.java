import io.rangelog.client.*;

/**
 * Arguments: BOOTSTRAP CLIENT_COUNT TOPIC_COUNT VALUE_BYTES NAMED. Each client has one producer per
 * topic with default settings. Each producer sends its next record when the previous send has
 * completed, and prints APPENDED or FAILED.
 */
void main(String[] arguments) throws Exception {
  ClientSecurity security =
      ClientSecurity.createTls(Path.of(System.getenv("RANGELOG_TLS_CA")))
          .withToken(System.getenv("PRODUCER_TOKEN"));
  byte[] key = {1}, value = new byte[Integer.parseInt(arguments[3])];
  List<Runnable> tasks = new ArrayList<>();
  for (int clientIndex = 0; clientIndex < Integer.parseInt(arguments[1]); clientIndex++) {
    RangelogClient client =
        RangelogClient.connect(
            ClientConfig.createBuilder(arguments[0]).setSecurity(security).build());
    for (int topicIndex = 0; topicIndex < Integer.parseInt(arguments[2]); topicIndex++) {
      LongFunction<CompletableFuture<SendResult>> sender;
      if (Boolean.parseBoolean(arguments[4])) {
        SequencedProducer producer =
            client.createProducer("images-" + topicIndex, "camera-" + clientIndex);
        sender = sequence -> producer.send(sequence, key, value);
      } else {
        Producer producer = client.createProducer("images-" + topicIndex);
        sender = _ -> producer.send(key, value);
      }
      tasks.add(
          () -> {
            for (long sequence = 0; ; sequence++) {
              IO.println(
                  sender
                      .apply(sequence)
                      .handle((result, failure) -> failure == null ? result : "FAILED " + failure)
                      .join());
            }
          });
    }
  }
  IO.println("STARTED");
  tasks.forEach(task -> Thread.ofPlatform().daemon().start(task));
  IO.readln();
}
