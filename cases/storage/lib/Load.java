import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.*;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;

static final int KEY_COUNT = 61;
final AtomicInteger violationCount = new AtomicInteger();
volatile boolean producing = true;
int maxValueBytes;
RangelogClient client;

/**
 * Arguments: BOOTSTRAP TOPIC_COUNT RECORDS_PER_SECOND MAX_VALUE_BYTES CHURN. Sends gapless
 * sequences and follows them with a consumer until a line arrives on stdin. Then it repeats a
 * sample of the sends, reads each topic from the start, and exits with 1 after any VIOLATION line.
 */
void main(String[] arguments) throws Exception {
  maxValueBytes = Integer.parseInt(arguments[3]);
  client =
      RangelogClient.connect(
          ClientConfig.createBuilder(arguments[0]).setSendTimeout(Duration.ofMinutes(20)).build());
  List<TopicLoad> loads = new ArrayList<>();
  int topicCount = Integer.parseInt(arguments[1]);
  for (int index = 0; index < topicCount; index++) {
    loads.add(new TopicLoad("topic-" + index, Integer.parseInt(arguments[2]) / topicCount));
  }
  if (Boolean.parseBoolean(arguments[4])) {
    startThread(() -> changeRanges(topicCount));
    startThread(this::createAndDeleteTopics);
  }
  startThread(
      () -> {
        while (true) {
          IO.println(
              "PROGRESS "
                  + loads.stream()
                      .map(
                          load ->
                              load.acknowledgedCount
                                  + "/"
                                  + (load.tailChecker.recordCount + load.refusedSequences.size())
                                  + "/"
                                  + load.sentCount)
                      .collect(Collectors.joining(" ")));
          LockSupport.parkNanos(500_000_000);
        }
      });
  IO.readln();
  producing = false;
  for (TopicLoad load : loads) {
    load.verifyTopic();
  }
  IO.println("DONE violations=" + violationCount);
  System.exit(violationCount.get() == 0 ? 0 : 1);
}

Thread startThread(Runnable task) {
  return Thread.ofPlatform().daemon().start(task);
}

void reportViolation(String message) {
  if (violationCount.incrementAndGet() < 20) {
    IO.println("VIOLATION " + message);
  }
}

byte[] createKey(long sequence) {
  return ("key-" + sequence % KEY_COUNT).getBytes(UTF_8);
}

byte[] createValue(long sequence) {
  SplittableRandom random = new SplittableRandom(sequence);
  byte[] value = new byte[8 + random.nextInt(random.nextInt(8) == 0 ? maxValueBytes : 200)];
  random.nextBytes(value);
  return ByteBuffer.wrap(value).putLong(sequence).array();
}

void changeRanges(int topicCount) {
  Random random = new Random();
  while (producing) {
    try {
      client
          .getAdmin()
          .forceOperations(
              "topic-" + random.nextInt(topicCount),
              ForceOperations.Kind.forNumber(1 + random.nextInt(3)),
              1 + random.nextInt(2));
    } catch (RangelogException e) {
      // Operations fail while brokers are down.
    }
    LockSupport.parkNanos(100_000_000);
  }
}

void createAndDeleteTopics() {
  for (int index = 0; producing; index++) {
    String topic = "temporary-" + index;
    try {
      client.getAdmin().createTopic(topic, 2, TopicSettings.getDefaultInstance());
      try (Producer producer = client.createProducer(topic)) {
        for (int sequence = 0; sequence < 300 && producing; sequence++) {
          producer.send(createKey(sequence), new byte[index % 4 == 0 ? 40_000 : 500]);
          LockSupport.parkNanos(10_000_000);
        }
      }
      client.getAdmin().deleteTopic(topic);
    } catch (RangelogException e) {
      LockSupport.parkNanos(500_000_000);
    }
  }
}

class OrderChecker {
  final long[] nextSequences = LongStream.range(0, KEY_COUNT).toArray();
  final Set<Long> skippedSequences = ConcurrentHashMap.newKeySet();
  volatile long recordCount;

