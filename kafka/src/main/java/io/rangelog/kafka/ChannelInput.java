package io.rangelog.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Lets one thread read a channel with blocking calls. The socket is read only while it waits. */
final class ChannelInput extends ChannelInboundHandlerAdapter {
  private final Channel channel;
  private final Queue<ByteBuf> buffers = new ArrayDeque<>();
  private boolean isEnded;

  ChannelInput(Channel channel) {
    this.channel = channel;
    channel.config().setAutoRead(false);
  }

  /** Throws if the channel closes or {@code timeout} passes first. */
  synchronized ByteBuffer readBytes(int sizeBytes, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    byte[] bytes = new byte[sizeBytes];
    for (int offset = 0; offset < sizeBytes; ) {
      ByteBuf buffer = waitForBuffer(deadlineNanos);
      int length = Math.min(buffer.readableBytes(), sizeBytes - offset);
      buffer.readBytes(bytes, offset, length);
      offset += length;
      if (!buffer.isReadable()) {
        buffers.remove().release();
      }
    }
    return ByteBuffer.wrap(bytes);
  }

  /** Releases the unread bytes, and all that still arrive. */
  synchronized void discardInput() {
    isEnded = true;
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }

  @Override
  public synchronized void channelRead(ChannelHandlerContext context, Object message) {
    buffers.add((ByteBuf) message);
    if (isEnded) {
      discardInput();
    }
    notifyAll();
  }

  @Override
  public synchronized void channelInactive(ChannelHandlerContext context) {
    isEnded = true;
    notifyAll();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(ChannelInput.class).debug("Closing {}: {}", channel, cause.toString());
    var _ = context.close();
  }

  private ByteBuf waitForBuffer(long deadlineNanos) throws IOException, InterruptedException {
    while (buffers.isEmpty()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (isEnded || remainingNanos <= 0) {
        throw new IOException(isEnded ? "the connection is closed" : "the read timed out");
      }
      channel.read();
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return buffers.element();
  }
}
