import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Workers that poll continually, and commit their latest batch at a fixed interval, like a sink
 * that writes files. Arguments: bootstrap, name prefix, worker count, commit interval in
 * milliseconds. Their commits are evenly spaced in it. With the prefix "old", the process also
 * sends 200 records per second.
 */
public class PeriodicWorkers {
  public static void main(String[] arguments) {
    RangelogClient client = RangelogClient.connect(arguments[0]);
    int workerCount = Integer.parseInt(arguments[2]);
    long intervalMillis = Long.parseLong(arguments[3]);
    for (int index = 0; index < workerCount; index++) {
      GroupOptions options =
          GroupOptions.createDefault().withWorkerName(arguments[1] + "-" + index);
      GroupConsumer consumer = client.joinGroup("parcels", "export", options);
      long offsetMillis = intervalMillis * (index + 1) / workerCount;
      Thread.ofPlatform().start(() -> runWorker(consumer, offsetMillis, intervalMillis));
    }
    Producer producer = client.createProducer("parcels");
    for (int index = 0; arguments[1].equals("old"); index++) {
      producer.send(("parcel-" + index).getBytes(UTF_8), "scan".getBytes(UTF_8));
      LockSupport.parkNanos(5_000_000);
    }
  }

  static void runWorker(GroupConsumer consumer, long offsetMillis, long intervalMillis) {
    long commitMillis = System.currentTimeMillis() + offsetMillis;
    while (true) {
      GroupBatch batch = consumer.poll(Duration.ofMillis(100));
      if (System.currentTimeMillis() >= commitMillis) {
        System.out.println("commit " + consumer.commit(batch));
        commitMillis += intervalMillis;
      }
    }
  }
}
