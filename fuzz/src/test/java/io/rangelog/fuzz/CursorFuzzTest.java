package io.rangelog.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.cursor.TopicHistory;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class CursorFuzzTest {
  static Stream<byte[]> createSeeds() {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL.getLowerHalf(), 1L << 60);
    positions.put(new HashInterval(-1000, -7), 5L);
    byte[] bytes = CursorCodec.encode(new TopicCursor(1, 2, positions, Timeline.INITIAL));
    Timeline timeline = Timeline.INITIAL.withHistory(new TopicHistory(3, List.of()));
    return Stream.of(
        bytes,
        CursorCodec.encode(new TopicCursor(1, 2, positions, timeline)),
        Cursor.parse(bytes).encode().getBytes(UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void parseCursor(byte[] input) {
    byte[] corrected = input.clone();
    Checksums.correctCursor(corrected);
    String correctedText = Base64.getUrlEncoder().withoutPadding().encodeToString(corrected);
    checkCursor(input, () -> Cursor.parse(input));
    checkCursor(input, () -> Cursor.parse(new String(input, UTF_8)));
    checkCursor(input, () -> Cursor.parse(corrected));
    checkCursor(input, () -> Cursor.parse(correctedText));
  }

  static Stream<byte[]> createTimelineSeeds() {
    return Stream.of(
        Timeline.INITIAL
            .addFork(new Timeline.Fork(1, 50))
            .withHistory(TopicHistory.INITIAL.addCut(3, IntervalSet.ALL, 70))
            .toBytes()
            .toByteArray());
  }

  @MethodSource("createTimelineSeeds")
  @FuzzTest
  void parseTimeline(byte[] input) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, 100L);
    ParserCheck.checkParser(
        input,
        () -> {
          Timeline timeline = Timeline.fromBytes(ByteString.copyFrom(input));
          ParserCheck.checkAccepted(
              () ->
                  assertThat(timeline.rebasePositions(positionMap, Timeline.INITIAL).getEntries())
                      .allMatch(entry -> 0 <= entry.value() && entry.value() <= 100));
        });
  }

  private static void checkCursor(byte[] input, Supplier<Cursor> parser) {
    ParserCheck.checkParser(input, () -> ParserCheck.checkAccepted(() -> parseAndUse(parser)));
  }

  private static void parseAndUse(Supplier<Cursor> parser) {
    Cursor cursor;
    try {
      cursor = parser.get();
    } catch (RangelogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.CURSOR_DAMAGED);
      return;
    }
    assertThat(Cursor.parse(cursor.encode())).isEqualTo(cursor);
    List<HashInterval> keys = CursorCodec.decode(cursor.toBytes()).getIntervals().getIntervals();
    if (keys.getFirst().first() != keys.getLast().last()) {
      List<Cursor> slices = cursor.split(2);
      assertThat(slices.getFirst().merge(slices.getLast())).isEqualTo(cursor);
    }
  }
}
