package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.archive.BackupStore.PointKey;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
    "lost after correction,  2000 2003 1006 1009,             2001, 1009 1006 2000",
  })
  void selectionStartsAtThePointBeforeTheTime(
      String name, String writtenSeconds, long maxSeconds, String expectedSeconds) {
    List<PointKey> points =
        Arrays.stream(writtenSeconds.split(" "))
            .map(
                seconds -> new PointKey(seconds, TimeUnit.SECONDS.toNanos(Long.parseLong(seconds))))
            .toList();

    List<String> keys =
        TimeSelection.selectPoints(points.reversed(), TimeUnit.SECONDS.toNanos(maxSeconds))
            .map(PointKey::key)
            .toList();

    assertThat(String.join(" ", keys)).as(name).isEqualTo(expectedSeconds);
  }
}
