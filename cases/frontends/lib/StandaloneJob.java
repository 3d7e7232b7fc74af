import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.StartPosition;
import io.rangelog.flink.RangelogSource;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;

/**
 * A job for a session cluster. It checks in keyed state that the values of each key are 0, 1, 2 and
 * so on, and prints COUNT, GAP, REGRESSION and LATE lines. Its arguments are NAME=VALUE.
 */
public final class StandaloneJob {
  public static void main(String[] arguments) throws Exception {
    Map<String, String> options = new HashMap<>();
    for (String argument : arguments) {
      options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]);
    }
    String bootstrap = options.get("bootstrap");
    String caPath = options.get("caPath");
    String token = options.get("token");
    RangelogSource.Builder<Tuple2<String, Long>> builder =
        RangelogSource.<Tuple2<String, Long>>createBuilder(
                options.getOrDefault("topic", "parcels"),
                Types.TUPLE(Types.STRING, Types.LONG),
                (record, collector) ->
                    collector.collect(
                        Tuple2.of(
                            new String(record.getKey(), StandardCharsets.UTF_8),
                            Long.parseLong(
                                new String(record.getValue(), StandardCharsets.UTF_8).strip()))))
            .setClientConfig(
                () ->
                    caPath == null
                        ? ClientConfig.createDefault(bootstrap)
                        : ClientConfig.createBuilder(bootstrap)
                            .setSecurity(ClientSecurity.createTls(Path.of(caPath)).withToken(token))
                            .build())
            .setBounded(options.containsKey("bounded"));
    if (options.containsKey("latest")) {
      builder.setStart(StartPosition::latest);
    }
    if (options.containsKey("splitCount")) {
      builder.setSplitCount(Integer.parseInt(options.get("splitCount")));
    }
    if (options.containsKey("watermarks")) {
      builder.setWatermarkDelay(Duration.ZERO);
    }
    WatermarkStrategy<Tuple2<String, Long>> strategy = WatermarkStrategy.noWatermarks();
    if (options.containsKey("alignment")) {
      strategy =
          strategy.withWatermarkAlignment(
              "parcels", Duration.ofSeconds(Long.parseLong(options.get("alignment"))));
    }
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
    SingleOutputStreamOperator<Tuple2<String, Long>> source =
        options.containsKey("generated")
            ? environment
                .fromSequence(0, 49)
                .map(
                    index -> Tuple2.of("parcel-" + index, 0L),
                    Types.TUPLE(Types.STRING, Types.LONG))
            : environment.fromSource(builder.build(), strategy, "source");
    source
        .uid("source")
        .keyBy(element -> element.f0, Types.STRING)
        .process(new SequenceChecker(Long.parseLong(options.getOrDefault("reportInterval", "1"))))
        .uid("checker")
        .sinkTo(new DiscardingSink<>());
    environment.execute();
  }

  private static final class SequenceChecker
      extends KeyedProcessFunction<String, Tuple2<String, Long>, String> {
    private final long reportInterval;
    private transient ValueState<Long> elementCount;

    SequenceChecker(long reportInterval) {
      this.reportInterval = reportInterval;
    }

    @Override
    public void open(OpenContext context) {
      elementCount = getRuntimeContext().getState(new ValueStateDescriptor<>("count", Types.LONG));
    }

    @Override
    public void processElement(
        Tuple2<String, Long> element, Context context, Collector<String> output) throws Exception {
      long count = elementCount.value() == null ? 0 : elementCount.value();
      if (element.f1 != count) {
        System.out.println(
            (element.f1 > count ? "GAP " : "REGRESSION ")
                + element
                + " after "
                + count
                + " elements");
      }
      if (context.timestamp() != null
          && context.timestamp() <= context.timerService().currentWatermark()) {
        System.out.println("LATE " + element);
      }
      elementCount.update(count + 1);
      if ((count + 1) % reportInterval == 0) {
        System.out.println("COUNT " + element.f0 + " " + (count + 1));
      }
    }
  }
}
