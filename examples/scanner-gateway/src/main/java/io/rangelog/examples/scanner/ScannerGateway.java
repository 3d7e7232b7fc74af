package io.rangelog.examples.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SequencedProducer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the scans from stdin in an outbox, and forwards each to "parcels" exactly once. */
public final class ScannerGateway {
  private static final Logger LOG = LoggerFactory.getLogger(ScannerGateway.class);
  private static final long IDLE_DELAY_MILLIS = 20;
  private static final long RETRY_DELAY_MILLIS = 1000;

  /**
   * The lengths keep out records that the cluster would refuse, which would block the outbox. A
   * byte order mark is skipped. NUL and U+FFFD show that the input is not UTF-8.
   */
  private static final Pattern SCAN_LINE =
      Pattern.compile("\\uFEFF?([^\\s\\x00\\uFEFF\\uFFFD]{1,64}) ([^\\x00\\uFFFD]{1,4096})");

  private ScannerGateway() {}

  public static void main(String[] arguments)
      throws SQLException, InterruptedException, ExecutionException {
    if (arguments.length != 2) {
      System.err.println("Usage: java -jar scanner-gateway.jar BOOTSTRAP OUTBOX_FILE");
      System.exit(2);
    }
    try (Outbox outbox = new Outbox(arguments[1]);
        RangelogClient client = RangelogClient.connect(arguments[0])) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOutbox(outbox)));
      FutureTask<?> input =
          new FutureTask<>(
              () -> {
                acceptScans(outbox);
                return null;
              });
      Thread inputThread = new Thread(input, "scanner-input");
      inputThread.setDaemon(true);
      inputThread.start();
      while (waitForScans(outbox, input)) {
        try {
          forwardScans(outbox, client, input);
        } catch (RangelogException e) {
          LOG.warn("The scans stay in the outbox until a retry succeeds: {}", e.getMessage());
          if (input.isDone()) {
            input.get(); // Reports a failure of the input without waiting for the cluster.
          }
          Thread.sleep(RETRY_DELAY_MILLIS);
        }
      }
      input.get();
    }
  }

  /** Moves SQLite's write-ahead log into the outbox file, so that this file alone is complete. */
  private static void closeOutbox(Outbox outbox) {
    try {
      outbox.close();
    } catch (SQLException e) {
      LOG.error("The outbox keeps its write-ahead log", e);
    }
  }

  /** Answers each line of stdin. This needs only the local disk, and not the cluster. */
  private static void acceptScans(Outbox outbox) throws IOException, SQLException {
    BufferedReader reader = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      Matcher scan = SCAN_LINE.matcher(line);
      if (scan.matches()) {
        outbox.insertScan(scan.group(1), scan.group(2));
        System.out.println("accepted");
      } else {
        System.out.println(
            "rejected: expected 'PARCEL_ID EVENT' in UTF-8, of at most 64 and 4096 characters");
      }
    }
  }

  /** Returns true once the outbox has scans, or false if it is empty and the input has ended. */
  private static boolean waitForScans(Outbox outbox, Future<?> input)
      throws SQLException, InterruptedException {
    while (true) {
      boolean hasInputEnded = input.isDone();
      if (outbox.findNextProducerId().isPresent()) {
        return true;
      }
      if (hasInputEnded) {
        return false;
      }
      Thread.sleep(IDLE_DELAY_MILLIS);
    }
  }

  /** Forwards the scans of one producer ID, until the next scan has another or the input ends. */
  private static void forwardScans(Outbox outbox, RangelogClient client, Future<?> input)
      throws SQLException, InterruptedException {
    String producerId = outbox.findNextProducerId().orElseThrow();
    try (SequencedProducer producer = client.createProducer("parcels", producerId)) {
      while (waitForScans(outbox, input)) {
        List<Outbox.Scan> scans = outbox.readNextScans(producerId);
        if (scans.isEmpty()) {
          return;
        }
        sendScans(producer, scans);
        // After a kill at this point, the next process sends the scans again, under the same ID
        // and sequences. The brokers answer DUPLICATE and store nothing.
        outbox.deleteScans(scans);
      }
    }
  }

  private static void sendScans(SequencedProducer producer, List<Outbox.Scan> scans) {
    for (Outbox.Scan scan : scans) {
      var unused =
          producer.send(
              scan.sequence(), scan.parcelId().getBytes(UTF_8), scan.event().getBytes(UTF_8));
    }
    producer.flush(); // Throws if one of the sends has failed.
  }
}
