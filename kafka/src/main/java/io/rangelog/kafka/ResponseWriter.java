package io.rangelog.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.WriteTimeoutHandler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Writes the responses of one connection in the order of its requests. */
final class ResponseWriter {
  /** A larger response is copied to direct memory piece by piece, as its client reads. */
  private static final int CHUNK_BYTES = 64 << 10;

  private final Channel channel;
  private volatile CompletableFuture<?> lastWrite = CompletableFuture.allOf();

  ResponseWriter(Channel channel, Duration writeTimeout) {
    this.channel = channel;
    channel
        .pipeline()
        .addLast(
            new ChunkedWriteHandler(),
            new WriteTimeoutHandler(writeTimeout.toSeconds(), TimeUnit.SECONDS));
  }

  static ByteBuf encodeResponse(RequestHeader request, ApiMessage body, short version) {
    ResponseHeader header = request.toResponseHeader();
    ByteBuffer bytes = RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
    return Unpooled.wrappedBuffer(
        ByteBuffer.allocate(Integer.BYTES).putInt(0, bytes.remaining()), bytes);
  }

  /** The result completes when all responses are written or dropped, and never fails. */
  CompletableFuture<?> getLastWrite() {
    return lastWrite;
  }

  /**
   * Closes the connection if {@code response} fails, so that the client repeats its requests.
   *
   * @param onReleased runs once the response is written or dropped
   */
  void writeInOrder(CompletableFuture<ByteBuf> response, Runnable onReleased) {
    lastWrite =
        lastWrite
            .thenCompose(_ -> response)
            .thenCompose(this::writeFrame)
            .handle(
                (_, error) -> {
                  onReleased.run();
                  if (error != null) {
                    var _ = channel.close();
                  }
                  return error == null;
                });
  }

  private CompletableFuture<Boolean> writeFrame(ByteBuf frame) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    channel
        .writeAndFlush(
            frame.readableBytes() <= CHUNK_BYTES
                ? frame
                : new ChunkedStream(
                    new ByteBufInputStream(frame, /* releaseOnClose= */ true), CHUNK_BYTES))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(write -> written.complete(write.isSuccess()));
    return written;
  }
}
