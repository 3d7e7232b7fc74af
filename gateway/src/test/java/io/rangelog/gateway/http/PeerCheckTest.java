package io.rangelog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.rangelog.runtime.netty.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerCheckTest {
  @ParameterizedTest
  @EnumSource(Transport.class)
  void closeIsSeenWhileTheEventLoopIsPaused(Transport transport) throws Exception {
    assumeTrue(transport == Transport.NIO || Epoll.isAvailable());
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, transport.createIoHandlerFactory());
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    try (Socket peer = new Socket()) {
      peer.connect(startListener(transport, loop, accepted));
      Channel channel = accepted.get();

      // The loop reads no socket during a task.
      loop.submit(
              () -> {
                assertThat(PeerCheck.isPeerConnected(channel, /* mayRead= */ true)).isTrue();
                peer.getOutputStream().write(1);
                peer.shutdownOutput();
                while (PeerCheck.isPeerConnected(channel, /* mayRead= */ true)) {
                  Thread.onSpinWait();
                }
                return null;
              })
          .get(30, TimeUnit.SECONDS);
    } finally {
      var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  private static InetSocketAddress startListener(
      Transport transport, EventLoopGroup loop, CompletableFuture<Channel> accepted)
      throws InterruptedException {
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(loop)
            .channelFactory(transport::createServerChannel)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.complete(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel()
            .localAddress();
  }
}
