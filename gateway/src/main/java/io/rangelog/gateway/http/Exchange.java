package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response, on the handler's thread. */
final class Exchange implements Request.Source {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  /** A smaller body fits into one packet. */
  private static final int MIN_COMPRESSED_BYTES = 1 << 10;

  private final HttpConnection connection;
  private final Router router;
  private final HttpRequest head;
  private ByteBuf body;

  Exchange(HttpConnection connection, Router router, HttpRequest head, ByteBuf body) {
    this.connection = connection;
    this.router = router;
    this.head = head;
    this.body = body;
  }

  static FullHttpResponse encodeResponse(
      Response response, HttpVersion requestVersion, boolean keepAlive) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            response.status,
            response.body,
            response.headers,
            EmptyHttpHeaders.INSTANCE);
    HttpUtil.setContentLength(message, response.body.readableBytes());
    HttpUtil.setKeepAlive(message.headers(), requestVersion, keepAlive);
    return message;
  }

  void answerRequest() {
    try {
      Response response = router.routeRequest(head, this);
      body = Unpooled.EMPTY_BUFFER;
      GzipEncoder gzip = startCompression(response);
      if (response.chunks == null) {
        if (gzip != null) {
          response.body = gzip.compressChunk(response.body, /* isLast= */ true);
        }
        boolean keepAlive = HttpUtil.isKeepAlive(head);
        connection.submitLastWrite(
            encodeResponse(response, head.protocolVersion(), keepAlive),
            response.body.readableBytes(),
            keepAlive,
            response.isRepeatable || head.method().equals(HttpMethod.GET)
                ? () -> encodeResponse(createRefusal(), head.protocolVersion(), keepAlive)
                : null);
      } else {
        try (Response.ChunkSource chunks = response.chunks) {
          writeChunks(response, chunks, gzip);
        }
        connection.submitLastWrite(
            LastHttpContent.EMPTY_LAST_CONTENT, 0, /* keepAlive= */ false, /* refusal= */ null);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      // An uncaught exception would halt the broker.
      LOG.error("Aborting the response to a {} request", head.method(), e);
      connection.submitAbort();
    }
  }

  @Override
  public int getBodyBytes() {
    return body.readableBytes();
  }

  @Override
  public ByteBuf takeBody() {
    ByteBuf takenBody = body;
    body = Unpooled.EMPTY_BUFFER;
    connection.submitBodyRelease();
    return takenBody;
  }

  @Override
  public boolean mayWait() {
    return connection.mayWait();
  }

  @Override
  public CompletableFuture<Boolean> checkConnection() {
    return connection.submitPeerCheck();
  }

  @Override
  public void startKeepalives(BooleanSupplier isDue) {
    // HTTP/1.0 has no interim responses.
    if (head.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      connection.submitKeepalives(isDue);
    }
  }

  /** Returns null if {@code response} is sent as it is. */
  private @Nullable GzipEncoder startCompression(Response response) {
    if ((response.chunks == null && response.body.readableBytes() < MIN_COMPRESSED_BYTES)
        || !GzipEncoder.isAccepted(head)
        || !response.allowsCompression.getAsBoolean()) {
      return null;
    }
    response.headers.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    return new GzipEncoder();
  }

  private Response createRefusal() {
    return router.createRefusal(
        head,
        HttpException.createOverloaded("the unsent responses of other requests fill the limit"));
  }

  private void writeChunks(
      Response response, Response.ChunkSource chunks, @Nullable GzipEncoder gzip)
      throws IOException, InterruptedException {
    HttpResponse message =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status, response.headers);
    HttpUtil.setKeepAlive(message, false);
    // For HTTP/1.0, the end of the connection ends the body.
    HttpUtil.setTransferEncodingChunked(
        message, head.protocolVersion().equals(HttpVersion.HTTP_1_1));
    CompletableFuture<Boolean> written = connection.submitWrite(message, 0);
    boolean isLast = false;
    while (written.join() && !isLast) {
      ByteBuf chunk = chunks.readChunk();
      if (chunk == null) {
        isLast = true;
        chunk = Unpooled.EMPTY_BUFFER;
      }
      if (gzip != null) {
        gzip.setEnabled(response.allowsCompression.getAsBoolean());
        chunk = gzip.compressChunk(chunk, isLast);
      }
      written = connection.submitWrite(new DefaultHttpContent(chunk), chunk.readableBytes());
    }
  }
}
