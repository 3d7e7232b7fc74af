package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response, on the handler's thread. */
final class Exchange implements Request.Source {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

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
      if (response.chunks == null) {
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
          writeChunks(response, chunks);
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
  public InputStream openBody() {
    return new ByteArrayInputStream(body.array(), body.arrayOffset(), body.readableBytes());
  }

  @Override
  public void releaseBody() {
    body = Unpooled.EMPTY_BUFFER;
    connection.submitBodyRelease();
  }

  @Override
  public boolean isConnected() {
    return connection.isConnected();
  }

  private Response createRefusal() {
    return router.createRefusal(
        head,
        HttpException.createOverloaded("the unsent responses of other requests fill the limit"));
  }

  private void writeChunks(Response response, Response.ChunkSource chunks)
      throws IOException, InterruptedException {
    HttpResponse message =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status, response.headers);
    HttpUtil.setKeepAlive(message, false);
    // For HTTP/1.0, the end of the connection ends the body.
    HttpUtil.setTransferEncodingChunked(
        message, head.protocolVersion().equals(HttpVersion.HTTP_1_1));
    CompletableFuture<Boolean> written = connection.submitWrite(message, 0);
    while (written.join()) {
      ByteBuf chunk = chunks.readChunk();
      if (chunk == null) {
        return;
      }
      written = connection.submitWrite(new DefaultHttpContent(chunk), chunk.readableBytes());
    }
  }
}