  void checkRecord(String description, ConsumerRecord record) {
    long sequence = ByteBuffer.wrap(record.getValue()).getLong();
    int keyIndex = (int) (sequence % KEY_COUNT);
    for (long skipped = nextSequences[keyIndex]; skipped < sequence; skipped += KEY_COUNT) {
      skippedSequences.add(skipped);
    }
    if (sequence < nextSequences[keyIndex]) {
      reportViolation(description + ": expected " + nextSequences[keyIndex] + ", got " + sequence);
    }
    if (!Arrays.equals(record.getValue(), createValue(sequence))
        || !Arrays.equals(record.getKey(), createKey(sequence))) {
      reportViolation(description + ": wrong contents of " + sequence);
    }
    nextSequences[keyIndex] = sequence + KEY_COUNT;
    recordCount++;
  }
}

class TopicLoad {
  final String topic;
  final SequencedProducer producer;
  final Thread sender;
  final OrderChecker tailChecker = new OrderChecker();
  final AtomicLong acknowledgedCount = new AtomicLong();
  final Set<Long> refusedSequences = ConcurrentHashMap.newKeySet();
  volatile long sentCount;

  TopicLoad(String topic, int recordsPerSecond) {
    this.topic = topic;
    client.getAdmin().createTopic(topic, 4, TopicSettings.getDefaultInstance());
    producer = client.createProducer(topic, "load");
    var consumer = client.createConsumer(topic, StartPosition.earliest());
    sender = startThread(() -> sendRecords(recordsPerSecond));
    startThread(
        () -> {
          try {
            while (true) {
              consumer
                  .poll(Duration.ofSeconds(1))
                  .forEach(r -> tailChecker.checkRecord(topic + " tail", r));
            }
          } catch (RuntimeException e) {
            reportViolation(topic + " tail: " + e);
          }
        });
  }

  void sendRecords(int recordsPerSecond) {
    while (producing) {
      for (int i = 0;
          i < recordsPerSecond / 100 && sentCount - acknowledgedCount.get() < 500;
          i++) {
        long sequence = sentCount++;
        producer
            .send(sequence, createKey(sequence), createValue(sequence))
            .whenComplete(
                (_, failure) -> {
                  if (failure instanceof SendException e
                      && e.getCode() == ErrorCode.RESOURCE_EXHAUSTED
                      && e.getOutcome().name().equals("NOT_STORED")) {
                    refusedSequences.add(sequence);
                  } else if (failure != null) {
                    reportViolation(topic + " send " + sequence + ": " + failure);
                  }
                  acknowledgedCount.incrementAndGet();
                });
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  void verifyTopic() throws InterruptedException {
    sender.join();
    while (acknowledgedCount.get() < sentCount) {
      Thread.sleep(100);
    }
    long storedCount = sentCount - refusedSequences.size();
    List<CompletableFuture<SendResult>> repeats = new ArrayList<>();
    for (long sequence = 0; sequence < sentCount; sequence += 37) {
      if (!refusedSequences.contains(sequence)) {
        repeats.add(producer.send(sequence, createKey(sequence), createValue(sequence)));
      }
    }
    long appendedCount = repeats.stream().filter(r -> r.join() != SendResult.DUPLICATE).count();
    if (appendedCount > 0) {
      reportViolation(topic + ": " + appendedCount + " repeated sends were stored again");
    }
    OrderChecker checker = new OrderChecker();
    long deadline = System.nanoTime() + 90_000_000_000L;
    try (var consumer =
        client.createConsumer(
            topic, StartPosition.earliest(), ConsumerOptions.createDefault().withStopAtEnd(true))) {
      while ((!consumer.isAtEnd() || tailChecker.recordCount < storedCount)
          && System.nanoTime() < deadline) {
        consumer
            .poll(Duration.ofMillis(200))
            .forEach(r -> checker.checkRecord(topic + " replay", r));
      }
    } catch (RangelogException e) {
      reportViolation(topic + " replay: " + e);
    }
    if (checker.recordCount != storedCount
        || tailChecker.recordCount != storedCount
        || !refusedSequences.containsAll(checker.skippedSequences)
        || !refusedSequences.containsAll(tailChecker.skippedSequences)) {
      reportViolation(
          "%s: acknowledged %d, replayed %d, followed %d"
              .formatted(topic, storedCount, checker.recordCount, tailChecker.recordCount));
    }
  }
}
