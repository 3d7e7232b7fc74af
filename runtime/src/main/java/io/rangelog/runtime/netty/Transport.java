package io.rangelog.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import org.slf4j.LoggerFactory;

/** The operating system interface. NIO rounds timers up to whole milliseconds; epoll does not. */
public enum Transport {
  EPOLL,
  NIO;

  private static final int FIRST_JDK_WITH_JNI_WARNING = 24;

  private static final long MAX_UNSENT_BYTES = 128 << 10;

  private static volatile boolean allowsClassUnloading;

  /**
   * Keeps a client that stops reading from filling a send buffer of several MiB in the kernel.
   * Unlike a smaller buffer, this does not limit the bytes in flight. It has no effect on NIO
   * channels.
   */
  public static void limitUnsentBytes(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      try {
        socket.config().setTcpNotSentLowAt(MAX_UNSENT_BYTES);
      } catch (ChannelException e) {
        // The client has already closed the connection, or the kernel lacks the option.
        LoggerFactory.getLogger(Transport.class).debug("Cannot set TCP_NOTSENT_LOWAT", e);
      }
    }
  }

  /**
   * Turns off the native library and Netty's JFR events, each of which keeps this class loader
   * alive. It must precede the first client. Shading relocates the property's name with Netty.
   */
  public static void allowClassUnloading() {
    allowsClassUnloading = true;
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  public static Transport selectBest() {
    return !allowsClassUnloading && isNativeAccessEnabled() && Epoll.isAvailable() ? EPOLL : NIO;
  }

  /** Loading a native library without {@code --enable-native-access} would print a warning. */
  static boolean isNativeAccessEnabled() {
    if (Runtime.version().feature() < FIRST_JDK_WITH_JNI_WARNING) {
      return true;
    }
    try {
      return (boolean)
          Module.class.getMethod("isNativeAccessEnabled").invoke(Channel.class.getModule());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Module.isNativeAccessEnabled is not accessible", e);
    }
  }

  public IoHandlerFactory createIoHandlerFactory() {
    return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  Channel createChannel() {
    return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  public ServerChannel createServerChannel() {
    return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }
}
