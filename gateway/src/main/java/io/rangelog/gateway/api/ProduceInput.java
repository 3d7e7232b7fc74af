package io.rangelog.gateway.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.json.LineReader;
import io.rangelog.gateway.json.RecordParser;
import io.rangelog.gateway.json.RecordParser.InputRecord;
import io.rangelog.protocol.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses a whole produce request before anything is sent. A request with a malformed line therefore
 * stores nothing, and is safe to correct and repeat even without a producer ID.
 */
final class ProduceInput {
  private static final int MAX_PRODUCER_ID_LENGTH = 256;
  private static final int MAX_MESSAGE_LENGTH = 1000;
  private static final int MIN_LINE_BYTES = "{\"key\":\"\",\"value\":\"\"}".length();

  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** {@code sequence} is meaningless without a producer ID. */
  record Line(int number, int sizeBytes, long sequence, InputRecord record) {}

  private ProduceInput() {}

  static @Nullable String readProducerId(Request request) {
    String producerId = request.findParameter("producerId");
    if (producerId != null
        && (producerId.isEmpty() || producerId.length() > MAX_PRODUCER_ID_LENGTH)) {
      throw new IllegalArgumentException(
          "parameter producerId must have 1 to " + MAX_PRODUCER_ID_LENGTH + " characters");
    }
    return producerId;
  }

  /** Returns the send time of a temporary producer's request, or 0. */
  static long readSendSeconds(Request request) {
    String text = request.findParameter("sendTime");
    if (text == null) {
      return 0;
    }
    String topicId = request.findParameter("topicId");
    String producerId = readProducerId(request);
    // A name that is used again would find its earlier sequences until brokers forget them.
    if (topicId == null || producerId == null || !UUID_PATTERN.matcher(producerId).find()) {
      throw new IllegalArgumentException(
          "parameter sendTime requires topicId, and a producerId that contains a random UUID");
    }
    return CheckedNumbers.parseNumber(topicId, "parameter sendTime", text);
  }

  /** Returns an upper bound of the count of records in {@code body}. */
  static int countLines(ByteBuf body) {
    int maxLineCount = body.readableBytes() / MIN_LINE_BYTES;
    int lineCount = 1;
    int index = -1;
    while (lineCount < maxLineCount
        && (index = body.indexOf(index + 1, body.writerIndex(), (byte) '\n')) >= 0) {
      lineCount++;
    }
    return lineCount;
  }

  static List<Line> readLines(Request request, ByteBuf body) throws IOException {
    String producerId = readProducerId(request);
    long firstSequence = request.getLong("firstSequence", -1, 0, RecordParser.MAX_SEQUENCE);
    if (producerId == null && firstSequence >= 0) {
      throw new IllegalArgumentException("parameter firstSequence requires producerId");
    }
    // HTTP gives such a request no body, so its sender would get 200 for records that nobody read.
    if (request.findHeader(HttpHeaderNames.CONTENT_LENGTH) == null
        && request.findHeader(HttpHeaderNames.TRANSFER_ENCODING) == null) {
      throw new HttpException(
          HttpResponseStatus.LENGTH_REQUIRED,
          "LENGTH_REQUIRED",
          "a request with records needs the header Content-Length or Transfer-Encoding");
    }
    boolean linesHaveSequences = producerId != null && firstSequence < 0;
    LineReader reader = new LineReader(new ByteBufInputStream(body), body.readableBytes());
    List<Line> lines = new ArrayList<>();
    while (reader.readLine()) {
      int number = (int) reader.getLineNumber();
      try {
        InputRecord record =
            RecordParser.parseLine(
                reader.getArray(), reader.getOffset(), reader.getLength(), linesHaveSequences);
        if (firstSequence > RecordParser.MAX_SEQUENCE - lines.size()) {
          throw new MalformedDataException("its sequence exceeds " + RecordParser.MAX_SEQUENCE);
        }
        long sequence = linesHaveSequences ? record.sequence : firstSequence + lines.size();
        lines.add(new Line(number, reader.getLength(), sequence, record));
      } catch (MalformedDataException e) {
        // The message may quote a field name of any length.
        String reason = ("%." + MAX_MESSAGE_LENGTH + "s").formatted(e.getMessage());
        throw new HttpException(
            HttpResponseStatus.BAD_REQUEST,
            "MALFORMED_INPUT",
            "line " + number + ": " + reason + " (no record of this request was stored)");
      }
    }
    return lines;
  }
}
