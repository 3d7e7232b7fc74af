package io.rangelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work for an event depends on the records that it affects, and on nothing else. */
class EventCostTest {
  private static final ClassLoader LOADER = new FieldReadCounter();
  private static final int RECORD_COUNT = 4000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "acknowledgement",
        "rejection",
        "handoff",
        "reconnect",
        "restart",
        "timeout",
        "restarted timeout"
      })
  void tenTimesTheBacklogAddsNoWork(String event) throws ReflectiveOperationException {
    assertSimilarCount(countReads(event, 10 * RECORD_COUNT, 0), countReads(event, RECORD_COUNT, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"acknowledgement", "rejection", "handoff", "reconnect", "timeout"})
  void idleTopicsAddNoWork(String event) throws ReflectiveOperationException {
    assertSimilarCount(countReads(event, RECORD_COUNT, 500), countReads(event, RECORD_COUNT, 0));
  }

  @Test
  void newBoundariesCostTheLogarithmOfTheirCountPerRecord() throws ReflectiveOperationException {
    assertThat(countReads("256 handoffs", 10 * RECORD_COUNT, 0))
        .isLessThan(3 * countReads("16 handoffs", 10 * RECORD_COUNT, 0));
  }

  private static void assertSimilarCount(long readCount, long referenceCount) {
    assertThat(readCount).isPositive().isLessThan(referenceCount * 5 / 4);
  }

  @SuppressWarnings("unchecked") // The copy of the scenario implements the same interface.
  private static long countReads(String event, int recordCount, int idleTopicCount)
      throws ReflectiveOperationException {
    Object scenario =
        LOADER
            .loadClass(EventCostScenario.class.getName())
            .getConstructor(int.class, int.class)
            .newInstance(recordCount, idleTopicCount);
    return ((ToLongFunction<String>) scenario).applyAsLong(event);
  }
}
