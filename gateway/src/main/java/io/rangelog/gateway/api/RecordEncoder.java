package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Builds the response to one poll, in the format that the request accepts. */
sealed interface RecordEncoder permits JsonEncoder, MessagePackEncoder {
  static RecordEncoder createEncoder(Request request, PollSettings settings) {
    return acceptsMessagePack(request)
        ? new MessagePackEncoder()
        : new JsonEncoder("{\"records\":", settings);
  }

  static boolean acceptsMessagePack(Request request) {
    String accepted = request.findHeader(HttpHeaderNames.ACCEPT);
    return accepted != null && accepted.startsWith(MessagePackEncoder.CONTENT_TYPE);
  }

  /** Makes room for the keys and values of {@code records}, and {@code overheadBytes} for each. */
  static void reserveCapacity(ByteBuf output, Iterable<ConsumerRecord> records, int overheadBytes) {
    int sizeBytes = 0;
    for (ConsumerRecord record : records) {
      sizeBytes += overheadBytes + record.getKeyLength() + record.getValueLength();
    }
    // The buffer would round up to a power of two, and the JVM would clear all of it.
    if (!output.isWritable(sizeBytes)) {
      output.capacity((output.writerIndex() + sizeBytes) / 4 * 5);
    }
  }

  void writeRecords(Iterable<ConsumerRecord> records);

  int getSizeBytes();

  /** Returns the heap of the encoder's buffer. */
  int getCapacityBytes();

  /** Returns the heap that a byte of records can take while it is encoded. */
  int getExpansionFactor();

  /** Returns an object with "records" and {@code fields}, which must not be empty. */
  Response createResponse(ObjectNode fields);
}
