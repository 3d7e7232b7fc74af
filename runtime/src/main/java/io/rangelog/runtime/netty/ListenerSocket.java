package io.rangelog.runtime.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A listening socket for clients of another protocol, and the one thread that serves its
 * connections.
 */
public final class ListenerSocket implements AutoCloseable {
  private final EventLoopGroup loop;
  private final Channel listener;

  /**
   * Binds {@code address}. Connections wait in the backlog until {@link #startAccepting}.
   *
   * @param initializer receives each connection that the {@link SocketBudget} admits
   */
  public ListenerSocket(
      String protocolName,
      String threadName,
      InetSocketAddress address,
      Consumer<SocketChannel> initializer)
      throws IOException {
    Transport transport = Transport.selectBest();
    loop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(threadName, true), transport.createIoHandlerFactory());
    ChannelFactory<ServerChannel> channelFactory = transport::createServerChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(channelFactory)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    if (SocketBudget.PROCESS.tryAddSocket(channel)
                        && channel.remoteAddress() != null
                        && SocketBudget.PROCESS.tryAdmitClient(
                            channel, protocolName + " " + channel.remoteAddress().getAddress())) {
                      initializer.accept(channel);
                    } else {
                      var unused = channel.close();
                    }
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for %s on %s:%d: %s"
              .formatted(protocolName, address.getHostString(), address.getPort(), binding.cause()),
          binding.cause());
    }
  }

  public void startAccepting() {
    listener.config().setAutoRead(true);
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Returns the socket's thread, for timers whose tasks do not block. */
  public ScheduledExecutorService getScheduler() {
    return loop;
  }

  /** Closes all connections. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
