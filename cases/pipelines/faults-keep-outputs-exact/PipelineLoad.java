import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** The clients of the case. Each prints its history. Arguments: ROLE BOOTSTRAP TOKEN_NAME. */
public final class PipelineLoad {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(300);
  private static final int KEY_COUNT = 200;
  private static final HeaderFilter FILTER = HeaderFilter.matchValues("type", "0", "1");
  private static final Random RANDOM = new Random();

  public static void main(String[] arguments) throws Exception {
    String token = Files.readString(Path.of(arguments[2] + ".token")).strip();
    ClientConfig.Builder config =
        ClientConfig.createBuilder(arguments[1])
            .setSecurity(ClientSecurity.createTls(Path.of("ca.pem")).withToken(token))
            .setIoThreadCount(1)
            .setForwardingMode(ForwardingMode.ONE_LINK)
            .setRelayMode(RelayMode.ALWAYS);
    if (RANDOM.nextBoolean() && arguments[0].equals("work")) {
      config.setSendTimeout(Duration.ofSeconds(4)).setRequestTimeout(Duration.ofSeconds(4));
    }
    RangelogClient client = RangelogClient.connect(config.build());
    switch (arguments[0]) {
      case "produce" -> produceRecords(client);
      case "work" -> {
        for (int stage = 1; stage <= 3; stage++) {
          new Thread(new Stage(client, stage)::runWorkers).start();
        }
        return;
      }
      case "tail" -> {
        for (int index = 0; index < 4; index++) {
          String name = "tail" + index;
          String topic = index % 2 == 0 ? "scans" : "second";
          RangelogClient own = RangelogClient.connect(config.build());
          new Thread(() -> tailTopic(own, topic, name)).start();
        }
        return;
      }
      default -> {
        ConsumerOptions options = ConsumerOptions.createDefault().withCompression(false);
        for (String topic : List.of("scans", "routes", "first", "second", "third", "changelog")) {
          readToEnd(client, topic, options, record -> printRecord(topic, record));
        }
      }
    }
    System.exit(0);
  }

  private static String getText(byte[] bytes) {
    return new String(bytes, UTF_8).split(" ", 2)[0];
  }

  private static void printRecord(String label, ConsumerRecord record) {
    System.out.println(label + " " + getText(record.getKey()) + " " + getText(record.getValue()));
  }

  private static List<Header> createHeaders(long sequence) {
    return List.of(new Header("type", String.valueOf(sequence % 3).getBytes(UTF_8)));
  }

  private static void produceRecords(RangelogClient client) throws Exception {
    List<String> topics = List.of("scans", "routes");
    List<Producer> producers = topics.stream().map(client::createProducer).toList();
    for (long sequence = 0; !Files.exists(Path.of("stop-producer")); sequence++) {
      int index = RANDOM.nextInt(2);
      String key = "k" + RANDOM.nextInt(1 + RANDOM.nextInt(KEY_COUNT));
      String label = topics.get(index) + " " + key + " " + sequence;
      byte[] value = (sequence + " " + "parcel".repeat(RANDOM.nextInt(40))).getBytes(UTF_8);
      producers
          .get(index)
          .send(key.getBytes(UTF_8), value, createHeaders(sequence))
          .whenComplete((result, error) -> System.out.println(label + " " + (error == null)));
      if (sequence % 10 == 0) {
        Thread.sleep(20);
      }
    }
    client.close();
  }

  private static void readToEnd(
      RangelogClient client,
      String topic,
      ConsumerOptions options,
      java.util.function.Consumer<ConsumerRecord> action) {
    try (Consumer consumer =
        client.createConsumer(topic, StartPosition.earliest(), options.withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer.poll(POLL_TIMEOUT).forEach(action);
      }
    }
  }

  private static void tailTopic(RangelogClient client, String topic, String name) {
    StartPosition start = StartPosition.earliest();
    ConsumerOptions options = ConsumerOptions.createDefault().withFilter(FILTER);
    while (true) {
      long endMillis = System.currentTimeMillis() + 5000 + RANDOM.nextInt(40_000);
      try (Consumer consumer = client.createConsumer(topic, start, options)) {
        while (System.currentTimeMillis() < endMillis) {
          consumer.poll(POLL_TIMEOUT, 1 + RANDOM.nextInt(300)).forEach(r -> printRecord(name, r));
          start = StartPosition.after(Cursor.parse(consumer.getCursor().toBytes()));
        }
      } catch (RangelogException e) {
        System.out.println("error " + name + " " + e.getCode());
      }
    }
  }

