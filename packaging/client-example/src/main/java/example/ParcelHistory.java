package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.time.Duration;

/** Sends three events to a new topic, and prints those of one parcel. */
public final class ParcelHistory {
  private ParcelHistory() {}

  /** The only argument is a broker's address. */
  public static void main(String[] arguments) {
    byte[] key = "parcel-1".getBytes(UTF_8);
    try (RangelogClient client = RangelogClient.connect(arguments[0])) {
      client.getAdmin().createTopic("parcels");
      Producer producer = client.createProducer("parcels");
      producer.send(key, "scanned".getBytes(UTF_8)).join();
      producer.send("parcel-2".getBytes(UTF_8), "scanned".getBytes(UTF_8)).join();
      producer.send(key, "delivered".getBytes(UTF_8)).join();

      ConsumerOptions options = ConsumerOptions.createDefault().withKey(key).withStopAtEnd(true);
      Consumer consumer = client.createConsumer("parcels", StartPosition.earliest(), options);
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          System.out.println(new String(record.getValue(), UTF_8));
        }
      }
    }
  }
}
