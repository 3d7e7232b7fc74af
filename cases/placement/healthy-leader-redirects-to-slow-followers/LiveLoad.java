import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends 200 records of 1,000 random bytes per second to one key, which 12 consumers in three racks
 * read. Prints the lag of each consumer in milliseconds once per second.
 */
final class LiveLoad {
  private static final int CONSUMER_COUNT = 12;
  private static final long INTERVAL_NANOS = 5_000_000;
  private static final AtomicLongArray READ_COUNTS = new AtomicLongArray(CONSUMER_COUNT);

  public static void main(String[] arguments) {
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      ClientConfig config =
          ClientConfig.createBuilder(arguments[0]).setRack("rack-" + index % 3).build();
      Consumer consumer =
          RangelogClient.connect(config).createConsumer(arguments[1], StartPosition.earliest());
      int consumerIndex = index;
      new Thread(() -> readRecords(consumer, consumerIndex)).start();
    }
    Producer producer = RangelogClient.connect(arguments[0]).createProducer(arguments[1]);
    Random random = new Random();
    long startNanos = System.nanoTime();
    for (long sequence = 0; ; sequence++) {
      LockSupport.parkNanos(startNanos + sequence * INTERVAL_NANOS - System.nanoTime());
      if (sequence % 200 == 0) {
        long[] lagsMillis = new long[CONSUMER_COUNT];
        for (int index = 0; index < CONSUMER_COUNT; index++) {
          lagsMillis[index] = (sequence - READ_COUNTS.get(index)) * INTERVAL_NANOS / 1_000_000;
        }
        System.out.println(Arrays.toString(lagsMillis));
      }
      byte[] value = new byte[1000];
      random.nextBytes(value);
      producer.send(new byte[] {1}, ByteBuffer.wrap(value).putLong(sequence).array());
    }
  }

  private static void readRecords(Consumer consumer, int index) {
    try {
      while (true) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          long sequence = ByteBuffer.wrap(record.getValue()).getLong();
          long expectedSequence = READ_COUNTS.getAndIncrement(index);
          if (sequence != expectedSequence) {
            throw new IllegalStateException("sequence " + sequence + ", not " + expectedSequence);
          }
        }
      }
    } catch (RuntimeException error) {
      error.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }
}
