package io.rangelog.examples.fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Header;
import io.rangelog.client.Outputs;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins each parcel's scans with its route, and writes an alert for each scan off that route. */
public final class FraudWorker {
  static final String GROUP = "fraud";
  static final String ROUTES = "routes";
  static final String SCANS = "scans";
  static final String ALERTS = "alerts";
  static final String CHANGELOG = "fraud-state";
  static final String DEAD_LETTERS = "fraud-dead-letters";

  private static final Logger LOG = LoggerFactory.getLogger(FraudWorker.class);
  private static final String ACCEPT_OPTION = "--accept-lost-state";
  private static final Duration REWRITE_AGE = Duration.ofDays(1);

  private FraudWorker() {}

  public static void main(String[] arguments) {
    boolean acceptsLostState = arguments.length == 2 && arguments[1].equals(ACCEPT_OPTION);
    if (arguments.length != 1 && !acceptsLostState) {
      System.err.println("Usage: java -jar fraud.jar BOOTSTRAP [" + ACCEPT_OPTION + "]");
      System.exit(2);
    }
    try (RangelogClient client = RangelogClient.connect(arguments[0])) {
      runWorker(client, new ParcelStore(client, REWRITE_AGE, acceptsLostState));
    }
  }

  /** Runs until SIGTERM. The worker may be killed at any point. */
  static void runWorker(RangelogClient client, ParcelStore store) {
    GroupOptions options = GroupOptions.createDefault().withAssignmentListener(store);
    try (GroupConsumer worker = client.joinGroup(List.of(SCANS, ROUTES), GROUP, options)) {
      // On SIGTERM, the other workers get the keys at once instead of after the session timeout.
      Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
      while (true) {
        processBatch(worker, store);
      }
    } catch (RangelogException e) {
      if (e.getCode() != ErrorCode.CLOSED) {
        throw e;
      }
    }
  }

  private static void processBatch(GroupConsumer worker, ParcelStore store) {
    try {
      GroupBatch batch = worker.poll(Duration.ofSeconds(1));
      Outputs outputs = Outputs.create();
      batch.forEach(record -> processRecord(record, store, outputs));
      store.rewriteOldParcels(outputs);
      if (!worker.commit(batch, outputs)) {
        // The next poll revokes the keys, which discards the state that this batch has changed.
        LOG.warn("A batch of {} records may be processed again", batch.getRecordCount());
      }
    } catch (DataLostException e) {
      LOG.error("Continuing after a loss: {}", e.getMessage());
    } catch (ParcelStore.UnavailableException e) {
      LOG.warn("The next poll loads the state again: {}", e.getMessage());
    }
  }

  private static void processRecord(ConsumerRecord record, ParcelStore store, Outputs outputs) {
    byte[] key = record.getKey();
    String value = new String(record.getValue(), UTF_8);
    Parcel parcel;
    try {
      parcel =
          record.getTopic().equals(ROUTES)
              ? store.get(key).withRoute(value)
              : store.get(key).withScan(value);
    } catch (IllegalArgumentException e) {
      addDeadLetter(record, String.valueOf(e.getMessage()), outputs);
      return;
    }
    for (String hub : parcel.listUnexpectedHubs()) {
      outputs.add(ALERTS, key, hub.getBytes(UTF_8));
    }
    store.put(key, parcel.removeCheckedScans(), outputs);
  }

  /** The added headers must not take a record above the size limit, so a long value is cut. */
  private static void addDeadLetter(ConsumerRecord record, String reason, Outputs outputs) {
    outputs.add(
        DEAD_LETTERS,
        record.getKey(),
        Arrays.copyOf(record.getValue(), Math.min(record.getValueLength(), 1 << 16)),
        List.of(
            new Header("topic", record.getTopic().getBytes(UTF_8)),
            new Header("reason", reason.getBytes(UTF_8))));
  }
}
