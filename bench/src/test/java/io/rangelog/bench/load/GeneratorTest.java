package io.rangelog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangelog.bench.check.Stamp;
import io.rangelog.bench.scenario.KeyHeader;
import io.rangelog.bench.scenario.KeySpec;
import io.rangelog.bench.scenario.LoadSpec;
import io.rangelog.bench.scenario.LoadSpec.Arrivals;
import io.rangelog.bench.scenario.LoadSpec.Burst;
import io.rangelog.bench.scenario.LoadSpec.RatePoint;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.bench.scenario.TopicSpec.ValueFormat;
import io.rangelog.client.ForwardingMode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

class GeneratorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @ParameterizedTest
  @EnumSource
  void followsRateCurveAndBurstsAndRepeatsWithSeed(Arrivals arrivals) {
    LoadSpec load =
        new LoadSpec(
            List.of(
                new RatePoint(Duration.ofSeconds(1), 0),
                new RatePoint(Duration.ofSeconds(3), 80_000),
                new RatePoint(Duration.ofSeconds(3), 20_000)),
            List.of(
                new Burst(Duration.ofSeconds(4), Duration.ofMillis(500), Duration.ofSeconds(2), 3)),
            arrivals,
            2,
            2,
            2,
            Duration.ofSeconds(1),
            /* sendBufferBytes= */ 1 << 20,
            /* dropsBacklog= */ false,
            /* alwaysLinger= */ false,
            ForwardingMode.LINK_PER_RACK);
    long[] times = drawTimes(load);

    assertThat(times).isSorted().isEqualTo(drawTimes(load));
    long[] expectedPerSecond = {0, 10_000, 30_000, 10_000, 20_000, 10_000, 20_000, 0};
    for (int i = 0; i < expectedPerSecond.length; i++) {
      int second = i;
      assertThat(LongStream.of(times).filter(time -> time / SECOND_NANOS == second).count())
          .isCloseTo(expectedPerSecond[i], withinPercentage(3));
    }
  }

  @Test
  void drawsZipfRanksInProportion() {
    WeightedChoice zipf = WeightedChoice.createZipf(1000, 1);
    SplittableRandom random = new SplittableRandom(1);
    int[] counts = new int[1000];
    for (int i = 0; i < 500_000; i++) {
      counts[zipf.drawIndex(random)]++;
    }

    assertThat(counts[0]).isCloseTo((int) (500_000 / 7.485), withinPercentage(2));
    assertThat(counts[9]).isCloseTo(counts[0] / 10, withinPercentage(5));
  }

  @Test
  void neverGivesKeyTheStateOfAnotherKey() {
    for (KeySpec spec :
        List.of(
            new KeySpec.SlidingWindow(1, 10, 2),
            new KeySpec.Zipf(1, 100, 1),
            new KeySpec.Sequential(1),
            new KeySpec.Constant(1))) {
      KeySource source =
          KeySource.create(spec, 1, 3, zipf -> WeightedChoice.createZipf(zipf.keyCount(), 1));
      SplittableRandom random = new SplittableRandom(1);
      Map<Long, Long> model = new HashMap<>();
      for (long state = 1; state < 5000; state++) {
        long keyNumber = source.drawKeyNumber(random);
        assertThat(source.getState(keyNumber)).isEqualTo(model.getOrDefault(keyNumber, 0L));
        source.setState(keyNumber, state);
        model.put(keyNumber, state);
      }
    }
  }

  @Test
  void buildsParcelEventThatIsValidJsonAfterStamping() {
    List<TopicSpec.ValueSize> sizes = List.of(new TopicSpec.ValueSize(1, 32, 32));
    PayloadFactory payloads =
        new PayloadFactory(
            new TopicSpec(
                "t",
                "t",
                1,
                null,
                null,
                true,
                null,
                null,
                true,
                null,
                false,
                KeyHeader.ABSENT,
                List.of(),
                16,
                ValueFormat.PARCEL_JSON,
                sizes));
    byte[] key = payloads.buildKey(1, 4711);
    byte[] value = payloads.buildValue(0, new SplittableRandom(1));
    new Stamp(ValueFormat.PARCEL_JSON).write(key, value);

    assertThat(JsonMapper.shared().readTree(value).get("parcelId").stringValue())
        .isEqualTo("PB00000000004711");
  }

  private static long[] drawTimes(LoadSpec load) {
    ArrivalSchedule schedule =
        new ArrivalSchedule(load, load.threadCount(), 7 * SECOND_NANOS, new SplittableRandom(1));
    return LongStream.generate(schedule::drawNextNanos)
        .takeWhile(time -> time != ArrivalSchedule.END)
        .toArray();
  }
}
