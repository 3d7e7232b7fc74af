package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Builds the response to one poll, in the format that the request accepts. */
sealed interface RecordEncoder permits JsonEncoder, MessagePackEncoder {
  static RecordEncoder createEncoder(Request request, PollSettings settings) {
    String accepted = request.findHeader(HttpHeaderNames.ACCEPT);
    return accepted != null && accepted.startsWith(MessagePackEncoder.CONTENT_TYPE)
        ? new MessagePackEncoder()
        : new JsonEncoder("{\"records\":", settings);
  }

  void writeRecords(Iterable<ConsumerRecord> records);

  int getSizeBytes();

  /** Returns the heap that a byte of records can take while it is encoded. */
  int getExpansionFactor();

  /** Returns an object with "records" and {@code fields}, which must not be empty. */
  Response createResponse(ObjectNode fields);
}
