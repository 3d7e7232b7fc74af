package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The status, headers and body that a handler returns. An instance answers one request. */
public final class Response {
  public static final String JSON_TYPE = "application/json";
  public static final String EVENT_STREAM_TYPE = "text/event-stream";
  public static final String CLUSTER_ID_HEADER = "rangelog-cluster-id";

  /** Pages may load only the server's own files, and no other page may embed them. */
  private static final AsciiString CONTENT_SECURITY_POLICY =
      AsciiString.cached(
          "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");

  final HttpResponseStatus status;
  final HttpHeaders headers = DefaultHttpHeadersFactory.headersFactory().newHeaders();
  ByteBuf body;
  final @Nullable ChunkSource chunks;
  boolean isRepeatable;
  BooleanSupplier allowsCompression = () -> true;

  /** A body of unknown length. The server closes it exactly once, on the handler's thread. */
  public interface ChunkSource extends AutoCloseable {
    /**
     * Blocks until the next chunk is ready, and returns null after the last. It is called only when
     * the socket has accepted the previous chunk.
     */
    @Nullable ByteBuf readChunk() throws IOException, InterruptedException;

    @Override
    void close();
  }

  private Response(
      HttpResponseStatus status, String contentType, ByteBuf body, @Nullable ChunkSource chunks) {
    this.status = status;
    this.body = body;
    this.chunks = chunks;
    headers
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff");
    // A browser runs nothing in JSON, and this header would be a third of a small response.
    if (!contentType.equals(JSON_TYPE)) {
      headers.set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    }
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      headers.set(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
  }

  /** {@code body} must be unpooled, because it is not released if the connection has closed. */
  public static Response create(HttpResponseStatus status, String contentType, ByteBuf body) {
    return new Response(status, contentType, body, null);
  }

  public static Response createText(int statusCode, String contentType, String text) {
    return create(
        HttpResponseStatus.valueOf(statusCode),
        contentType,
        Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8)));
  }

  public static Response createJson(JsonNode json) {
    return createJson(HttpResponseStatus.OK, json);
  }

  public static Response createJson(HttpResponseStatus status, JsonNode json) {
    byte[] bytes = JsonMapper.shared().writeValueAsBytes(json);
    return create(
        status, JSON_TYPE, Unpooled.buffer(bytes.length + 1).writeBytes(bytes).writeByte('\n'));
  }

  public static Response createError(HttpException error) {
    return createJson(error.getStatus(), error.toJson());
  }

  public static Response createStream(String contentType, ChunkSource chunks) {
    return new Response(HttpResponseStatus.OK, contentType, Unpooled.EMPTY_BUFFER, chunks);
  }

  /** Says that the request had no effect, like a GET, so an overloaded server may refuse it now. */
  public Response markRepeatable() {
    isRepeatable = true;
    return this;
  }

  /** {@code check} may block. It runs only if the body could be compressed, and for each chunk. */
  public Response withCompressionCheck(BooleanSupplier check) {
    allowsCompression = check;
    return this;
  }

  public Response withHeader(CharSequence name, String value) {
    headers.set(name, value);
    return this;
  }
}
