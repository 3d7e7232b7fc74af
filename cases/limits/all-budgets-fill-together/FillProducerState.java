import io.rangelog.client.*;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Adds producer IDs, and gaps in the sequences of one producer, until it is killed. The arguments
 * are BOOTSTRAP and TOPIC.
 */
public class FillProducerState {
  private static final int GAP_COUNT_PER_PRODUCER = 16;

  public static void main(String[] arguments) throws Exception {
    RangelogClient client = RangelogClient.connect(arguments[0]);
    SequencedProducer sparseProducer = client.createProducer(arguments[1], "sparse");
    AtomicLong storedCount = new AtomicLong();
    for (long index = 0; ; index++) {
      try {
        byte[] key = Long.toString(index).getBytes();
        client
            .createProducer(arguments[1], "producer-" + index)
            .send(0, key, new byte[0])
            .thenRun(storedCount::incrementAndGet);
        for (int gapIndex = 0; gapIndex < GAP_COUNT_PER_PRODUCER; gapIndex++) {
          sparseProducer.send(2 * (index * GAP_COUNT_PER_PRODUCER + gapIndex), key, new byte[0]);
        }
      } catch (RangelogException e) {
        Thread.sleep(100);
      }
      if (index % 20_000 == 0) {
        System.out.println(storedCount + " producer IDs are stored");
      }
    }
  }
}
