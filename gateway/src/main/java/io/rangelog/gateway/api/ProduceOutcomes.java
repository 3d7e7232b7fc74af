package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.SendException;
import io.rangelog.client.SendResult;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Response;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The outcome of each line of one produce request. Thread-safe. */
final class ProduceOutcomes {
  /** Tells a caller that the request's duration, or its refusal, is due to the token's quota. */
  static final String THROTTLED_FIELD = "throttled";

  private record Cause(ErrorCode code, SendException.Outcome outcome) {}

  private record Failure(SendException firstException, BitSet lineNumbers) {}

  private final long topicId;
  private final int lineCount;
  private final long sendSeconds;
  private final CountDownLatch pendingLines;
  private final BitSet duplicateLineNumbers = new BitSet(0);
  private final Map<Cause, Failure> failures = new LinkedHashMap<>();

  /** {@code sendSeconds} is the time that the response offers, or 0. */
  ProduceOutcomes(long topicId, int lineCount, long sendSeconds) {
    this.sendSeconds = sendSeconds;
    this.topicId = topicId;
    this.lineCount = lineCount;
    this.pendingLines = new CountDownLatch(lineCount);
  }

  void recordOutcome(int lineNumber, @Nullable SendResult result, @Nullable Throwable error) {
    if (result != SendResult.APPENDED) {
      recordExceptionalOutcome(lineNumber, error);
    }
    pendingLines.countDown();
  }

  /** Returns whether every line has its outcome. */
  boolean waitForOutcomes(Duration timeout) throws InterruptedException {
    return pendingLines.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  synchronized List<ErrorCode> getFailureCodes() {
    return failures.keySet().stream().map(Cause::code).toList();
  }

  /** The status is 200 only if every line is stored, and else that of the first failed line. */
  synchronized Response createResponse(boolean wasThrottled) {
    List<Failure> sortedFailures =
        failures.values().stream()
            .sorted(Comparator.comparingInt(failure -> failure.lineNumbers().nextSetBit(0)))
            .toList();
    HttpResponseStatus status = HttpResponseStatus.OK;
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    if (!sortedFailures.isEmpty()) {
      HttpException error = ApiErrors.convertException(sortedFailures.getFirst().firstException());
      status = error.getStatus();
      report = error.toJson();
    }
    int duplicateCount = duplicateLineNumbers.cardinality();
    int failedCount =
        sortedFailures.stream().mapToInt(failure -> failure.lineNumbers().cardinality()).sum();
    report
        .put("topicId", InstanceIds.formatTopicId(topicId))
        .put("appended", lineCount - duplicateCount - failedCount)
        .put("duplicates", duplicateCount)
        .put("failed", failedCount)
        .putPOJO("duplicateLines", duplicateLineNumbers.stream().toArray());
    if (sendSeconds != 0) {
      report.put(
          "sendTime", CheckedNumbers.formatNumber(InstanceIds.formatTopicId(topicId), sendSeconds));
    }
    if (wasThrottled) {
      report.put(THROTTLED_FIELD, true);
    }
    ArrayNode rows = report.putArray("failures");
    for (Failure failure : sortedFailures) {
      rows.add(
          ApiErrors.convertException(failure.firstException())
              .toJson()
              .put("outcome", failure.firstException().getOutcome().name())
              .putPOJO("lines", failure.lineNumbers().stream().toArray()));
    }
    return Response.createJson(status, report);
  }

  private synchronized void recordExceptionalOutcome(int lineNumber, @Nullable Throwable error) {
    if (error == null) {
      duplicateLineNumbers.set(lineNumber);
      return;
    }
    SendException exception =
        error instanceof SendException sendException
            ? sendException
            : new SendException(
                ErrorCode.INTERNAL, SendException.Outcome.UNKNOWN, error.toString());
    failures
        .computeIfAbsent(
            new Cause(exception.getCode(), exception.getOutcome()),
            _ -> new Failure(exception, new BitSet()))
        .lineNumbers()
        .set(lineNumber);
  }
}
