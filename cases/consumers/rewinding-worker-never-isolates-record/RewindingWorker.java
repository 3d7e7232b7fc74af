import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends 1,000 records per second and one record "poison". A worker commits each batch, and rewinds
 * after one with that record. Arguments: bootstrap, milliseconds between a failure and the next
 * poll. Prints the size of each batch after the first failure.
 */
public class RewindingWorker {
  public static void main(String[] arguments) throws Exception {
    RangelogClient client = RangelogClient.connect(arguments[0]);
    Producer producer = client.createProducer("parcels");
    for (int index = 0; index < 3000; index++) sendRecord(producer, index);
    producer.flush();
    producer.send("poison".getBytes(UTF_8), "poison".getBytes(UTF_8));
    producer.flush();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (int index = 3000; ; index++) {
                sendRecord(producer, index);
                LockSupport.parkNanos(1_000_000);
              }
            });
    GroupConsumer consumer = client.joinGroup("parcels", "tracking");
    while (true) {
      GroupBatch batch = consumer.poll(Duration.ofSeconds(1));
      boolean hasFailed = false;
      for (ConsumerRecord record : batch)
        hasFailed |= new String(record.getValue(), UTF_8).equals("poison");
      System.out.println((hasFailed ? "failed " : "committed ") + batch.getRecordCount());
      if (hasFailed) {
        consumer.rewind();
        Thread.sleep(Long.parseLong(arguments[1]));
      } else {
        consumer.commit(batch);
      }
    }
  }

  static void sendRecord(Producer producer, int index) {
    producer.send(("parcel-" + index).getBytes(UTF_8), "scan".getBytes(UTF_8));
  }
}
