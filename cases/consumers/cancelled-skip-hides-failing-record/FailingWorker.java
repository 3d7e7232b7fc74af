import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.time.Duration;

/**
 * Commits each batch, and rewinds after one with the value "poison". Prints each event. Argument:
 * bootstrap.
 */
public class FailingWorker {
  public static void main(String[] arguments) throws Exception {
    GroupConsumer consumer = RangelogClient.connect(arguments[0]).joinGroup("parcels", "tracking");
    Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
    while (true) {
      try {
        GroupBatch batch = consumer.poll(Duration.ofSeconds(1));
        boolean hasFailed = false;
        for (ConsumerRecord record : batch)
          hasFailed |= new String(record.getValue(), UTF_8).equals("poison");
        if (hasFailed) {
          System.out.println("failed " + batch.getRecordCount());
          consumer.rewind();
          Thread.sleep(100);
        } else if (consumer.commit(batch) && !batch.isEmpty()) {
          System.out.println("committed " + batch.getRecordCount());
        }
      } catch (DataLostException e) {
        System.out.println("DATA_LOST");
      }
    }
  }
}
