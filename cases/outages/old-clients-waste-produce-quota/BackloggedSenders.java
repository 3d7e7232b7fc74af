import io.rangelog.client.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * Usage: BackloggedSenders BOOTSTRAP CLIENT_COUNT VALUE_BYTES BUFFER_BYTES DURATION_SECONDS. Each
 * client sends as fast as its send buffer allows.
 */
public class BackloggedSenders {
  public static void main(String[] arguments) throws Exception {
    int clientCount = Integer.parseInt(arguments[1]), valueBytes = Integer.parseInt(arguments[2]);
    AtomicLongArray acknowledgedCounts = new AtomicLongArray(clientCount);
    AtomicLong failureCount = new AtomicLong();
    List<Producer> producers = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      ClientSecurity security =
          ClientSecurity.createTls(Path.of(System.getenv("RANGELOG_TLS_CA")))
              .withToken(System.getenv("SERVICE_TOKEN"));
      ClientConfig config =
          ClientConfig.createBuilder(arguments[0])
              .setSecurity(security)
              .setSendBufferBytes(Long.parseLong(arguments[3]))
              .build();
      producers.add(RangelogClient.connect(config).createProducer("parcels"));
    }
    for (int index = 0; index < clientCount; index++) {
      int clientIndex = index;
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                byte[] value = new byte[valueBytes];
                for (long sequence = 0; ; sequence++) {
                  var unused =
                      producers
                          .get(clientIndex)
                          .send(("key-" + sequence).getBytes(), value)
                          .whenComplete(
                              (result, error) -> {
                                if (error == null) acknowledgedCounts.incrementAndGet(clientIndex);
                                else if (failureCount.incrementAndGet() < 4)
                                  System.out.println("FAILURE " + error);
                              });
                }
              });
    }
    for (int seconds = 10; seconds <= Integer.parseInt(arguments[4]); seconds += 10) {
      Thread.sleep(10_000);
      long total = 0;
      for (int index = 0; index < clientCount; index++) total += acknowledgedCounts.get(index);
      System.out.println(
          "PROGRESS "
              + seconds
              + " s: "
              + total * valueBytes
              + " bytes acknowledged, "
              + failureCount
              + " failures, records per client "
              + acknowledgedCounts);
    }
    Runtime.getRuntime().halt(0);
  }
}
