package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.archive.BackupStore.PointKey;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSelectionTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "steady clock,           1000 1003 1006,                  1004, 1003 1000",
    "before all points,      1000 1003,                       999,  ''",
    "brief backward step,    1000 1003 1006 9 12 1015,        1004, 1003 1000",
    "after a backward step,  1000 1003 9 12 1012 1015,        1013, 1012 12 9 1003 1000",
    "brief forward step,     1000 9003 9006 1109 1112,        1110, 1109 1000",
    "corrected fast clock,   2000 2003 1006 1999 2005,        2001, 1999 1006 2000",
    "lost after correction,  2000 2003 1006 1009,             1010, 1009 1006",
    "lost after a fast step, 1000 9003 1006 1009,             1010, 1009 1006 1000",
    "lost while set back,    2000 2003 1006 1009,             2001, 2000",
    "during a backward step, 1000 1003 9 12 15 1018,          1010, 1003 1000",
    "late in that step,      1000 1003 9 12 15 1018,          1016, 12 9 1003 1000",
    "short lasting step,     1000 1003 1006 999 1002 1005,    1004, 1003 1000",
    "after that step,        1000 1003 1006 999 1007 1010,    1008, 1007 999 1006 1003 1000",
    "outage after a step,    5000 5003 1006 1009 1500,        1200, 1009 1006",
  })
  void selectionStartsAtThePointBeforeTheTime(
      String name, String writtenSeconds, long maxSeconds, String expectedSeconds) {
    List<String> keys =
        TimeSelection.selectPoints(
                createPoints(writtenSeconds), TimeUnit.SECONDS.toNanos(maxSeconds))
            .map(PointKey::key)
            .toList();

    assertThat(String.join(" ", keys)).as(name).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "steady clock,        1000 1003 1006,                1004, ''",
    "brief backward step, 1000 1003 1006 9 12 1015,      1004, ''",
    "brief forward step,  1000 9003 9006 1109 1112,      1110, ''",
    "short lasting step,  1000 1003 1006 999 1002 1005,  1004, ''",
    "lost while set back, 2000 2003 1006 1009,           2001, ''",
    "after both passes,   2000 2003 1006 1999 2069 2072, 2070, ''",
    "just before a step,  2000 2003 1006 1999 2005 2008, 2006, 2003 2000",
    "two passes,          1997 2000 2003 1006 1999 2005, 2001, 2003 2000 1997",
  })
  void earlierOccurrenceNeedsALastingBackwardStep(
      String name, String writtenSeconds, long maxSeconds, String expectedSeconds) {
    List<PointKey> points =
        TimeSelection.findEarlierOccurrence(
                createPoints(writtenSeconds), TimeUnit.SECONDS.toNanos(maxSeconds))
            .orElse(List.of());

    assertThat(String.join(" ", points.stream().map(PointKey::key).toList()))
        .as(name)
        .isEqualTo(expectedSeconds);
  }

  /** The point "2000" was written at 1000 if the step has corrected a fast clock. */
  @Test
  void pointBeforeABackwardStepHasATimeThatHoldsForBothClocks() {
    List<PointKey> points = createPoints("2000 2003 1006 1009");

    assertThat(
            TimeSelection.selectPoints(points, TimeUnit.SECONDS.toNanos(2001))
                .findFirst()
                .orElseThrow()
                .timeNanos())
        .isBetween(TimeUnit.SECONDS.toNanos(900), TimeUnit.SECONDS.toNanos(1000));
  }

  @Test
  void selectionSkipsABackwardStepOfLessThanAMinute() {
    List<PointKey> points = createPoints("1000 1003 1006 979 982 1015");

    assertThat(TimeSelection.selectPoints(points, TimeUnit.SECONDS.toNanos(1004)).findFirst())
        .map(PointKey::key)
        .contains("1003");
  }

  /** Returns the latest written first. */
  private static List<PointKey> createPoints(String writtenSeconds) {
    return Arrays.stream(writtenSeconds.split(" "))
        .map(seconds -> new PointKey(seconds, TimeUnit.SECONDS.toNanos(Long.parseLong(seconds))))
        .toList()
        .reversed();
  }
}
