import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.time.Duration;
import java.util.*;

/**
 * A worker that prints, twice per second, the keys that it has polled since its last line. SIGTERM
 * closes it. Arguments: bootstrap, worker name. With the name "producer", it instead sends a record
 * for each of 300 keys every 100 ms.
 */
public class NamedWorker {
  public static void main(String[] arguments) throws Exception {
    RangelogClient client = RangelogClient.connect(arguments[0]);
    if (arguments[1].equals("producer")) {
      for (Producer producer = client.createProducer("parcels"); ; Thread.sleep(100)) {
        for (int index = 0; index < 300; index++)
          producer.send(("" + index).getBytes(UTF_8), new byte[0]);
      }
    }
    GroupConsumer consumer =
        client.joinGroup(
            "parcels", "tracking", GroupOptions.createDefault().withWorkerName(arguments[1]));
    Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
    while (true) {
      Set<String> keys = new TreeSet<>();
      for (long endMillis = System.currentTimeMillis() + 500;
          System.currentTimeMillis() < endMillis; ) {
        GroupBatch batch = consumer.poll(Duration.ofMillis(100));
        batch.forEach(record -> keys.add(new String(record.getKey(), UTF_8)));
        consumer.commit(batch);
      }
      System.out.println(String.join(" ", keys));
    }
  }
}
