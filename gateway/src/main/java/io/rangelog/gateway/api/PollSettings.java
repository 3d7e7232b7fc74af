package io.rangelog.gateway.api;

import io.rangelog.gateway.http.Request;
import java.time.Duration;

/** The parameters that all ways of consuming share. */
record PollSettings(
    Duration timeout,
    int maxRecordCount,
    int maxBytes,
    boolean includeAppendTime,
    boolean embedJsonValues) {
  /** Also the interval between the heartbeats of an idle event stream. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(60);

  private static final long DEFAULT_MAX_BYTES = 256 << 10;

  static PollSettings readRequest(Request request, Duration minTimeout) {
    return new PollSettings(
        request.getDuration("timeout", DEFAULT_TIMEOUT, minTimeout, MAX_TIMEOUT),
        (int) request.getLong("maxRecords", Integer.MAX_VALUE, 1, Integer.MAX_VALUE),
        (int)
            request.getLong(
                "maxBytes", DEFAULT_MAX_BYTES, DEFAULT_MAX_BYTES / 16, DEFAULT_MAX_BYTES * 16),
        request.getBoolean("appendTime"),
        request.getBoolean("valueJson"));
  }

  /** Half of a consumer's limit is for fetched records, which is then two responses. */
  long getPrefetchBytes() {
    return 4L * maxBytes;
  }

  PollSettings withMinTimeout(Duration minTimeout) {
    return timeout.compareTo(minTimeout) >= 0
        ? this
        : new PollSettings(
            minTimeout, maxRecordCount, maxBytes, includeAppendTime, embedJsonValues);
  }
}
