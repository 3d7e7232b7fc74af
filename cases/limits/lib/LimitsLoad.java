import io.rangelog.client.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * Produces records of one shape, or reads a topic with many consumers. The arguments are BOOTSTRAP,
 * produce or read, TOPIC and options as NAME=VALUE. The last line of the output has the counts.
 */
public class LimitsLoad {
  private static final Map<String, String> OPTIONS = new HashMap<>();

  public static void main(String[] arguments) throws Exception {
    for (String option : List.of(arguments).subList(3, arguments.length)) {
      OPTIONS.put(option.split("=", 2)[0], option.split("=", 2)[1]);
    }
    if (arguments[1].equals("produce")) {
      produceRecords(arguments[0], arguments[2]);
    } else {
      readRecords(arguments[0], arguments[2]);
    }
    System.exit(0);
  }

  private static int getNumber(String name, int defaultValue) {
    return Integer.parseInt(OPTIONS.getOrDefault(name, Integer.toString(defaultValue)));
  }

  private static byte[] createKey(int index) {
    return Integer.toString(index, 36).getBytes(StandardCharsets.UTF_8);
  }

  private static void produceRecords(String bootstrap, String topic) {
    try (RangelogClient client = RangelogClient.connect(bootstrap)) {
      Producer producer = client.createProducer(topic);
      int recordCount = getNumber("records", 1000);
      int keyCount = getNumber("keys", recordCount);
      boolean isRandom = getNumber("random", 0) == 1;
      byte[] value = new byte[getNumber("valueBytes", 0)];
      Arrays.fill(value, (byte) getNumber("fill", 'v'));
      List<Header> headers =
          Collections.nCopies(getNumber("headers", 0), new Header("h", new byte[] {'1'}));
      Random random = new Random(1);
      for (int index = 0; index < recordCount; index++) {
        if (isRandom) {
          random.nextBytes(value);
        }
        producer.send(createKey(index % keyCount), value, headers);
      }
      producer.flush();
      System.out.println("produced " + recordCount);
    }
  }

  /** With pauseMillis, each consumer waits that long after each poll. */
  private static void readRecords(String bootstrap, String topic) throws Exception {
    int consumerCount = getNumber("consumers", 1);
    int sliceCount = getNumber("slices", 1);
    int pauseMillis = getNumber("pauseMillis", 0);
    List<RangelogClient> clients = new ArrayList<>();
    while (clients.size() < getNumber("clients", 2)) {
      clients.add(RangelogClient.connect(bootstrap));
    }
    List<Cursor> slices =
        clients.getFirst().resolveCursor(topic, StartPosition.earliest()).split(sliceCount);
    long deadlineNanos = System.nanoTime() + getNumber("seconds", 30) * 1_000_000_000L;
    AtomicLong recordCount = new AtomicLong();
    AtomicInteger finishedCount = new AtomicInteger();
    Map<String, Integer> errorCounts = Collections.synchronizedMap(new TreeMap<>());
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < consumerCount; index++) {
      ConsumerOptions options =
          ConsumerOptions.createDefault()
              .withStopAtEnd(true)
              .withCompression(getNumber("compression", 0) == 1)
              .withPrefetchBytes(getNumber("prefetchBytes", 2 << 20));
      if (getNumber("keyReads", 0) == 1) {
        options = options.withKey(createKey(index));
      }
      if (OPTIONS.containsKey("filter")) {
        options =
            options.withFilter(HeaderFilter.parse(OPTIONS.get("filter").replace("#", "x" + index)));
      }
      ConsumerOptions finalOptions = options;
      RangelogClient client = clients.get(index % clients.size());
      StartPosition start = StartPosition.after(slices.get(index % sliceCount));
      threads.add(
          Thread.startVirtualThread(
              () -> {
                try (Consumer consumer = client.createConsumer(topic, start, finalOptions)) {
                  while (!consumer.isAtEnd() && System.nanoTime() < deadlineNanos) {
                    recordCount.addAndGet(
                        consumer.poll(Duration.ofMillis(500), 10_000).getRecordCount());
                    Thread.sleep(pauseMillis);
                  }
                  finishedCount.addAndGet(consumer.isAtEnd() ? 1 : 0);
                } catch (RuntimeException | InterruptedException e) {
                  String text = e.toString();
                  errorCounts.merge(
                      text.substring(0, Math.min(160, text.length())), 1, Integer::sum);
                }
              }));
      Thread.sleep(getNumber("startIntervalMillis", 0));
    }
    for (Thread thread : threads) {
      thread.join(
          Duration.ofNanos(Math.max(1, deadlineNanos + 3_000_000_000L - System.nanoTime())));
    }
    System.out.println(
        "finished "
            + finishedCount
            + " of "
            + consumerCount
            + " consumers, records "
            + recordCount
            + ", errors "
            + errorCounts);
  }
}
