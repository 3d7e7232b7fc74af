import io.rangelog.client.*;
import io.rangelog.protocol.proto.ForceOperations;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * SteadySender BOOTSTRAP move REPLICAS REPLICAS: moves the topic's two ranges.
 *
 * <p>SteadySender BOOTSTRAP both|healthy RECORDS_PER_SECOND: sends records of 1,000 bytes to a key
 * of the second range, and with "both" one small record per second to the first. Prints the time,
 * the acknowledged count and the highest delay of each second.
 */
public class SteadySender {
  static final String TOPIC = "parcels";

  public static void main(String[] arguments) throws Exception {
    RangelogClient client =
        RangelogClient.connect(ClientConfig.createBuilder(arguments[0]).build());
    List<byte[]> keys = new ArrayList<>();
    for (Cursor slice : client.resolveCursor(TOPIC, StartPosition.earliest()).split(2)) {
      keys.add(
          IntStream.range(0, 1000)
              .mapToObj(index -> ("key-" + index).getBytes())
              .filter(slice::containsKey)
              .findFirst()
              .get());
    }
    if (arguments[1].equals("move")) {
      for (int index = 0; index < 2; index++) {
        client
            .getAdmin()
            .forceOperations(
                TOPIC,
                ForceOperations.newBuilder()
                    .setKind(ForceOperations.Kind.HANDOFF)
                    .setCount(1)
                    .setKeyHash(io.rangelog.protocol.Hashes.hashKey(keys.get(index)))
                    .addAllTargetBrokerIds(
                        Arrays.stream(arguments[2 + index].split(","))
                            .map(Integer::valueOf)
                            .toList())
                    .build());
      }
      System.exit(0);
    }
    Producer producer = client.createProducer(TOPIC);
    AtomicLong acknowledgedCount = new AtomicLong();
    AtomicLong maxDelayMillis = new AtomicLong();
    Thread.ofPlatform()
        .start(
            () -> {
              long startMillis = System.currentTimeMillis();
              for (long sentCount = 0;
                  ;
                  java.util.concurrent.locks.LockSupport.parkNanos(5_000_000)) {
                for (;
                    sentCount
                        < (System.currentTimeMillis() - startMillis)
                            * Long.parseLong(arguments[2])
                            / 1000;
                    sentCount++) {
                  long sendMillis = System.currentTimeMillis();
                  producer
                      .send(keys.get(1), new byte[1000])
                      .whenComplete(
                          (result, error) -> {
                            if (error != null) {
                              System.out.println("FAILED " + error);
                            } else {
                              acknowledgedCount.incrementAndGet();
                              maxDelayMillis.accumulateAndGet(
                                  System.currentTimeMillis() - sendMillis, Math::max);
                            }
                          });
                }
              }
            });
    while (true) {
      if (arguments[1].equals("both")) producer.trySend(keys.get(0), new byte[10]);
      Thread.sleep(1000);
      System.out.println(
          "SECOND "
              + System.currentTimeMillis()
              + " "
              + acknowledgedCount.getAndSet(0)
              + " "
              + maxDelayMillis.getAndSet(0));
    }
  }
}
