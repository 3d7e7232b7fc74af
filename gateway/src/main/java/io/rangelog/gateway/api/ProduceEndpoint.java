package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Futures;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendException;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.produce.BatchProducer;
import io.rangelog.client.produce.SendBatch;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.runtime.ProduceBudget;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends the JSON Lines of a request, and answers when each has its outcome. A request stores a
 * prefix of each key's lines, so its copies keep their order in any interleaving.
 */
final class ProduceEndpoint {
  // The heap of the objects around the bytes of a request, a parsed line and a sent record.
  private static final int OVERHEAD_BYTES_PER_REQUEST = 4 << 10;
  private static final int OVERHEAD_BYTES_PER_LINE = 128;
  private static final int OVERHEAD_BYTES_PER_RECORD = 256;

  /** The entry with which a failed line stops its key. */
  private static final int BYTES_PER_FAILED_LINE = 96;

  /** Longer than a cached producer takes to learn that its topic was deleted. */
  private static final Duration INPUT_RETENTION = Duration.ofSeconds(1);

  private final ProducerCache producers;
  private final ApiLimits limits;
  private final ProduceBudget budget;
  private final OutageShedder shedder;

  /** Identifies the requests that wait together in an outage. */
  private record Owner(Session session, String topic) {}

  ProduceEndpoint(ApiLimits limits, ProducerCache producers, OutageShedder shedder) {
    this.shedder = shedder;
    this.producers = producers;
    this.limits = limits;
    this.budget = new ProduceBudget(limits.maxProduceBytes(), limits.sharedHeap());
  }

  Route createRoute(ClientPool clients) {
    return Route.create(
        HttpMethod.POST,
        "/v1/topics/{topic}/records",
        clients.wrapUploadHandler(this::produceRecords),
        "producerId",
        "firstSequence",
        "sendTime",
        "established",
        "topicId");
  }

  private Response produceRecords(Request request, Session session)
      throws IOException, InterruptedException {
    String producerId = ProduceInput.readProducerId(request);
    boolean isTemporary = ProduceInput.readSendSeconds(request) != 0;
    ProducerCache.Key key =
        new ProducerCache.Key(
            session.getGatewayClient(),
            request.getPathParameter("topic"),
            // Leaders apply no namespace to the automatic ID that a temporary name becomes.
            isTemporary ? session.resolveNamespace() + "/" + producerId : producerId,
            isTemporary);
    String topicIdText = request.findParameter("topicId");
    Long topicId = topicIdText == null ? null : InstanceIds.parseTopicId(topicIdText);
    ByteBuf body = request.takeBody();
    AtomicLong unacknowledgedBytes = new AtomicLong();
    GatewayClient client = session.getGatewayClient();
    long startThrottledNanos = client.getThrottledNanos();
    request.startKeepalives(client::isThrottled);
    Owner owner = new Owner(session, key.topic());
    ProduceOutcomes outcomes;
    // Without tokens, all services share one session.
    try (ProduceBudget.Reservation reservation =
        budget.reserveBytes(owner, session.hasToken() ? session : owner, estimateHeapBytes(body))) {
      outcomes =
          sendToCurrentTopic(
              request, key, topicId, ProduceInput.readLines(request, body), unacknowledgedBytes);
      // The client's send timeout bounds the wait. Only the unacknowledged records take memory in
      // it, so a few unavailable keys do not keep out the requests of other keys.
      do {
        reservation.shrinkTo(OVERHEAD_BYTES_PER_REQUEST + unacknowledgedBytes.get());
      } while (!outcomes.waitForOutcomes(INPUT_RETENTION));
    } catch (ProduceBudget.ExhaustedException e) {
      shedder.onRefusal(client, key.topic());
      throw HttpException.createOverloaded(String.valueOf(e.getMessage()))
          .withFlag(ProduceOutcomes.THROTTLED_FIELD, client.isThrottled());
    }
    for (ErrorCode code : outcomes.getFailureCodes()) {
      session.reportFailure(code);
      if (code == ErrorCode.PERMISSION_DENIED) {
        producers.removeSender(key);
      } else if (code == ErrorCode.TOPIC_NOT_FOUND) {
        // This throws TOPIC_NOT_FOUND unless the name has a new topic.
        requireTopic(producers.replaceSender(key), key, topicId);
        throw new HttpException(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "TOPIC_REPLACED",
            "topic '%s' was deleted and created again; the new topic has no record of this request, so repeat it"
                .formatted(key.topic()));
      }
    }
    return outcomes.createResponse(
        client.isThrottled() || client.getThrottledNanos() != startThrottledNanos);
  }

