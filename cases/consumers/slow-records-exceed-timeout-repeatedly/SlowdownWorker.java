import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends 2,000 cheap records per second, and after 3 s a burst of 100 records that take 50 ms each.
 * One worker with a processing timeout of 3 s commits each batch. Arguments: bootstrap, topic.
 * Exits when the burst is committed.
 */
public class SlowdownWorker {
  static final int SLOW_RECORD_COUNT = 100;

  public static void main(String[] arguments) throws Exception {
    RangelogClient client = RangelogClient.connect(arguments[0]);
    Producer producer = client.createProducer(arguments[1]);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (int index = 0; ; index++) {
                producer.send(("parcel-" + index).getBytes(UTF_8), "cheap".getBytes(UTF_8));
                for (int count = 0; index == 6000 && count < SLOW_RECORD_COUNT; count++)
                  producer.send(arguments[1].getBytes(UTF_8), "slow".getBytes(UTF_8));
                if (index % 2 == 0) LockSupport.parkNanos(1_000_000);
              }
            });
    GroupOptions options =
        GroupOptions.createDefault().withProcessingTimeout(Duration.ofSeconds(3));
    GroupConsumer consumer = client.joinGroup(arguments[1], "tracking", options);
    for (int committedCount = 0; committedCount < SLOW_RECORD_COUNT; ) {
      GroupBatch batch = consumer.poll(Duration.ofSeconds(1));
      int slowCount = 0;
      for (ConsumerRecord record : batch) {
        if (new String(record.getValue(), UTF_8).equals("slow")) {
          slowCount++;
          Thread.sleep(50);
        }
      }
      if (consumer.commit(batch)) committedCount += slowCount;
      else
        System.out.println(
            "replaced after a batch of "
                + batch.getRecordCount()
                + " records, of which "
                + slowCount
                + " are slow");
    }
    System.exit(0);
  }
}
