import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.flink.RangelogSource;
import io.rangelog.flink.RecordDeserializer;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ExceptionUtils;

/**
 * A Flink job that checks, in keyed state, that the values of each key are 0, 1, 2 and so on. A
 * record's value is a comma-separated list of such numbers, each of which becomes one element.
 *
 * <p>Arguments are NAME=VALUE. A name with a dot is a setting of Flink. Standard input takes the
 * commands "fail", "savepoint DIRECTORY" and "cancel".
 */
public final class CheckedJob {
  private static final AtomicBoolean IS_FAILURE_REQUESTED = new AtomicBoolean();

  public static void main(String[] arguments) throws Exception {
    Map<String, String> options = new HashMap<>();
    Configuration config = new Configuration();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts[0].contains(".")) {
        config.setString(parts[0], parts[1]);
      } else {
        options.put(parts[0], parts[1]);
      }
    }
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(
            Integer.parseInt(options.getOrDefault("parallelism", "1")), config);
    environment
        .fromSource(createSource(options), WatermarkStrategy.noWatermarks(), "source")
        .uid("source")
        .keyBy(element -> element.f0, Types.STRING)
        .process(
            new SequenceChecker(
                Long.parseLong(options.getOrDefault("delayMicros", "0")),
                Long.parseLong(options.getOrDefault("reportInterval", "1"))))
        .uid("checker")
        .sinkTo(new DiscardingSink<>());
    JobClient job = environment.executeAsync();
    Thread commandThread = new Thread(() -> executeCommands(job));
    commandThread.setDaemon(true);
    commandThread.start();
    try {
      job.getJobExecutionResult().get();
      System.out.println("FINISHED");
    } catch (Exception e) {
      System.out.println("FAILED " + ExceptionUtils.stringifyException(e).replace('\n', ' '));
    }
    Thread.sleep(500);
    System.exit(0);
  }

  private static RangelogSource<Tuple2<String, Long>> createSource(Map<String, String> options) {
    String bootstrap = options.get("bootstrap");
    String caPath = options.get("caPath");
    String token = options.get("token");
    boolean startsAtLatest = "latest".equals(options.get("start"));
    boolean usesCompression = Boolean.parseBoolean(options.get("compression"));
    RangelogSource.Builder<Tuple2<String, Long>> builder =
        RangelogSource.createBuilder(
                options.getOrDefault("topic", "parcels"),
                Types.<Tuple2<String, Long>>TUPLE(Types.STRING, Types.LONG),
                createDeserializer(Boolean.parseBoolean(options.get("reuseElement"))))
            .setClientConfig(
                () ->
                    caPath == null
                        ? ClientConfig.createDefault(bootstrap)
                        : ClientConfig.createBuilder(bootstrap)
                            .setSecurity(ClientSecurity.createTls(Path.of(caPath)).withToken(token))
                            .build())
            .setStart(() -> startsAtLatest ? StartPosition.latest() : StartPosition.earliest())
            .setConsumerOptions(
                () -> ConsumerOptions.createDefault().withCompression(usesCompression))
            .setBounded(Boolean.parseBoolean(options.get("bounded")))
            .setSplitCount(Integer.parseInt(options.getOrDefault("splitCount", "720")))
            .setContinueAfterDataLoss(Boolean.parseBoolean(options.get("continueAfterDataLoss")));
    if (Boolean.parseBoolean(options.get("watermarks"))) {
      builder.setWatermarkDelay(Duration.ZERO);
    }
    return builder.build();
  }

  private static RecordDeserializer<Tuple2<String, Long>> createDeserializer(
      boolean reusesElement) {
    return (record, collector) -> {
      Tuple2<String, Long> sharedElement = new Tuple2<>();
      for (String number : new String(record.getValue(), StandardCharsets.UTF_8).split(",")) {
        Tuple2<String, Long> element = reusesElement ? sharedElement : new Tuple2<>();
        element.setFields(
            new String(record.getKey(), StandardCharsets.UTF_8), Long.parseLong(number.strip()));
        collector.collect(element);
      }
    };
  }

  private static void executeCommands(JobClient job) {
    try (BufferedReader input = new BufferedReader(new InputStreamReader(System.in))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ");
        try {
          switch (words[0]) {
            case "fail" -> IS_FAILURE_REQUESTED.set(true);
            case "cancel" -> job.cancel().get();
            case "savepoint" ->
                System.out.println(
                    "SAVEPOINT "
                        + job.triggerSavepoint(words[1], SavepointFormatType.CANONICAL).get());
            default -> throw new IllegalArgumentException("unknown command " + words[0]);
          }
        } catch (Exception e) {
          System.out.println("COMMAND_FAILED " + line + ": " + e);
        }
      }
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  private static final class SequenceChecker
      extends KeyedProcessFunction<String, Tuple2<String, Long>, String> {
    private final long delayMicros;
    private final long reportInterval;

    /** The highest value of the key, and the count of its elements. */
    private transient ValueState<Tuple2<Long, Long>> progress;

    SequenceChecker(long delayMicros, long reportInterval) {
      this.delayMicros = delayMicros;
      this.reportInterval = reportInterval;
    }

    @Override
    public void open(OpenContext context) {
      progress =
          getRuntimeContext()
              .getState(
                  new ValueStateDescriptor<>("progress", Types.TUPLE(Types.LONG, Types.LONG)));
      System.out.println("OPENED " + getRuntimeContext().getTaskInfo().getIndexOfThisSubtask());
    }

    @Override
    public void processElement(
        Tuple2<String, Long> element, Context context, Collector<String> output) throws Exception {
      if (IS_FAILURE_REQUESTED.getAndSet(false)) {
        System.out.println("INJECTED");
        throw new IllegalStateException("injected task failure");
      }
      Tuple2<Long, Long> previous =
          progress.value() == null ? Tuple2.of(-1L, 0L) : progress.value();
      if (element.f1 != previous.f0 + 1) {
        String kind = element.f1 > previous.f0 ? "GAP" : "REGRESSION";
        System.out.printf("%s %s %d after %d%n", kind, element.f0, element.f1, previous.f0);
      }
      if (context.timestamp() <= context.timerService().currentWatermark()) {
        System.out.printf("LATE %s %d%n", element.f0, element.f1);
      }
      progress.update(Tuple2.of(Math.max(previous.f0, element.f1), previous.f1 + 1));
      if ((previous.f1 + 1) % reportInterval == 0) {
        System.out.printf("COUNT %s %d %d%n", element.f0, previous.f1 + 1, element.f1);
      }
      if (element.f1 == 0 || (previous.f1 + 1) % reportInterval == 0) {
        context.timerService().registerEventTimeTimer(context.timestamp());
      }
      if (delayMicros > 0) {
        LockSupport.parkNanos(delayMicros * 1000);
      }
    }

    @Override
    public void onTimer(long timestamp, OnTimerContext context, Collector<String> output)
        throws Exception {
      System.out.printf("TIMER %s %d%n", context.getCurrentKey(), progress.value().f1);
    }
  }
}
