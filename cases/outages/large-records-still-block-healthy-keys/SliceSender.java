import io.rangelog.client.*;
import io.rangelog.protocol.proto.ForceOperations;
import java.util.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * SliceSender BOOTSTRAP BUFFER_BYTES VALUE_BYTES REPLICAS... Moves each of the topic's four ranges
 * to its REPLICAS, and sends to one key of each from a thread of its own. Prints each send to the
 * last range that blocks for over 500 ms.
 */
public class SliceSender {
  static final String TOPIC = "parcels";
  static final long SEND_INTERVAL_NANOS = 2_000_000;
  static final long NANOS_PER_BYTE = 100;

  static void sendRecords(Producer producer, byte[] key, int valueBytes, boolean isReported) {
    while (true) {
      long startMillis = System.currentTimeMillis();
      var future = producer.send(key, new byte[valueBytes]);
      long blockedMillis = System.currentTimeMillis() - startMillis;
      if (isReported && blockedMillis > 500)
        System.out.println("BLOCKED " + startMillis + " " + blockedMillis);
      if (isReported)
        future.whenComplete(
            (result, error) -> {
              if (error != null) System.out.println("FAILED " + error);
            });
      LockSupport.parkNanos(Math.max(SEND_INTERVAL_NANOS, valueBytes * NANOS_PER_BYTE));
    }
  }

  public static void main(String[] arguments) {
    RangelogClient client =
        RangelogClient.connect(
            ClientConfig.createBuilder(arguments[0])
                .setSendBufferBytes(Long.parseLong(arguments[1]))
                .build());
    List<byte[]> keys = new ArrayList<>();
    for (Cursor slice : client.resolveCursor(TOPIC, StartPosition.earliest()).split(4)) {
      byte[] key =
          IntStream.range(0, 1000)
              .mapToObj(index -> ("key-" + index).getBytes())
              .filter(slice::containsKey)
              .findFirst()
              .get();
      List<Integer> replicas =
          Arrays.stream(arguments[3 + keys.size()].split(",")).map(Integer::valueOf).toList();
      client
          .getAdmin()
          .forceOperations(
              TOPIC,
              ForceOperations.newBuilder()
                  .setKind(ForceOperations.Kind.HANDOFF)
                  .setCount(1)
                  .setKeyHash(io.rangelog.protocol.Hashes.hashKey(key))
                  .addAllTargetBrokerIds(replicas)
                  .build());
      keys.add(key);
    }
    Producer producer = client.createProducer(TOPIC);
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index);
      boolean isHealthy = index % 2 == 1;
      boolean isReported = index == 3;
      Thread.ofPlatform()
          .start(
              () ->
                  sendRecords(
                      producer, key, isHealthy ? 10 : Integer.parseInt(arguments[2]), isReported));
    }
    System.out.println("STARTED");
  }
}
