package io.rangelog.bench.lookup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * The phases of {@code bin/measure-lookups}. Each parcel has {@link #EVENTS_PER_PARCEL} events, and
 * the parcels' last events are spread evenly over the topic. Every answer is checked.
 */
public final class LookupBenchmark {
  private static final String TOPIC = "parcels";
  private static final String WARM_UP_TOPIC = "warm-up";
  private static final int EVENTS_PER_PARCEL = 10;
  private static final int LOADER_COUNT = 6;

  /** A loader interleaves the events of this many parcels. */
  private static final int ACTIVE_PARCEL_COUNT = 20_000;

  private static final int LIVE_RECORDS_PER_SECOND = 150_000;
  private static final int CLIENT_COUNT = 4;
  private static final int PHASE_SECONDS = 8;
  private static final List<String> STATUSES =
      List.of("ACCEPTED", "ARRIVED", "SORTED", "DEPARTED", "OUT_FOR_DELIVERY", "DELIVERED");

  private final Path directory;
  private final String bootstrap;
  private final long parcelCount;

  private LookupBenchmark(Path directory, long recordCount) throws IOException {
    this.directory = directory;
    this.bootstrap = Files.readString(directory.resolve("bootstrap")).strip();
    this.parcelCount = recordCount / EVENTS_PER_PARCEL;
  }

  /** Takes the cluster's directory, the count of records, and "load" or "measure". */
  public static void main(String[] arguments) throws Exception {
    LookupBenchmark benchmark =
        new LookupBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[1]));
    if (arguments[2].equals("load")) {
      benchmark.loadRecords();
    } else {
      benchmark.measureLookups();
    }
  }

  private void loadRecords() throws Exception {
    try (RangelogClient client = RangelogClient.connect(bootstrap)) {
      client.getAdmin().createTopic(TOPIC);
      client.getAdmin().createTopic(WARM_UP_TOPIC);
      SplittableRandom random = new SplittableRandom();
      try (Producer producer = client.createProducer(WARM_UP_TOPIC)) {
        for (int parcel = 0; parcel < 100_000; parcel++) {
          var _ = producer.send(formatKey(parcel), formatEvent(parcel, 0, random));
        }
      }
    }
    long startNanos = System.nanoTime();
    Map<String, Long> startCpuNanos = readCpuNanos();
    AtomicLong nextParcel = new AtomicLong();
    List<CompletableFuture<Void>> loaders = new ArrayList<>();
    for (int index = 0; index < LOADER_COUNT; index++) {
      loaders.add(startThread(() -> loadParcels(nextParcel)));
    }
    loaders.forEach(CompletableFuture::join);
    long recordCount = parcelCount * EVENTS_PER_PARCEL;
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Long> cpuNanos = subtractTimes(readCpuNanos(), startCpuNanos);
    // Each of the three brokers stores every record.
    double copyCount = 3.0 * recordCount;
    System.out.printf(
        "load: %.0f records/s; per record and copy %.0f ns, index %.1f ns%n",
        recordCount / seconds,
        sumValues(cpuNanos) / copyCount,
        cpuNanos.getOrDefault("disk-key-index", 0L) / copyCount);
  }

  private void loadParcels(AtomicLong nextParcel) {
    SplittableRandom random = new SplittableRandom();
    try (RangelogClient client = RangelogClient.connect(bootstrap);
        Producer producer = client.createProducer(TOPIC)) {
      for (long first = nextParcel.getAndAdd(ACTIVE_PARCEL_COUNT);
          first < parcelCount;
          first = nextParcel.getAndAdd(ACTIVE_PARCEL_COUNT)) {
        long end = Math.min(parcelCount, first + ACTIVE_PARCEL_COUNT);
        for (int event = 0; event < EVENTS_PER_PARCEL; event++) {
          for (long parcel = first; parcel < end; parcel++) {
            var _ = producer.send(formatKey(parcel), formatEvent(parcel, event, random));
          }
        }
      }
      producer.flush();
    }
  }

  private void measureLookups() throws Exception {
    List<RangelogClient> clients =
        Stream.generate(() -> RangelogClient.connect(bootstrap)).limit(CLIENT_COUNT).toList();
    try {
      // Connects, and has the brokers load their classes, without a read of the measured topic.
      for (int count = 0; count < 1_000; count++) {
        clients.get(count % CLIENT_COUNT).getLatest(WARM_UP_TOPIC, formatKey(count * 100L));
      }
      AtomicBoolean isEvicting = new AtomicBoolean(true);
      CompletableFuture<Void> evictor = startThread(() -> evictPageCache(isEvicting));
      System.out.println(
          "cold, 100/s: " + formatLatencies(runLookups(clients, 100, parcel -> parcel)));
      Histogram absent = runLookups(clients, 50, parcel -> parcel + parcelCount);
      System.out.println("cold and absent, 50/s: " + formatLatencies(absent));
      isEvicting.set(false);
      evictor.join();
      double copyCount = 3.0 * parcelCount * EVENTS_PER_PARCEL;
      System.out.printf(
          "per record and copy: %.1f B of blocks, %.2f B of index%n",
          sumFileBytes(".data") / copyCount, sumFileBytes(".keys") / copyCount);
      TopicState topic = clients.getFirst().getAdmin().describeTopic(TOPIC, true);
      System.out.println("streams: " + topic.getStreamsCount());
      measureHistory(clients.getFirst());
      measureThroughput(clients);
    } finally {
      clients.forEach(RangelogClient::close);
    }
  }

  private void measureHistory(RangelogClient client) throws IOException {
    int keyCount = 20;
    long startNanos = System.nanoTime();
    long startBytes = readDiskBytes();
    for (int index = 0; index < keyCount; index++) {
      ConsumerOptions options =
          ConsumerOptions.createDefault()
              .withKey(formatKey(parcelCount * index / keyCount))
              .withStopAtEnd(true);
      try (Consumer consumer = client.createConsumer(TOPIC, StartPosition.earliest(), options)) {
        int event = 0;
        while (!consumer.isAtEnd()) {
          for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
            checkEvent(Optional.of(record), event++);
          }
        }
        if (event != EVENTS_PER_PARCEL) {
          throw new IllegalStateException("a parcel's history has " + event + " events");
        }
      }
    }
    System.out.printf(
        "one key's history: %.0f ms, %d KiB read%n",
        (System.nanoTime() - startNanos) / 1e6 / keyCount,
        (readDiskBytes() - startBytes) / keyCount / 1024);
  }

  /** The cost of a lookup is what it adds to the brokers' CPU time under the live load. */
  private void measureThroughput(List<RangelogClient> clients) throws Exception {
    AtomicBoolean isLive = new AtomicBoolean(true);
    CompletableFuture<Void> writer = startThread(() -> sendLiveRecords(isLive));
    // Lets the brokers compile the lookups.
    runLookups(clients, 5_000, parcel -> parcel);
    Map<String, Long> startCpuNanos = readCpuNanos();
    Thread.sleep(Duration.ofSeconds(PHASE_SECONDS));
    Map<String, Long> liveCpuNanos = subtractTimes(readCpuNanos(), startCpuNanos);
    for (int rate : List.of(5_000, 15_000)) {
      startCpuNanos = readCpuNanos();
      Histogram latencies = runLookups(clients, rate, parcel -> parcel);
      Map<String, Long> addedNanos =
          subtractTimes(subtractTimes(readCpuNanos(), startCpuNanos), liveCpuNanos);
      long count = latencies.getTotalCount();
      addedNanos.replaceAll((_, nanos) -> nanos / count);
      double nanosPerLookup = sumValues(addedNanos);
      addedNanos.values().removeIf(nanos -> Math.abs(nanos) < 5_000);
      addedNanos.replaceAll((_, nanos) -> nanos / 1000);
      System.out.printf(
          "%d/s beside %d records/s: %s; %.0f lookups per core-second; us by thread %s%n",
          rate,
          LIVE_RECORDS_PER_SECOND,
          formatLatencies(latencies),
          1e9 / nanosPerLookup,
          addedNanos);
    }
    isLive.set(false);
    writer.join();
  }

  /** Open loop. {@code selectParcel} maps a random loaded parcel to the one that is looked up. */
  private Histogram runLookups(
      List<RangelogClient> clients, int lookupsPerSecond, LongUnaryOperator selectParcel) {
    Histogram latencies = new ConcurrentHistogram(3);
    SplittableRandom random = new SplittableRandom();
    List<CompletableFuture<Void>> lookups = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < lookupsPerSecond * PHASE_SECONDS; index++) {
      long dueNanos = waitForTurn(startNanos, index, lookupsPerSecond);
      long parcel = selectParcel.applyAsLong(random.nextLong(parcelCount));
      lookups.add(
          clients
              .get(index % CLIENT_COUNT)
              .getLatestAsync(TOPIC, formatKey(parcel))
              .thenAccept(
                  record -> {
                    latencies.recordValue(System.nanoTime() - dueNanos);
                    checkEvent(record, parcel < parcelCount ? EVENTS_PER_PARCEL - 1 : -1);
                  }));
    }
    lookups.forEach(CompletableFuture::join);
    return latencies;
  }

  private void sendLiveRecords(AtomicBoolean isLive) {
    SplittableRandom random = new SplittableRandom();
    try (RangelogClient client = RangelogClient.connect(bootstrap);
        Producer producer = client.createProducer(TOPIC)) {
      long startNanos = System.nanoTime();
      for (long index = 0; isLive.get(); index++) {
        waitForTurn(startNanos, index, LIVE_RECORDS_PER_SECOND);
        long parcel = 2 * parcelCount + random.nextLong(parcelCount);
        var _ = producer.send(formatKey(parcel), formatEvent(parcel, 0, random));
      }
    }
  }

  /** Returns the time at which operation {@code index} was due. */
  private static long waitForTurn(long startNanos, long index, int perSecond) {
    long dueNanos = startNanos + index * 1_000_000_000 / perSecond;
    while (System.nanoTime() < dueNanos) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
    return dueNanos;
  }

  /** Data files are read directly, so only the indexes can be in the page cache. */
  private void evictPageCache(AtomicBoolean isEvicting) {
    String command = "find . -name 'stream-*' -exec dd if={} iflag=nocache count=0 status=none \\;";
    try {
      while (isEvicting.get()) {
        new ProcessBuilder("sh", "-c", command + "; sleep 0.1")
            .directory(directory.toFile())
            .inheritIO()
            .start()
            .waitFor();
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] formatKey(long parcel) {
    return ("PA" + (10_000_000_000_000L + parcel)).getBytes(US_ASCII);
  }

  private static byte[] formatEvent(long parcel, int event, SplittableRandom random) {
    byte[] trace = new byte[32];
    random.nextBytes(trace);
    String json =
        ("{\"event\":" + event + ",\"trace\":\"" + HexFormat.of().formatHex(trace))
            + ("\",\"parcelId\":\"PA" + (10_000_000_000_000L + parcel))
            + ("\",\"status\":\"" + STATUSES.get(random.nextInt(STATUSES.size())))
            + ("\",\"facility\":\"HUB-" + random.nextInt(100))
            + ("\",\"scannerId\":" + random.nextInt(100_000))
            + (",\"weightGrams\":" + random.nextInt(50, 30_000))
            + (",\"scannedAtMillis\":" + System.currentTimeMillis() + "}");
    return json.getBytes(US_ASCII);
  }

  /** An {@code expectedEvent} of -1 stands for an absent key. */
  private static void checkEvent(Optional<ConsumerRecord> record, int expectedEvent) {
    String value =
        record.map(each -> new String(each.getValue(), US_ASCII)).orElse("{\"event\":-1,");
    if (!value.startsWith("{\"event\":" + expectedEvent + ",")) {
      throw new IllegalStateException("expected event " + expectedEvent + ", but got " + value);
    }
  }

  private static String formatLatencies(Histogram latencies) {
    return "p50 %.1f, p99 %.1f, max %.1f ms"
        .formatted(
            latencies.getValueAtPercentile(50) / 1e6,
            latencies.getValueAtPercentile(99) / 1e6,
            latencies.getMaxValue() / 1e6);
  }

  /** Returns the brokers' CPU time by thread name, without its digits. */
  private Map<String, Long> readCpuNanos() throws IOException {
    Map<String, Long> nanosByName = new TreeMap<>();
    for (Path process : listProcessDirectories()) {
      try (Stream<Path> threads = Files.list(process.resolve("task"))) {
        for (Path thread : threads.toList()) {
          try {
            nanosByName.merge(
                Files.readString(thread.resolve("comm")).strip().replaceAll("[-#]?\\d+", ""),
                Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]),
                Long::sum);
          } catch (NoSuchFileException e) {
            // The thread has just ended.
          }
        }
      }
    }
    return nanosByName;
  }

  private long readDiskBytes() throws IOException {
    long sizeBytes = 0;
    for (Path process : listProcessDirectories()) {
      for (String line : Files.readAllLines(process.resolve("io"))) {
        sizeBytes += line.startsWith("read_bytes: ") ? Long.parseLong(line.substring(12)) : 0;
      }
    }
    return sizeBytes;
  }

  private List<Path> listProcessDirectories() throws IOException {
    List<Path> processes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Path pidFile = directory.resolve("broker-" + index).resolve("pid");
      processes.add(Path.of("/proc", Files.readString(pidFile).strip()));
    }
    return processes;
  }

  private long sumFileBytes(String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  private static Map<String, Long> subtractTimes(Map<String, Long> from, Map<String, Long> other) {
    Map<String, Long> difference = new TreeMap<>(from);
    difference.replaceAll((name, nanos) -> nanos - other.getOrDefault(name, 0L));
    return difference;
  }

  private static long sumValues(Map<String, Long> nanosByName) {
    return nanosByName.values().stream().mapToLong(Long::longValue).sum();
  }

  private static CompletableFuture<Void> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, each -> Thread.ofPlatform().daemon().start(each));
  }
}
