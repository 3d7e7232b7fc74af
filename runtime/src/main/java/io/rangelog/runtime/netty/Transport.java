package io.rangelog.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;

/** The operating system interface. NIO rounds timers up to whole milliseconds; epoll does not. */
enum Transport {
  EPOLL,
  /**
   * Submits the socket writes of a pass in one system call. Off until it is measured against epoll;
   * {@code -Drangelog.ioUring=true} turns it on for that comparison (journal/io-uring.md).
   */
  IO_URING,
  NIO;

  private static final int FIRST_JDK_WITH_JNI_WARNING = 24;

  static Transport selectBest() {
    if (Boolean.getBoolean("rangelog.ioUring")) {
      IoUring.ensureAvailability();
      return IO_URING;
    }
    return isNativeAccessEnabled() && Epoll.isAvailable() ? EPOLL : NIO;
  }

  /** Loading a native library without {@code --enable-native-access} would print a warning. */
  private static boolean isNativeAccessEnabled() {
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

  IoHandlerFactory createIoHandlerFactory() {
    return switch (this) {
      case EPOLL -> EpollIoHandler.newFactory();
      case IO_URING -> IoUringIoHandler.newFactory();
      case NIO -> NioIoHandler.newFactory();
    };
  }

  Channel createChannel() {
    return switch (this) {
      case EPOLL -> new EpollSocketChannel();
      case IO_URING -> new IoUringSocketChannel();
      case NIO -> new NioSocketChannel();
    };
  }

  ServerChannel createServerChannel() {
    return switch (this) {
      case EPOLL -> new EpollServerSocketChannel();
      case IO_URING -> new IoUringServerSocketChannel();
      case NIO -> new NioServerSocketChannel();
    };
  }
}
