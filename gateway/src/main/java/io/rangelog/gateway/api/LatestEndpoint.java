package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.api.StateBudget.Reservation;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import io.rangelog.gateway.json.RecordJson;
import io.rangelog.gateway.json.RecordWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.JsonNodeFactory;

/** The latest record of one key. */
final class LatestEndpoint {
  private final StateBudget stateBudget;
  private final EncodingBudget encodingBudget;

  LatestEndpoint(StateBudget stateBudget, EncodingBudget encodingBudget) {
    this.stateBudget = stateBudget;
    this.encodingBudget = encodingBudget;
  }

  Route createRoute(ClientPool clients) {
    return Route.create(
        HttpMethod.GET,
        "/v1/topics/{topic}/latest",
        clients.wrapHandler(this::getLatest),
        "key",
        "keyBase64",
        "appendTime",
        "valueJson");
  }

  private Response getLatest(Request request, Session session) {
    String topic = request.getPathParameter("topic");
    byte[] key = ConsumeEndpoints.readKey(request);
    if (key == null) {
      throw new IllegalArgumentException("parameter key or keyBase64 is required");
    }
    boolean includeAppendTime = request.getBoolean("appendTime");
    boolean embedJsonValues = request.getBoolean("valueJson");
    long parsedBytes = StateSizes.estimateParsedBytes(request);
    try (Reservation reservation = stateBudget.reserveRequestBytes(session, parsedBytes)) {
      ConsumerRecord record =
          session.getClient().getLatest(topic, key).orElseThrow(() -> createNotFoundError(topic));
      // The record may wait for its turn to be encoded.
      if (!reservation.tryResize(parsedBytes + record.getArray().length)) {
        throw StateBudget.createOverloadError();
      }
      AtomicReference<Response> response = new AtomicReference<>();
      encodingBudget.runEncoder(
          (long) JsonEncoder.EXPANSION_FACTOR * record.getArray().length,
          () ->
              response.set(
                  RecordEncoder.acceptsMessagePack(request)
                      ? encodeMessagePack(record)
                      : encodeJson(record, includeAppendTime, embedJsonValues)));
      return Objects.requireNonNull(response.get());
    }
  }

  private static Response encodeJson(
      ConsumerRecord record, boolean includeAppendTime, boolean embedJsonValues) {
    ByteBuf output = Unpooled.buffer();
    try (JsonGenerator generator = RecordJson.createGenerator(new ByteBufOutputStream(output))) {
      new RecordWriter(generator, includeAppendTime, embedJsonValues).writeRecord(record);
    }
    return Response.create(HttpResponseStatus.OK, Response.JSON_TYPE, output.writeByte('\n'));
  }

  /** The response has the form of a poll's, so that a client needs one decoder. */
  private static Response encodeMessagePack(ConsumerRecord record) {
    RecordEncoder encoder = new MessagePackEncoder();
    encoder.writeRecords(List.of(record));
    return encoder.createResponse(
        JsonNodeFactory.instance.objectNode().put("topic", record.getTopic()));
  }

  private static HttpException createNotFoundError(String topic) {
    return new HttpException(
        HttpResponseStatus.NOT_FOUND,
        "KEY_NOT_FOUND",
        "topic '" + topic + "' retains no record of the key");
  }
}
