package io.rangelog.bench.group;

import io.rangelog.bench.measure.RangeMonitor.TimedSeal;
import io.rangelog.bench.measure.Timeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests to the coordinator, and its replies. */
final class GroupBenchMessages {
  static final int VERSION = 3;

  private GroupBenchMessages() {}

  /** The first request; {@code scenario} is the JSON after all overrides. */
  record Join(int version, int index, int count, String scenario) {}

  /** The reply to {@link Join}, with a {@code refusal} if it does not match the run. */
  record Admission(String topicSuffix, @Nullable String refusal) {}

  /**
   * A process's periodic request.
   *
   * @param sealCount the seals that it has received
   * @param awaitedRound the round whose contributions it lacks, or -1
   * @param contribution its value for that round as JSON, sent once
   * @param isLast gets no reply, because generator 0 may exit as soon as it has this status
   */
  record Status(
      List<Timeline.Sample> samples,
      long violationCount,
      int sealCount,
      int awaitedRound,
      @Nullable String contribution,
      boolean isLast) {}

  /** The reply to a status, with the others' contributions if the awaited round is complete. */
  record Update(List<TimedSeal> seals, boolean isStopped, @Nullable List<String> contributions) {}
}
