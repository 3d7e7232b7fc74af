package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final long TIMEOUT_NANOS = 4 * DataPlaneConfig.TICK_NANOS;

  private final Map<Long, ReadQueue.PendingRead> startedReadsByPosition = new LinkedHashMap<>();
  private final List<Long> timedOutPositions = new ArrayList<>();
  private boolean hasCachedWork = true;
  private long cachedThroughPosition;
  private final ReadQueue queue =
      new ReadQueue(/* maxReadCountPerStream= */ 1, () -> hasCachedWork);

  @Test
  void idleLoopReadsTheLowestPositionOfEachStream() {
    submitReads(1, 30, 10, 20);
    submitReads(2, 50, 40);
    assertThat(startedReadsByPosition).isEmpty();

    hasCachedWork = false;
    queue.startReads();

    assertThat(startedReadsByPosition.keySet()).containsExactly(10L, 40L);
  }

  @Test
  void busyLoopReadsOnlyBelowThePositionsThatItSends() {
    IntStream.range(0, 100).forEach(_ -> queue.addHit(20));

    submitReads(1, 30);
    submitReads(2, 10);

    assertThat(startedReadsByPosition.keySet()).containsExactly(10L);
  }

  @Test
  void busyLoopStartsTheOldestReadAtEachTickAndThenThoseThatItHasCached() {
    submitReads(1, 10, 30, 12, 11);

    queue.onTick(TIMEOUT_NANOS);
    cachedThroughPosition = 20;
    queue.finishRead(Objects.requireNonNull(startedReadsByPosition.get(10L)), () -> {});

    assertThat(startedReadsByPosition.keySet()).containsExactly(10L, 11L, 12L);
    assertThat(timedOutPositions).isEmpty();
  }

  @Test
  void hungReadTimesOutTheWaitingReadsOfItsStreamOnly() {
    submitReads(1, 1, 2, 3, 4, 5, 6, 7, 8);
    submitReads(2, 9, 10);

    IntStream.range(0, 6).forEach(_ -> queue.onTick(TIMEOUT_NANOS));

    assertThat(timedOutPositions).containsExactly(1L, 6L, 7L, 8L);
  }

  private void submitReads(long streamId, long... positions) {
    for (long position : positions) {
      queue.submitRead(
          streamId,
          position,
          () -> position < cachedThroughPosition,
          read -> startedReadsByPosition.put(position, read),
          () -> timedOutPositions.add(position));
    }
  }
}
