package io.rangelog.flink;

import static io.rangelog.examples.testing.ExampleFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Header;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.examples.testing.ExampleFixture;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.connector.base.source.hybrid.HybridSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.metrics.groups.SplitEnumeratorMetricGroup;
import org.apache.flink.runtime.highavailability.HighAvailabilityServices;
import org.apache.flink.runtime.highavailability.HighAvailabilityServicesFactory;
import org.apache.flink.runtime.highavailability.nonha.embedded.EmbeddedHaServices;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs jobs in Flink's MiniCluster against three broker processes. Record n has the key n mod 100.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RangelogSourceIT {
  private static final int KEY_COUNT = 100;

  private static final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private static final Map<Integer, Integer> countsByKey = new ConcurrentHashMap<>();
  private static final AtomicBoolean isFailureRequested = new AtomicBoolean();
  private static final AtomicLong startCount = new AtomicLong();
  private static final AtomicLong lastCheckpointId = new AtomicLong();
  private static final AtomicLong lastTimestamp = new AtomicLong();
  private static final AtomicLong lastTimerTimestamp = new AtomicLong();

  @TempDir private static Path directory;
  private static ExampleFixture fixture;
  private static RangelogClient client;

  private String topic;
  private int sentCount;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new ExampleFixture(directory);
    fixture.getCluster().startBrokers(3);
    fixture.getCluster().waitUntilReady();
    client = RangelogClient.connect(fixture.getCluster().getBootstrap());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    fixture.close();
  }

  @BeforeEach
  void createTopic(TestInfo test) {
    topic = test.getTestMethod().orElseThrow().getName();
    client.getAdmin().createTopic(topic, 6, TopicSettings.newBuilder().setAutoscale(false).build());
    violations.clear();
    countsByKey.clear();
    lastCheckpointId.set(0);
  }

  @Test
  void countsEachRecordOnceAcrossFailuresRescalingAndSplits() throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                produceWhileRangesChange(1000);
              }
            });
    RangelogSource<String> source = createBuilder().setWatermarkDelay(Duration.ZERO).build();
    String savepoint = null;
    try {
      for (int parallelism : List.of(2, 5)) {
        JobClient job = startCountingJob(source, parallelism, savepoint);
        waitForCheckpoints();
        isFailureRequested.set(true);
        waitUntil("the job has failed", () -> !isFailureRequested.get());
        fixture.getCluster().getBroker(parallelism % 2).kill();
        fixture.getCluster().getBroker(parallelism % 2).start();
        fixture.getCluster().waitUntilReady();
        waitForCheckpoints();
        savepoint =
            job.stopWithSavepoint(
                    false, directory.toUri().toString(), SavepointFormatType.CANONICAL)
                .get();
      }
    } finally {
      isFinished.set(true);
      load.get();
    }
    produceWhileRangesChange(KEY_COUNT);
    JobClient job = startCountingJob(source, 3, savepoint);
    waitForAllRecords();
    job.cancel().get();
  }

  @Test
  void restartsFromItsStartIfItFailsBeforeFirstCheckpoint() throws Exception {
    produceWhileRangesChange(1000);
    isFailureRequested.set(true);
    DataStream<String> values = createStream(createBuilder().setBounded(true).build(), 3, null);
    values.getExecutionEnvironment().getCheckpointConfig().disableCheckpointing();
    countByKey(values).execute();

    assertThat(isFailureRequested).isFalse();
    waitForAllRecords();
  }

  @Test
  void watermarksPassEveryRecordOfIdleTopicAndMakeNoneLate() throws Exception {
    for (int i = 0; i < 5; i++) {
      produceWhileRangesChange(20_000);
    }
    // One record leaves most streams idle, and the third reader has no split.
    produceRecords(1);
    RangelogSource<String> source =
        createBuilder().setSplitCount(2).setWatermarkDelay(Duration.ZERO).build();
    JobClient job = startCountingJob(source, 3, null);

    waitForAllRecords();
    waitUntil("the last timer has fired", () -> lastTimerTimestamp.get() == lastTimestamp.get());
    job.cancel().get();
  }

  @Test
  void hybridSourceIsRefused() {
    RangelogSource<String> part = createBuilder().setBounded(true).build();
    HybridSource<String> source =
        new HybridSource.HybridSourceBuilder<String, CursorEnumerator>()
            .addSource(context -> part, Boundedness.BOUNDED)
            .build();
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.createLocalEnvironment(1);

    assertThatThrownBy(
            () ->
                environment
                    .fromSource(source, WatermarkStrategy.noWatermarks(), "hybrid", Types.STRING)
                    .executeAndCollect(1))
        .hasStackTraceContaining("cannot be part of a HybridSource");
  }

  @Test
  void boundedSourceReturnsExactlyTheRecordsOfItsFilter() throws Exception {
    produceWhileRangesChange(3000);
    RangelogSource<String> source =
        createBuilder()
            .setBounded(true)
            .setConsumerOptions(
                () -> ConsumerOptions.createDefault().withFilter(HeaderFilter.parse("kind=3")))
            .build();

    assertThat(
            createStream(source, 4, null).executeAndCollect(10_000).stream()
                .map(Integer::valueOf)
                .sorted())
        .isEqualTo(IntStream.range(0, 3000).filter(number -> number % 7 == 3).boxed().toList());
  }

  @Test
  void deserializerMayReuseItsElement() throws Exception {
    produceRecords(1);
    RangelogSource<int[]> source =
        RangelogSource.<int[]>createBuilder(
                topic,
                PrimitiveArrayTypeInfo.INT_PRIMITIVE_ARRAY_TYPE_INFO,
                (_, output) -> {
                  for (int[] element = {0}; element[0] < 3; element[0]++) {
                    output.collect(element);
                  }
                })
            .setBootstrap(fixture.getCluster().getBootstrap())
            .setBounded(true)
            .build();

    assertThat(createStream(source, 1, null).executeAndCollect(10))
        .containsExactly(new int[] {0}, new int[] {1}, new int[] {2});
  }

  @Test
  void boundedJobKeepsTheOrderOrRefusesBatchMode() throws Exception {
    produceRecords(10_000);
    RangelogSource<String> source = createBuilder().setBounded(true).build();

    countByKey(createStream(source, 2, null))
        .setRuntimeMode(RuntimeExecutionMode.AUTOMATIC)
        .execute();
    waitForAllRecords();
    assertThatThrownBy(
            countByKey(createStream(source, 2, null)).setRuntimeMode(RuntimeExecutionMode.BATCH)
                ::execute)
        .hasMessageContaining("BATCH");
  }

  /** The adaptive scheduler creates a new enumerator at each restart. */
  @Test
  void globalRestartBeforeFirstCheckpointKeepsTheCursors() throws Exception {
    checkRestartKeepsTheCursors(/* replacesJobManager= */ false, Map.of());
  }

  @Test
  void newJobManagerBeforeFirstCheckpointKeepsTheCursors() throws Exception {
    checkRestartKeepsTheCursors(
        /* replacesJobManager= */ true,
        Map.of(
            "high-availability.type", EmbeddedServicesFactory.class.getName(),
            "high-availability.storageDir", directory.resolve("flink").toUri().toString()));

    assertThat(startCount).hasValue(2);
  }

  private void checkRestartKeepsTheCursors(boolean replacesJobManager, Map<String, String> settings)
      throws Exception {
    produceRecords(10);
    startCount.set(0);
    isFailureRequested.set(true);
    RangelogSource<String> source =
        createBuilder()
            .setBounded(true)
            .setStart(
                () ->
                    startCount.getAndIncrement() == 0
                        ? StartPosition.earliest()
                        : StartPosition.latest())
            .build();
    StreamExecutionEnvironment environment =
        countByKey(
            createStream(source, 1, null)
                .filter(
                    _ -> {
                      if (replacesJobManager) {
                        clearJobManagerMemory();
                      }
                      return true;
                    }));
    environment.configure(Configuration.fromMap(settings));
    environment.configure(Configuration.fromMap(Map.of("jobmanager.scheduler", "Adaptive")));
    environment.getCheckpointConfig().disableCheckpointing();
    environment.execute();

    assertThat(isFailureRequested).isFalse();
    assertThat(countsByKey).hasSize(10);
  }

  @Test
  void latestIsFixedOnceTheFirstTaskHasStarted() throws Exception {
    RangelogSource<String> source =
        createBuilder().setStart(StartPosition::latest).setSplitCount(1).build();
    List<CursorSplit> splits = new ArrayList<>();
    for (boolean startsTask : List.of(false, true, true)) {
      try (var enumerator = source.createEnumerator(createContext(splits))) {
        enumerator.start();
        if (startsTask) {
          enumerator.handleSourceEvent(0, new ReaderStartEvent(directory.toUri().toString()));
        }
      }
      produceRecords(1);
      clearJobManagerMemory();
    }

    assertThat(splits.getLast().cursor()).isEqualTo(splits.getFirst().cursor());
    List<String> values = new ArrayList<>();
    try (var consumer =
        client.createConsumer(
            topic,
            StartPosition.after(splits.getFirst().cursor()),
            ConsumerOptions.createDefault().withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(record -> values.add(new String(record.getValue(), UTF_8)));
      }
    }
    assertThat(values).containsExactlyInAnyOrder("1", "2");
  }

  /** Returns the context of a job with one reader, whose splits go to {@code splits}. */
  @SuppressWarnings("unchecked")
  private static SplitEnumeratorContext<CursorSplit> createContext(List<CursorSplit> splits) {
    ClassLoader loader = RangelogSourceIT.class.getClassLoader();
    Object metricGroup =
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {SplitEnumeratorMetricGroup.class},
            (_, _, _) -> Map.of("<job_id>", "job", "<operator_id>", "source"));
    return (SplitEnumeratorContext<CursorSplit>)
        Proxy.newProxyInstance(
            loader,
            new Class<?>[] {SplitEnumeratorContext.class},
            (_, method, arguments) -> {
              if (method.getName().equals("assignSplits")) {
                splits.addAll(((SplitsAssignment<CursorSplit>) arguments[0]).assignment().get(0));
              }
              return method.getName().equals("metricGroup") ? metricGroup : 1;
            });
  }

  @Test
  void closedClientReleasesItsClassLoader() throws Exception {
    produceRecords(1);
    Path log = directory.resolve("class-loader.log");
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "-cp",
                System.getProperty("java.class.path"),
                ClassLoaderProbe.class.getName(),
                fixture.getCluster().getBootstrap(),
                topic)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void missingTopicFailsJob() {
    topic = "missing";

    assertThatThrownBy(() -> createStream(createBuilder().build(), 1, null).executeAndCollect(1))
        .hasStackTraceContaining("TOPIC_NOT_FOUND");
  }

  private RangelogSource.Builder<String> createBuilder() {
    return RangelogSource.createBuilder(topic, new SimpleStringSchema())
        .setBootstrap(fixture.getCluster().getBootstrap());
  }

  private void produceWhileRangesChange(int recordCount) {
    produceRecords(recordCount);
    for (ForceOperations.Kind kind :
        List.of(ForceOperations.Kind.SPLIT, ForceOperations.Kind.HANDOFF)) {
      client.getAdmin().forceOperations(topic, kind, 2);
    }
  }

  private void produceRecords(int recordCount) {
    try (Producer producer = client.createProducer(topic)) {
      for (int i = 0; i < recordCount; i++, sentCount++) {
        var _ =
            producer.send(
                encodeNumber(sentCount % KEY_COUNT),
                encodeNumber(sentCount),
                List.of(new Header("kind", encodeNumber(sentCount % 7))));
      }
      producer.flush();
    }
  }

  private void waitForAllRecords() throws Exception {
    waitUntil(
        "the job has counted every record",
        () ->
            !violations.isEmpty()
                || countsByKey.values().stream().reduce(0, Integer::sum) == sentCount);
    assertThat(violations).isEmpty();
  }

  private static void waitForCheckpoints() throws Exception {
    long expectedId = lastCheckpointId.get() + 5;
    waitUntil(
        "checkpoint " + expectedId + " is complete", () -> lastCheckpointId.get() >= expectedId);
  }

  private static void clearJobManagerMemory() throws ReflectiveOperationException {
    Field field = InitialCursors.class.getDeclaredField("CURSORS_BY_SOURCE");
    field.setAccessible(true);
    ((Map<?, ?>) field.get(null)).clear();
  }

  private static byte[] encodeNumber(int number) {
    return Integer.toString(number).getBytes(UTF_8);
  }

  private static JobClient startCountingJob(
      RangelogSource<String> source, int parallelism, String savepoint) throws Exception {
    return countByKey(createStream(source, parallelism, savepoint)).executeAsync();
  }

  private static StreamExecutionEnvironment countByKey(DataStream<String> values) {
    values
        .keyBy(value -> Integer.parseInt(value) % KEY_COUNT)
        .process(new SequenceChecker())
        .uid("checker");
    return values.getExecutionEnvironment();
  }

  private static <T> DataStream<T> createStream(
      RangelogSource<T> source, int parallelism, String savepoint) {
    Configuration config =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval", "200ms",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "1",
                "restart-strategy.fixed-delay.delay", "0s",
                "rest.bind-address", "127.0.0.1"));
    if (savepoint != null) {
      config.set(StateRecoveryOptions.SAVEPOINT_PATH, savepoint);
    }
    return StreamExecutionEnvironment.createLocalEnvironment(parallelism, config)
        .fromSource(source, WatermarkStrategy.noWatermarks(), "parcels")
        .uid("source");
  }

  /** Turns on high availability without ZooKeeper. */
  public static final class EmbeddedServicesFactory implements HighAvailabilityServicesFactory {
    @Override
    public HighAvailabilityServices createHAServices(Configuration config, Executor executor) {
      return new EmbeddedHaServices(executor);
    }
  }

  /** Counts each key's records in Flink's state, which a gap or a repeat would contradict. */
  private static final class SequenceChecker extends KeyedProcessFunction<Integer, String, String>
      implements CheckpointListener {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(String value, Context context, Collector<String> output)
        throws Exception {
      if (isFailureRequested.getAndSet(false)) {
        throw new IllegalStateException("injected failure");
      }
      ValueState<Integer> state =
          getRuntimeContext().getState(new ValueStateDescriptor<>("count", Types.INT));
      int count = state.value() == null ? 0 : state.value();
      int expected = count * KEY_COUNT + context.getCurrentKey();
      if (Integer.parseInt(value) != expected) {
        violations.add("expected record " + expected + ", but received " + value);
      }
      if (context.timestamp() <= context.timerService().currentWatermark()) {
        violations.add("record " + value + " is late");
      }
      context.timerService().registerEventTimeTimer(context.timestamp());
      lastTimestamp.accumulateAndGet(context.timestamp(), Math::max);
      state.update(count + 1);
      countsByKey.put(context.getCurrentKey(), count + 1);
    }

    @Override
    public void onTimer(long timestamp, OnTimerContext context, Collector<String> output) {
      lastTimerTimestamp.accumulateAndGet(timestamp, Math::max);
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      lastCheckpointId.set(checkpointId);
    }
  }
}
