package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GroupRequest;

/**
 * Keeps a worker from raising the {@link GenerationCounter} to where a restored shard could not
 * follow. Under a fixed bound, a report just below it would put all later generations above it.
 * This bound therefore rises with the wall clock, and faster than any shard issues generations.
 */
final class ReportedGenerations {
  /** Exceeds every generation that a shard issues without a forged report. */
  private static final long MIN_BOUND = 1L << 61;

  private static final int BITS_PER_MILLISECOND = 18;
  private static final long MAX_CLOCK_MILLIS = 1L << 42;

  private ReportedGenerations() {}

  /** Returns {@code request} without a {@code max_seen_generation} that no shard has issued. */
  static ControlRequest removeForgedReport(
      ControlRequest request, long lastGeneration, long wallClockMillis) {
    long bound =
        Math.max(
            lastGeneration,
            MIN_BOUND + (Math.clamp(wallClockMillis, 0, MAX_CLOCK_MILLIS) << BITS_PER_MILLISECOND));
    GroupRequest body = request.getGroupRequest();
    if (Math.max(body.getJoin().getMaxSeenGeneration(), body.getHeartbeat().getMaxSeenGeneration())
        <= bound) {
      return request;
    }
    ControlRequest.Builder filtered = request.toBuilder();
    if (body.hasJoin()) {
      filtered.getGroupRequestBuilder().getJoinBuilder().clearMaxSeenGeneration();
    } else {
      filtered.getGroupRequestBuilder().getHeartbeatBuilder().clearMaxSeenGeneration();
    }
    return filtered.build();
  }
}