  /** The parsed lines exist first beside the body, and then beside the sent records. */
  private long estimateHeapBytes(ByteBuf body) {
    long bodyBytes = body.readableBytes();
    long lineCount = ProduceInput.countLines(body);
    // The send buffer counts the shortest records at half of their heap.
    long sentBytes =
        Math.min(
            bodyBytes + lineCount * OVERHEAD_BYTES_PER_RECORD,
            2 * limits.getSendBufferBytes() + lineCount * BYTES_PER_FAILED_LINE);
    return OVERHEAD_BYTES_PER_REQUEST
        + bodyBytes
        + lineCount * OVERHEAD_BYTES_PER_LINE
        + Math.max(bodyBytes, sentBytes);
  }

  private ProduceOutcomes sendToCurrentTopic(
      Request request,
      ProducerCache.Key key,
      @Nullable Long topicId,
      List<ProduceInput.Line> lines,
      AtomicLong unacknowledgedBytes)
      throws InterruptedException {
    // Only a record shows that a cached sender's topic still exists.
    BatchProducer sender =
        lines.isEmpty() && topicId == null
            ? producers.refreshSender(key)
            : producers.getSender(key);
    if (topicId != null && sender.getTopicId() != topicId) {
      sender = requireTopic(producers.refreshSender(key), key, topicId);
    }
    ProduceOutcomes outcomes = sendLines(request, key.client(), sender, lines, unacknowledgedBytes);
    if (outcomes.waitForOutcomes(INPUT_RETENTION)
        && outcomes.getFailureCodes().contains(ErrorCode.TOPIC_NOT_FOUND)) {
      // The producer's topic is gone with all of its records, and the name may have a new topic.
      sender = requireTopic(producers.replaceSender(key), key, topicId);
      return sendLines(request, key.client(), sender, lines, unacknowledgedBytes);
    }
    return outcomes;
  }

  private static BatchProducer requireTopic(
      BatchProducer sender, ProducerCache.Key key, @Nullable Long topicId) {
    if (topicId != null && sender.getTopicId() != topicId) {
      throw new RangelogException(
          ErrorCode.TOPIC_NOT_FOUND,
          "topic '%s' with ID %s does not exist; another topic has its name"
              .formatted(key.topic(), InstanceIds.formatTopicId(topicId)));
    }
    return sender;
  }

  private ProduceOutcomes sendLines(
      Request request,
      GatewayClient client,
      BatchProducer sender,
      List<ProduceInput.Line> lines,
      AtomicLong unacknowledgedBytes) {
    // The sender's topic is fixed, so no pause after this check can reach a topic that is created
    // after the caller has given up.
    if (!request.checkConnection().join()) {
      throw new RangelogException(ErrorCode.CLOSED, "the request's caller has disconnected");
    }
    ProduceOutcomes outcomes =
        new ProduceOutcomes(
            sender.getTopicId(),
            lines.size(),
            lines.isEmpty() ? Futures.awaitResult(sender.lookUpSendSeconds()) : 0);
    SendBatch batch =
        new SendBatch(
            ProduceInput.readSendSeconds(request),
            lines.stream().mapToLong(ProduceInput.Line::sequence).min().orElse(0),
            request.getBoolean("established"));
    long deadlineNanos = readTimeoutClock(client) + limits.sendTimeout().toNanos();
    SendException refusal = null;
    for (ProduceInput.Line line : lines) {
      int lineNumber = line.number();
      int sizeBytes = line.sizeBytes() + OVERHEAD_BYTES_PER_RECORD;
      if (refusal == null) {
        refusal = findRefusal(request, client, deadlineNanos);
      }
      if (refusal != null) {
        outcomes.recordOutcome(lineNumber, null, refusal);
        continue;
      }
      unacknowledgedBytes.addAndGet(sizeBytes);
      var _ =
          sender
              .sendInBatch(
                  batch,
                  line.sequence(),
                  line.record().key,
                  line.record().value,
                  line.record().headers)
              .whenComplete(
                  (result, error) -> {
                    unacknowledgedBytes.addAndGet(
                        (error == null ? 0 : BYTES_PER_FAILED_LINE) - sizeBytes);
                    outcomes.recordOutcome(lineNumber, result, error);
                  });
    }
    return outcomes;
  }

  /** Returns why the request's remaining lines are not sent, or null. */
  private @Nullable SendException findRefusal(
      Request request, GatewayClient client, long deadlineNanos) {
    if (readTimeoutClock(client) - deadlineNanos >= 0) {
      return new SendException(
          ErrorCode.TIMEOUT,
          SendException.Outcome.NOT_STORED,
          "the send buffer stayed full for " + limits.sendTimeout().toMillis() + " ms");
    }
    // No timeout ends the request of a throttled client, so it would keep its memory and its quota.
    return client.isThrottled() && !request.mayWait() && !request.checkConnection().join()
        ? new SendException(
            ErrorCode.CLOSED,
            SendException.Outcome.NOT_STORED,
            "the request's caller has disconnected")
        : null;
  }

  private static long readTimeoutClock(GatewayClient client) {
    return System.nanoTime() - client.getThrottledNanos();
  }
}
