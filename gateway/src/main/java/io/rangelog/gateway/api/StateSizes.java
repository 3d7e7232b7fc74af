package io.rangelog.gateway.api;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.gateway.http.Request;
import io.rangelog.protocol.cursor.CursorCodec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Upper estimates of the heap into which cursors and filters expand. */
final class StateSizes {
  /** A step takes at least three characters, and 28 bytes in a map that may be half empty. */
  private static final int PARSED_BYTES_PER_CURSOR_CHARACTER = 16;

  /** A value of one character and its comma take several objects. */
  private static final int PARSED_BYTES_PER_FILTER_CHARACTER = 48;

  /** A consumer has several maps of its cursor's steps, and sends them in its requests. */
  private static final int CONSUMER_BYTES_PER_STEP = 320;

  /** The options of a consumer have one parsed filter, and its reader another. */
  private static final int FILTER_COPY_COUNT = 2;

  /** A worker also has its assignment, and its committed and stored positions. */
  private static final int WORKER_STEP_FACTOR = 2;

  /** The body, its strings, their decoded bytes, and the request that passes those on. */
  private static final int BODY_COPY_COUNT = 4;

  private StateSizes() {}

  /** Returns the heap of the request's cursors and filter once they are parsed. */
  static long estimateParsedBytes(Request request) {
    long cursorLength =
        sumLengths(request.listValues("cursor"))
            + sumLengths(request.listValues("end"))
            + Objects.requireNonNullElse(request.findHeader("last-event-id"), "").length();
    return cursorLength * PARSED_BYTES_PER_CURSOR_CHARACTER
        + sumLengths(request.listValues("filter")) * PARSED_BYTES_PER_FILTER_CHARACTER;
  }

  /** Returns the heap of a JSON body and of the cursors in it. A larger body is never parsed. */
  static long estimateBodyBytes(Request request) {
    long sizeBytes = request.getBodyBytes();
    return sizeBytes > JsonBody.MAX_BYTES
        ? 0
        : sizeBytes * (BODY_COPY_COUNT + PARSED_BYTES_PER_CURSOR_CHARACTER);
  }

  static long estimateCursorBytes(@Nullable Cursor cursor) {
    return cursor == null
        ? 0
        : (long) CursorCodec.decode(cursor.toBytes()).positions().getStepCount()
            * CONSUMER_BYTES_PER_STEP;
  }

  /** Returns the heap of a consumer without that of its own cursor. */
  static long estimateOptionBytes(ConsumerOptions options) {
    return estimateCursorBytes(options.end())
        + sumLengths(options.filter().formatConditions())
            * PARSED_BYTES_PER_FILTER_CHARACTER
            * FILTER_COPY_COUNT;
  }

  static long estimateWorkerCursorBytes(int stepCount) {
    return (long) stepCount * CONSUMER_BYTES_PER_STEP * WORKER_STEP_FACTOR;
  }

  private static long sumLengths(List<String> texts) {
    return texts.stream().mapToLong(String::length).sum();
  }
}