  /**
   * Stage 1 joins two topics and counts each key's records. Stage 2 changes keys. Stage 3 filters.
   */
  private static final class Stage implements AssignmentListener {
    private final RangelogClient client;
    private final int number;
    private final Map<String, Long> countsByKey = new HashMap<>();

    Stage(RangelogClient client, int number) {
      this.client = client;
      this.number = number;
    }

    @Override
    public void onAssigned(KeySet keys) {
      readToEnd(
          client,
          "changelog",
          ConsumerOptions.createDefault().withKeys(keys),
          record ->
              countsByKey.put(getText(record.getKey()), Long.valueOf(getText(record.getValue()))));
    }

    @Override
    public void onRevoked(KeySet keys) {
      countsByKey.keySet().removeIf(key -> keys.contains(key.getBytes(UTF_8)));
    }

    void runWorkers() {
      GroupOptions options = GroupOptions.createDefault();
      List<String> topics = List.of(number == 2 ? "first" : "second");
      if (number == 1) {
        options = options.withAssignmentListener(this);
        topics = List.of("scans", "routes");
      } else if (number == 3) {
        options = options.withFilter("second", FILTER);
      }
      while (true) {
        countsByKey.clear();
        long endMillis = System.currentTimeMillis() + 5000 + RANDOM.nextInt(60_000);
        try (GroupConsumer worker = client.joinGroup(topics, "fraud." + number, options)) {
          while (System.currentTimeMillis() < endMillis) {
            processBatch(worker, worker.poll(POLL_TIMEOUT, 1 + RANDOM.nextInt(2000)));
          }
        } catch (RangelogException e) {
          System.out.println("error " + number + " " + e.getCode());
        }
      }
    }

    private void processBatch(GroupConsumer worker, GroupBatch batch) {
      Outputs outputs = Outputs.create();
      long commitId = RANDOM.nextLong(Long.MAX_VALUE);
      for (ConsumerRecord record : batch) {
        addOutputs(outputs, record, commitId);
        if (RANDOM.nextInt(200) == 0) {
          commitOutputs(worker, batch.truncateAfter(record), outputs, commitId);
          outputs = Outputs.create();
          commitId = RANDOM.nextLong(Long.MAX_VALUE);
        }
        if (RANDOM.nextInt(10_000) == 0) {
          worker.rewind();
          return;
        }
      }
      if (outputs.getRecordCount() > 0 || batch.isEmpty()) {
        commitOutputs(worker, batch, outputs, commitId);
      }
    }

    private void addOutputs(Outputs outputs, ConsumerRecord record, long commitId) {
      String key = getText(record.getKey());
      String input = getText(record.getValue());
      String padding = RANDOM.nextInt(5000) == 0 ? " " + "x".repeat(900_000) : "";
      String suffix = "/" + commitId + padding;
      if (number == 1) {
        long count = countsByKey.merge(key, 1L, Long::sum);
        String value = input + "/" + record.getTopic() + "/" + key + "/" + count + suffix;
        outputs.add("first", record.getKey(), value.getBytes(UTF_8), record.getHeaders());
        outputs.add("changelog", record.getKey(), String.valueOf(count).getBytes(UTF_8));
      } else {
        String outputKey = number == 2 ? "r" + Math.floorMod(key.hashCode(), 31) : key;
        outputs.add(
            number == 2 ? "second" : "third",
            outputKey.getBytes(UTF_8),
            (input + suffix).getBytes(UTF_8),
            record.getHeaders());
      }
    }

    private void commitOutputs(
        GroupConsumer worker, GroupBatch batch, Outputs outputs, long commitId) {
      if (outputs.getRecordCount() > 0 && RANDOM.nextInt(1000) == 0) {
        outputs.add("forbidden", new byte[1], new byte[1]);
      }
      int outputCount = outputs.getRecordCount();
      CompletableFuture<Void> result =
          worker
              .commitAsync(batch, outputs)
              .handle(
                  (isCommitted, error) -> {
                    Object outcome =
                        error instanceof RangelogException failure
                            ? failure.getCode()
                            : error == null ? isCommitted : error.getClass().getSimpleName();
                    if (outputCount > 0) {
                      System.out.println("commit " + commitId + " " + outcome);
                    }
                    return null;
                  });
      if (RANDOM.nextInt(3) == 0) {
        result.join();
      }
    }
  }
}
