package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.Futures;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.HttpConsumerPool.Lease;
import io.rangelog.gateway.api.StateBudget.Reservation;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Server-sent events, each with a batch of records and the cursor after it as its ID. A client
 * discards an incomplete event together with its ID, so Last-Event-ID resumes exactly.
 */
final class EventStream implements Response.ChunkSource {
  private static final Duration MIN_HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  private static final long CONFIRMATION_INTERVAL_NANOS = 10_000_000_000L;

  /** Starts an event without records. Some clients ignore the ID of an event that has no data. */
  private static final String CURSOR_EVENT_START = "event: cursor\ndata: []\n";

  private final HttpConsumerPool consumers;
  private final EncodingBudget encodingBudget;
  private final Session session;
  private final Request request;

  /** Covers the parsed request until the stream is closed, and each event while it is encoded. */
  private final Reservation reservation;

  private final long parsedBytes;
  private final PollSettings settings;
  private final ConsumerOptions options;
  private Cursor cursor;
  private CompletableFuture<Void> confirmation = CompletableFuture.completedFuture(null);
  private long confirmationStartNanos = System.nanoTime();
  private boolean isStarted;
  private boolean isEnded;

  /** Opens the consumer, so that a wrong topic or cursor fails before the response starts. */
  EventStream(
      HttpConsumerPool consumers,
      EncodingBudget encodingBudget,
      Session session,
      Request request,
      Reservation reservation,
      StartPosition start,
      ConsumerOptions options) {
    this.consumers = consumers;
    this.encodingBudget = encodingBudget;
    this.session = session;
    this.request = request;
    this.reservation = reservation;
    this.parsedBytes = StateSizes.estimateParsedBytes(request);
    this.settings = PollSettings.readRequest(request, MIN_HEARTBEAT_INTERVAL);
    Lease lease = openLease(start, options);
    // The pool may close an idle consumer, and its successor must stop at the same end.
    this.options = options.withEnd(lease.consumer().getEnd());
    this.cursor = lease.consumer().getCursor();
    consumers.releaseLease(lease, this);
    session.retain();
  }

  @Override
  public @Nullable ByteBuf readChunk() {
    if (isEnded) {
      return null;
    }
    if (!isStarted) {
      isStarted = true;
      // Fixes the meaning of "latest" for a client that reconnects before the first record.
      return Unpooled.copiedBuffer(CURSOR_EVENT_START + formatEventEnd(), UTF_8);
    }
    if (!request.mayWait()) {
      return createFailureEvent(HttpException.createStopping());
    }
    try {
      return readEvent();
    } catch (RangelogException e) {
      session.reportFailure(e.getCode());
      return createFailureEvent(ApiErrors.convertException(e));
    } catch (HttpException e) {
      return createFailureEvent(e);
    }
  }

  @Override
  public void close() {
    Lease lease = consumers.takeIdleLease(session, this);
    if (lease != null) {
      consumers.closeLease(lease);
    }
    reservation.close();
    session.release();
  }

  private ByteBuf readEvent() {
    Lease idleLease = consumers.takeIdleLease(session, this);
    Lease lease = idleLease != null ? idleLease : openLease(StartPosition.after(cursor), options);
    try {
      JsonEncoder encoder = new JsonEncoder("data: ", settings);
      int recordCount =
          new BatchWriter(encodingBudget, encoder, settings, request)
              .writeBatch(
                  lease.consumer(),
                  /* untilEnd= */ false,
                  heldBytes -> reservation.tryResize(parsedBytes + heldBytes));
      ByteBuf event = encoder.finishArray();
      if (recordCount > 0) {
        event.writeByte('\n');
        confirmation = CompletableFuture.completedFuture(null);
      } else {
        checkTopicIsReachable();
        event.clear().writeCharSequence(CURSOR_EVENT_START, UTF_8);
      }
      cursor = lease.consumer().getCursor();
      event.writeCharSequence(formatEventEnd(), UTF_8);
      if (lease.consumer().isAtEnd()) {
        isEnded = true;
        event.writeCharSequence("event: end\ndata: {}\n\n", UTF_8);
      }
      return event;
    } finally {
      reservation.tryResize(parsedBytes);
      // The consumer is idle while the socket takes the event.
      consumers.releaseLease(lease, this, cursor);
    }
  }

  /** On a broker that is cut from its cluster, a topic would otherwise look idle for ever. */
  private void checkTopicIsReachable() {
    if (confirmation.isDone()) {
      Futures.awaitResult(confirmation);
      if (System.nanoTime() - confirmationStartNanos > CONFIRMATION_INTERVAL_NANOS) {
        confirmationStartNanos = System.nanoTime();
        confirmation =
            session.getClient().confirmTopicAsync(request.getPathParameter("topic"), cursor);
      }
    }
  }

  private Lease openLease(StartPosition start, ConsumerOptions options) {
    return consumers.openLease(session, request.getPathParameter("topic"), start, options);
  }

  private String formatEventEnd() {
    return "id: " + cursor.encode() + "\n\n";
  }

  private ByteBuf createFailureEvent(HttpException error) {
    isEnded = true;
    return Unpooled.copiedBuffer(error.toFailureEvent(), UTF_8);
  }
}
