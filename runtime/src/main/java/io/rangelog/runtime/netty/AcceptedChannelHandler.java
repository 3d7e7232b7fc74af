package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslHandler;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the TLS handshake and reads HELLO on the acceptor loop, then moves the channel to the loop
 * that will serve it. An unauthenticated connection therefore never reaches a serving loop.
 */
final class AcceptedChannelHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final byte TLS_HANDSHAKE_RECORD_TYPE = 22;

  /** What the channels of one listening socket share. */
  record Listener(
      NettyLoop loop,
      Function<Hello, Network.Admission> acceptor,
      long timeoutNanos,
      @Nullable TlsContext tls,
      ClientLimits limits,
      PendingHandshakes handshakes,
      ClientAccounts accounts,
      PeerQueueBudget peerQueues,
      ThrottledLog log) {}

  private final Listener listener;
  private final Channel channel;
  private final String host;
  private final FrameDecoder decoder = new FrameDecoder();
  private final EventLoop.Timer timeoutTimer;
  private boolean inputReceived;
  private boolean answered;

  private AcceptedChannelHandler(Listener listener, Channel channel, String host) {
    this.listener = listener;
    this.channel = channel;
    this.host = host;
    this.timeoutTimer =
        listener.loop().schedule(listener.timeoutNanos(), () -> TlsContext.closeChannel(channel));
  }

  static void startHandshake(Listener listener, Channel channel) {
    if (!(channel.remoteAddress() instanceof InetSocketAddress remoteAddress)) {
      // The peer has already reset the connection.
      TlsContext.closeChannel(channel);
      return;
    }
    String host = remoteAddress.getAddress().getHostAddress();
    if (!listener.handshakes().addChannel(channel, host)) {
      listener
          .log()
          .logWarning(
              String.format(
                  "Refused a connection from %s, which has %d unfinished handshakes",
                  host, listener.limits().maxHandshakeCount()));
      TlsContext.closeChannel(channel);
      return;
    }
    TlsContext tls = listener.tls();
    if (tls != null) {
      // A plaintext HELLO passes through, only to be refused with the cause.
      channel.pipeline().addLast(new OptionalSslHandler(tls.getListeningContext()));
    }
    channel.pipeline().addLast(new AcceptedChannelHandler(listener, channel, host));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    if (!inputReceived && input.isReadable()) {
      inputReceived = true;
      if (listener.tls() == null
          && input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD_TYPE) {
        sendRefusal(StatusCode.TLS_FAILED, "the broker does not use TLS");
        return;
      }
    }
    FrameType type = answered ? null : decoder.readFrame(input);
    if (input.isReadable()) {
      throw new MalformedDataException("the peer sent data before HELLO_RESPONSE");
    }
    if (type != null) {
      answerHello(Handshake.parseHello(type, decoder.takePayload()));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endHandshake();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof MalformedDataException) {
      logRefusal(String.valueOf(error.getMessage()));
    } else if (error instanceof DecoderException) {
      logRefusal("TLS failed: " + TlsContext.describeError(error));
    } else if (!(error instanceof IOException)) {
      listener.loop().reportFatalError(error);
    }
    TlsContext.closeChannel(channel);
  }

  private void answerHello(Hello hello) {
    answered = true;
    channel.config().setAutoRead(false);
    HelloResponse response = WireVersion.negotiateVersion(hello, WireVersion.CURRENT);
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    if (listener.tls() != null && tlsHandler != null) {
      listener.tls().watchForRevocation(channel, tlsHandler);
    }
    if (listener.tls() != null && tlsHandler == null) {
      sendRefusal(
          StatusCode.TLS_FAILED, "the broker requires TLS, but the connection is plaintext");
    } else if (response.hasFailure()) {
      sendRefusal(response.getFailure());
    } else if (tlsHandler != null
        && !WireVersion.isClient(hello.getKind())
        && !TlsContext.hasPeerCertificate(tlsHandler)) {
      sendRefusal(
          StatusCode.UNAUTHENTICATED,
          "a " + hello.getKind() + " connection requires a broker certificate");
    } else {
      Network.Admission admission = listener.acceptor().apply(hello);
      if (admission instanceof Network.Accept accept) {
        acceptChannel(hello, accept, response);
      } else {
        sendRefusal(((Network.Refuse) admission).failure());
      }
    }
  }

  private void acceptChannel(Hello hello, Network.Accept accept, HelloResponse response) {
    NettyLoop servingLoop = (NettyLoop) accept.loop();
    NettyConnection connection =
        new NettyConnection(
            servingLoop, String.valueOf(channel.remoteAddress()), decoder, listener.log());
    if (WireVersion.isClient(hello.getKind())) {
      String clientName =
          accept.tokenName().isEmpty() ? "address " + host : "token '" + accept.tokenName() + "'";
      if (!SocketBudget.PROCESS.tryAdmitClient(channel, hello.getKind() + " " + clientName)) {
        sendRefusal(StatusCode.RESOURCE_EXHAUSTED, SocketBudget.PROCESS.describeShortage());
        return;
      }
      if (!listener.accounts().hasHeapForConnection(clientName)) {
        sendRefusal(
            StatusCode.RESOURCE_EXHAUSTED,
            "the broker's heap has no room for another connection of "
                + clientName
                + ": close unused consumers and clients, or raise its -Xmx");
        return;
      }
      ClientAccounts.Lease lease =
          listener.accounts().acquireLease(clientName, connection::submitEviction);
      if (lease == null) {
        sendRefusal(
            StatusCode.TOO_MANY_CONNECTIONS,
            String.format(
                "%s has reached the limit of %d connections to one broker",
                clientName, listener.limits().maxConnectionCount()));
        return;
      }
      channel.closeFuture().addListener(ignored -> lease.release());
      connection.applyClientLimits(lease);
    } else {
      connection.applyPeerLimits(listener.peerQueues());
    }
    endHandshake();
    channel.deregister().addListener(ignored -> moveChannel(connection, accept, response));
  }

  private void moveChannel(
      NettyConnection connection, Network.Accept accept, HelloResponse response) {
    if (!channel.isActive()) {
      return;
    }
    channel.pipeline().remove(this);
    NettyLoop servingLoop = (NettyLoop) accept.loop();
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

  private void endHandshake() {
    timeoutTimer.cancel();
    listener.handshakes().removeChannel(channel);
  }

  private void sendRefusal(StatusCode code, String message) {
    sendRefusal(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  private void sendRefusal(Failure failure) {
    answered = true;
    if (failure.getCode() != StatusCode.UNAVAILABLE) {
      logRefusal(failure.getMessage());
    }
    channel
        .writeAndFlush(
            Handshake.encodeResponse(HelloResponse.newBuilder().setFailure(failure).build()))
        .addListener(ignored -> TlsContext.closeChannel(channel));
  }

  private void logRefusal(String reason) {
    listener.log().logWarning("Refused a connection from " + host + ": " + reason);
  }
}
