import io.rangelog.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.function.UnaryOperator;

/**
 * Joins the group "billing" of the topic "parcels" SESSION_COUNT times in a row, with a checkpoint
 * store in STORE_FILE, and reads to the end each time. Prints the number of committed records.
 * Arguments: BOOTSTRAP STORE_FILE SESSION_COUNT.
 */
public class StoreWorker {
  static Path storeFile;

  static synchronized List<Checkpoint> readCheckpoints() throws Exception {
    List<Checkpoint> checkpoints = new ArrayList<>();
    for (String line : Files.readAllLines(storeFile)) {
      String[] fields = line.split(" ");
      checkpoints.add(new Checkpoint(Long.parseLong(fields[0]), Cursor.parse(fields[1])));
    }
    return checkpoints;
  }

  static synchronized void updateCheckpoints(
      String topic, String group, UnaryOperator<List<Checkpoint>> update) {
    try {
      Files.write(
          storeFile,
          update.apply(readCheckpoints()).stream()
              .map(checkpoint -> checkpoint.generation() + " " + checkpoint.cursor().encode())
              .toList());
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static synchronized boolean commitCheckpoint(
      String topic, String group, Checkpoint expected, Checkpoint next) throws Exception {
    if (!readCheckpoints().contains(expected)) {
      return false;
    }
    updateCheckpoints(
        topic,
        group,
        all -> all.stream().map(each -> each.equals(expected) ? next : each).toList());
    return true;
  }

  public static void main(String[] arguments) throws Exception {
    storeFile = Path.of(arguments[1]);
    GroupOptions options =
        GroupOptions.createDefault()
            .withSessionTimeout(Duration.ofSeconds(10))
            .withConsumerOptions(ConsumerOptions.createDefault().withStopAtEnd(true))
            .withCheckpointStore(StoreWorker::updateCheckpoints);
    long recordCount = 0;
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(150).toNanos();
    try (RangelogClient client = RangelogClient.connect(arguments[0])) {
      for (int session = 0; session < Integer.parseInt(arguments[2]); session++) {
        try (GroupConsumer worker = client.joinGroup("parcels", "billing", options)) {
          do {
            if (System.nanoTime() > deadlineNanos) {
              throw new IllegalStateException("the worker is not at the end after 150 s");
            }
            GroupBatch batch;
            try {
              batch = worker.poll(Duration.ofMillis(200));
            } catch (DataLostException e) {
              // The restore is reported as a loss, and the next poll continues after it.
              continue;
            }
            if (!batch.isEmpty() && worker.commit(batch, StoreWorker::commitCheckpoint)) {
              recordCount += batch.getRecordCount();
            }
          } while (!worker.isAtEnd());
        }
      }
    }
    System.out.println(recordCount);
  }
}
