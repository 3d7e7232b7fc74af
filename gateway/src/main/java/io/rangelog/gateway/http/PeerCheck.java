package io.rangelog.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel;

/**
 * Asks the operating system whether a peer has closed its connection. {@link Channel#isActive} is
 * no answer, because after a pause of the process the event loop has not yet read the close.
 */
final class PeerCheck {
  private static final int TCP_ESTABLISHED = 1;

  /** The end of the stream may follow a TLS alert, or a few pipelined requests. */
  private static final int NIO_READ_COUNT = 3;

  private PeerCheck() {}

  /**
   * Must run on the channel's event loop.
   *
   * @param mayRead whether the connection has room for more input; NIO shows a close only to a read
   */
  static boolean isPeerConnected(Channel channel, boolean mayRead) {
    if (channel instanceof EpollSocketChannel socket) {
      try {
        return socket.isActive() && socket.tcpInfo().state() == TCP_ESTABLISHED;
      } catch (ChannelException e) {
        return false;
      }
    }
    for (int count = 0; mayRead && count < NIO_READ_COUNT && channel.isActive(); count++) {
      ((AbstractNioChannel.NioUnsafe) channel.unsafe()).read();
    }
    return channel.isActive();
  }
}
