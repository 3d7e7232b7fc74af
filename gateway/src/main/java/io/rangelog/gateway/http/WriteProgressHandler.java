package io.rangelog.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.PromiseNotifier;

/** Is next to the socket, and reports each time that the socket accepts a part of a write. */
final class WriteProgressHandler extends ChannelOutboundHandlerAdapter
    implements ChannelProgressiveFutureListener {
  private final Runnable onProgress;

  WriteProgressHandler(Runnable onProgress) {
    this.onProgress = onProgress;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ChannelPromise progressive = context.newProgressivePromise().addListener(this);
    progressive.addListener(new PromiseNotifier<>(/* logNotifyFailure= */ false, promise.unvoid()));
    var _ = context.write(message, progressive);
  }

  @Override
  public void operationProgressed(ChannelProgressiveFuture future, long progress, long total) {
    onProgress.run();
  }

  @Override
  public void operationComplete(ChannelProgressiveFuture future) {}
}
