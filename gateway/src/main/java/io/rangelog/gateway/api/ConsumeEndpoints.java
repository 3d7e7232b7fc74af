package io.rangelog.gateway.api;

import static io.rangelog.client.Futures.awaitResult;

import io.netty.handler.codec.http.HttpMethod;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.HttpConsumerPool.Lease;
import io.rangelog.gateway.api.StateBudget.Reservation;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.json.Selections;
import io.rangelog.gateway.json.StartPositions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Consumption from a cursor that the caller keeps, by long poll and by server-sent events. */
final class ConsumeEndpoints {
  /** The records before an end exist already, so reading them is no wait for a record. */
  private static final Duration MIN_TIMEOUT_WITH_END = Duration.ofSeconds(5);

  /** Identifies the consumers that can answer a long poll. */
  private record Continuation(String topic, Cursor cursor, ConsumerOptions options) {}

  private final HttpConsumerPool consumers;
  private final EncodingBudget encodingBudget;

  ConsumeEndpoints(HttpConsumerPool consumers, EncodingBudget encodingBudget) {
    this.encodingBudget = encodingBudget;
    this.consumers = consumers;
  }

  List<Route> createRoutes(ClientPool clients, CompressionSettings compression) {
    String[] parameters = {
      "from",
      "cursor",
      "until",
      "untilEnd",
      "end",
      "key",
      "keyBase64",
      "filter",
      "timeout",
      "maxRecords",
      "maxBytes",
      "appendTime",
      "valueJson"
    };
    return List.of(
        Route.create(
                HttpMethod.GET,
                "/v1/topics/{topic}/records",
                clients.wrapHandler(compression.wrapHandler(this::pollRecords)),
                parameters)
            .withRepeatableParameters("filter"),
        Route.createEventStream(
                "/v1/topics/{topic}/events",
                clients.wrapHandler(compression.wrapHandler(this::streamEvents)),
                parameters)
            .withRepeatableParameters("filter"));
  }

  private Response pollRecords(Request request, Session session) {
    long parsedBytes = StateSizes.estimateParsedBytes(request);
    try (Reservation reservation =
        consumers.getStateBudget().reserveRequestBytes(session, parsedBytes)) {
      return pollRecords(
          request, session, heldBytes -> reservation.tryResize(parsedBytes + heldBytes));
    }
  }

  private Response pollRecords(Request request, Session session, LongPredicate tryHoldBytes) {
    String topic = request.getPathParameter("topic");
    ConsumerOptions options = readOptions(request);
    PollSettings settings =
        PollSettings.readRequest(request, Duration.ZERO)
            .withMinTimeout(options.hasEnd() ? MIN_TIMEOUT_WITH_END : Duration.ZERO);
    StartPosition start = readStart(request, request.findParameter("cursor"));
    Lease idleLease =
        start instanceof StartPosition.AfterCursor(Cursor cursor)
            ? consumers.takeIdleLease(session, new Continuation(topic, cursor, options))
            : null;
    Lease lease =
        idleLease != null ? idleLease : consumers.openLease(session, topic, start, options);
    RecordEncoder encoder = RecordEncoder.createEncoder(request, settings);
    try {
      // The name may belong to another topic by now.
      CompletableFuture<Void> confirmation =
          idleLease == null
              ? CompletableFuture.completedFuture(null)
              : session.getClient().confirmTopicAsync(topic, lease.consumer().getCursor());
      // Records are encoded during the round trip, but no wait for records delays its error.
      if (lease.consumer().getPrefetchedBytes() < settings.maxBytes()) {
        awaitResult(confirmation);
      }
      new BatchWriter(encodingBudget, encoder, settings, request)
          .writeBatch(lease.consumer(), options.hasEnd(), tryHoldBytes);
      if (!confirmation.isDone() && !tryHoldBytes.test(encoder.getCapacityBytes())) {
        throw StateBudget.createOverloadError();
      }
      awaitResult(confirmation);
    } catch (RuntimeException e) {
      consumers.closeLease(lease);
      throw e;
    }
    Cursor cursor = lease.consumer().getCursor();
    boolean isAtEnd = lease.consumer().isAtEnd();
    if (isAtEnd) {
      consumers.closeLease(lease);
    } else {
      consumers.releaseLease(lease, new Continuation(topic, cursor, options), cursor);
    }
    // The end of a reused consumer predates this request, so it counts only if the request names
    // it.
    Cursor end = lease.consumer().getEnd();
    boolean hasRequestedEnd = idleLease == null || Objects.equals(end, options.end());
    ObjectNode fields = JsonNodeFactory.instance.objectNode().put("cursor", cursor.encode());
    if (end != null && hasRequestedEnd) {
      fields.put("end", end.encode());
    }
    return encoder.createResponse(fields.put("atEnd", isAtEnd && hasRequestedEnd));
  }

  private Response streamEvents(Request request, Session session) {
    String lastEventId = request.findHeader("last-event-id");
    String cursorText =
        lastEventId == null || lastEventId.isEmpty()
            ? request.findParameter("cursor")
            : lastEventId;
    Reservation reservation =
        consumers.getStateBudget().reserveBytes(session, StateSizes.estimateParsedBytes(request));
    EventStream events;
    try {
      events =
          new EventStream(
              consumers,
              encodingBudget,
              session,
              request,
              reservation,
              readStart(request, cursorText),
              readOptions(request));
    } catch (RuntimeException e) {
      reservation.close();
      throw e;
    }
    return Response.createStream(Response.EVENT_STREAM_TYPE, events)
        // nginx otherwise holds events back until its buffer is full.
        .withHeader("x-accel-buffering", "no");
  }

  private static ConsumerOptions readOptions(Request request) {
    String endText = request.findParameter("end");
    return ConsumerOptions.createDefault()
        .withPrefetchBytes(PollSettings.readRequest(request, Duration.ZERO).getPrefetchBytes())
        .withEnd(endText == null ? null : Cursor.parse(endText))
        .withFilter(HeaderFilter.parseConditions(request.listValues("filter")))
        .withStopAtEnd(request.getBoolean("untilEnd"))
        .withUntil(Selections.parseTime("parameter until", findWithPlusSigns(request, "until")))
        .withKey(readKey(request));
  }

  static byte @Nullable [] readKey(Request request) {
    return Selections.parseKey(
        "parameter key",
        request.findParameter("key"),
        "parameter keyBase64",
        findWithPlusSigns(request, "keyBase64"));
  }

  /** A '+' of a zone offset or of Base64 that was not percent-encoded arrives as a space. */
  private static @Nullable String findWithPlusSigns(Request request, String name) {
    String text = request.findParameter(name);
    return text == null ? null : text.replace(' ', '+');
  }

  static StartPosition readStart(Request request, @Nullable String cursorText) {
    String from = Objects.requireNonNullElse(findWithPlusSigns(request, "from"), "earliest");
    StartPosition start = StartPositions.parseStartPosition("parameter from", from);
    return cursorText == null ? start : StartPosition.after(Cursor.parse(cursorText));
  }
}
