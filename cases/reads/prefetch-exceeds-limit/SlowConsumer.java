import io.rangelog.client.*;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.ForceOperations;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * SlowConsumer BOOTSTRAP IS_CONTROL TOPIC. Prints the prefetched bytes of a consumer that has
 * stopped polling.
 */
public class SlowConsumer {
  static String topic;

  /** Each flush of 64 KB keeps the blocks, and so the frames, small. */
  static void produceRecords(Producer producer, byte[] key, int flushCount) {
    for (int index = 0; index < flushCount * 32; index++) {
      var unused = producer.send(key, new byte[2000]);
      if (index % 32 == 31) producer.flush();
    }
  }

  static void sendAndPollRecord(Producer producer, Consumer consumer, byte[] key) {
    producer.send(key, new byte[1]).join();
    while (consumer.poll(Duration.ofSeconds(1)).isEmpty()) {}
  }

  static void moveRange(RangelogClient client, byte[] key, List<Integer> brokerIds) {
    client
        .getAdmin()
        .forceOperations(
            topic,
            ForceOperations.newBuilder()
                .setKind(ForceOperations.Kind.HANDOFF)
                .setCount(1)
                .setKeyHash(Hashes.hashKey(key))
                .addAllTargetBrokerIds(brokerIds)
                .build());
  }

  public static void main(String[] arguments) throws Exception {
    topic = arguments[2];
    boolean isControl = Boolean.parseBoolean(arguments[1]);
    try (RangelogClient client = RangelogClient.connect(arguments[0])) {
      List<byte[]> keys =
          client.resolveCursor(topic, StartPosition.earliest()).split(2).stream()
              .map(
                  slice ->
                      IntStream.range(0, 100)
                          .mapToObj(index -> ("key-" + index).getBytes())
                          .filter(slice::containsKey)
                          .findFirst()
                          .get())
              .toList();
      Producer producer = client.createProducer(topic);
      if (isControl) moveRange(client, keys.get(1), List.of(3, 4, 5));
      Consumer consumer = client.createConsumer(topic, StartPosition.latest());
      sendAndPollRecord(producer, consumer, keys.get(0));
      if (!isControl) moveRange(client, keys.get(1), List.of(3, 4, 5));
      sendAndPollRecord(producer, consumer, keys.get(1));
      produceRecords(producer, keys.get(1), 220);
      produceRecords(producer, keys.get(0), 160);
      Thread.sleep(2000);
      System.out.println(consumer.getPrefetchedBytes());
    }
  }
}
