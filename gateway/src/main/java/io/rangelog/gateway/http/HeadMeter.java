package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Map;

/**
 * Precedes the decoder of one connection, and estimates the memory of its request heads. The
 * decoder hides an incomplete head, and keeps a buffer as large as the longest line so far.
 */
final class HeadMeter extends ChannelInboundHandlerAdapter {
  /** The objects of one header line or body chunk, without its text. */
  private static final int OBJECT_BYTES = 160;

  private final Runnable onRead;

  /** At least the bytes of the current request that are not part of its body. */
  private long headBytes;

  private long maxHeadBytes;
  private boolean hasRequestEnded;

  /** {@code onRead} runs after the decoder has handled each read. */
  HeadMeter(Runnable onRead) {
    this.onRead = onRead;
  }

  /** Returns the memory of a decoded part. */
  static long estimatePartBytes(HttpObject part) {
    long sizeBytes = OBJECT_BYTES;
    if (part instanceof HttpRequest request) {
      sizeBytes += request.uri().length() + estimateHeaderBytes(request.headers());
    }
    if (part instanceof HttpContent content) {
      sizeBytes += content.content().readableBytes();
    }
    if (part instanceof LastHttpContent last) {
      sizeBytes += estimateHeaderBytes(last.trailingHeaders());
    }
    return sizeBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int readBytes = ((ByteBuf) message).readableBytes();
    headBytes += readBytes;
    context.fireChannelRead(message);
    maxHeadBytes = Math.clamp(headBytes, maxHeadBytes, 2L * HttpServer.MAX_HEAD_BYTES);
    if (hasRequestEnded) {
      hasRequestEnded = false;
      headBytes = Math.min(headBytes, readBytes);
    }
    onRead.run();
  }

  /** Receives each part that the decoder emits. */
  void countPart(HttpObject part) {
    if (part instanceof HttpContent content) {
      headBytes -= content.content().readableBytes();
    }
    hasRequestEnded |= part instanceof LastHttpContent;
  }

  /** Returns the memory of the decoder's buffers and of one decoded head. */
  long estimateHeadBytes() {
    return 2 * maxHeadBytes;
  }

  private static long estimateHeaderBytes(Iterable<Map.Entry<String, String>> headers) {
    long sizeBytes = 0;
    for (Map.Entry<String, String> header : headers) {
      sizeBytes += OBJECT_BYTES + header.getKey().length() + header.getValue().length();
    }
    return sizeBytes;
  }
}
