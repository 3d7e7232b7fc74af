package io.rangelog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeaderIndexTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void randomFiltersMatchTheSameRecordsAsAScan() {
    List<RecordView> records = Stream.generate(this::drawRecord).limit(500).toList();
    HeaderIndex index = new HeaderIndex(records.size());
    int matchCount = 0;

    for (int filterIndex = 0; filterIndex < 1000; filterIndex++) {
      HeaderFilter filter =
          HeaderFilter.parseConditions(
              Stream.generate(this::drawCondition).limit(random.nextInt(3)).toList());
      int[] expected =
          IntStream.range(0, records.size())
              .filter(recordIndex -> filter.matchesRecord(records.get(recordIndex)))
              .toArray();

      assertThat(index.findMatches(filter, records::get).stream().toArray()).isEqualTo(expected);
      matchCount += filter.matchesAll() ? 0 : expected.length;
    }
    assertThat(matchCount).isGreaterThan(10_000);
  }

  @Test
  void filtersOnOneNameReadEachRecordOnce() {
    List<RecordView> records =
        IntStream.range(0, 1970)
            .mapToObj(i -> createRecord(List.of(Map.entry("depot", Integer.toString(i % 197)))))
            .toList();
    HeaderIndex index = new HeaderIndex(records.size());
    AtomicInteger readCount = new AtomicInteger();

    for (int depot = 0; depot < 197; depot++) {
      assertThat(
              index
                  .findMatches(
                      HeaderFilter.parse("depot=" + depot),
                      recordIndex -> {
                        readCount.incrementAndGet();
                        return records.get(recordIndex);
                      })
                  .cardinality())
          .isEqualTo(10);
    }

    assertThat(readCount).hasValue(records.size());
    assertThat(index.getHeapBytes()).isBetween(4L * records.size(), 6L * records.size());
  }

  /** A record may repeat a name, and a value may be empty. */
  private RecordView drawRecord() {
    return createRecord(
        Stream.generate(() -> Map.entry(drawName(), drawValue(0)))
            .limit(random.nextInt(5))
            .toList());
  }

  private String drawCondition() {
    return drawName()
        + "="
        + Stream.generate(() -> random.nextBoolean() ? drawValue(1) : drawValue(0) + "*")
            .limit(random.nextInt(1, 4))
            .collect(Collectors.joining(","));
  }

  private String drawName() {
    return "name" + random.nextInt(3);
  }

  private String drawValue(int minLength) {
    return random
        .ints(random.nextInt(minLength, 4), 0, 3)
        .mapToObj(List.of("a", "b", "é")::get)
        .collect(Collectors.joining());
  }

  private static RecordView createRecord(List<Map.Entry<String, String>> headers) {
    WireWriter writer = new WireWriter();
    RecordView.write(
        writer,
        new byte[1],
        new byte[1],
        HeaderCodec.encode(headers, Map.Entry::getKey, each -> each.getValue().getBytes(UTF_8)));
    RecordView record = new RecordView();
    record.read(new WireReader(writer.toByteArray()));
    return record;
  }
}
