package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.io.IOException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads HELLO on the acceptor loop, then moves the channel to the loop that will serve it. */
final class AcceptedChannelHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(AcceptedChannelHandler.class);

  private final NettyLoop acceptorLoop;
  private final Channel channel;
  private final Function<Hello, Network.Admission> acceptor;
  private final FrameDecoder decoder = new FrameDecoder();
  private final EventLoop.Timer timeoutTimer;
  private boolean helloReceived;

  AcceptedChannelHandler(
      NettyLoop acceptorLoop,
      Channel channel,
      Function<Hello, Network.Admission> acceptor,
      long timeoutNanos) {
    this.acceptorLoop = acceptorLoop;
    this.channel = channel;
    this.acceptor = acceptor;
    this.timeoutTimer = acceptorLoop.schedule(timeoutNanos, () -> closeChannel(channel));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    FrameType type = helloReceived ? null : decoder.readFrame(input);
    if (input.isReadable()) {
      throw new MalformedDataException("the peer sent data before HELLO_RESPONSE");
    }
    if (type == null) {
      return;
    }
    helloReceived = true;
    channel.config().setAutoRead(false);
    Hello hello = Handshake.parseHello(type, decoder.takePayload());
    HelloResponse response = Handshake.negotiateVersion(hello);
    if (response.hasFailure()) {
      sendRefusal(response);
      return;
    }
    Network.Admission admission = acceptor.apply(hello);
    if (admission instanceof Network.Refuse refusal) {
      sendRefusal(response.toBuilder().setFailure(refusal.failure()).build());
    } else {
      timeoutTimer.cancel();
      channel
          .deregister()
          .addListener(ignored -> moveChannel((Network.Accept) admission, response));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timeoutTimer.cancel();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof MalformedDataException) {
      LOGGER.warn(
          "Closing the connection from {}: {}", channel.remoteAddress(), error.getMessage());
    } else if (!(error instanceof IOException)) {
      acceptorLoop.reportFatalError(error);
    }
    closeChannel(channel);
  }

  private void sendRefusal(HelloResponse response) {
    channel
        .writeAndFlush(Handshake.encodeResponse(response))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private void moveChannel(Network.Accept accept, HelloResponse response) {
    if (!channel.isActive()) {
      return;
    }
    channel.pipeline().remove(this);
    NettyLoop servingLoop = (NettyLoop) accept.loop();
    NettyConnection connection =
        new NettyConnection(servingLoop, String.valueOf(channel.remoteAddress()), decoder);
    servingLoop
        .getExecutor()
        .register(channel)
        .addListener(
            registration -> {
              if (registration.isSuccess()) {
                servingLoop.runGuarded(
                    () -> connection.startAccepted(channel, response, accept.handlerFactory()));
              }
            });
  }

  private static void closeChannel(Channel channel) {
    var unused = channel.close();
  }
}
