package io.rangelog.runtime.netty;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Owns the threads and sockets of one broker or client. All of its threads are daemon threads. */
public final class NettyRuntime implements AutoCloseable {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private final String threadNamePrefix;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Transport transport;
  private final @Nullable TlsContext tls;
  private final NettyNetwork network;
  private final List<NettyLoop> loops = new ArrayList<>();
  private boolean closed;

  /**
   * Creates a plaintext runtime without threads.
   *
   * @param fatalErrorHandler receives, on the failing loop, each exception that escapes a task or a
   *     connection handler
   */
  public NettyRuntime(String threadNamePrefix, Consumer<Throwable> fatalErrorHandler) {
    this(threadNamePrefix, fatalErrorHandler, null, ClientLimits.createDefault());
  }

  /** Creates a runtime whose connections all use {@code tls}, unless that is null. */
  public NettyRuntime(
      String threadNamePrefix,
      Consumer<Throwable> fatalErrorHandler,
      @Nullable TlsContext tls,
      ClientLimits limits) {
    this(
        threadNamePrefix,
        fatalErrorHandler,
        Transport.selectBest(),
        HANDSHAKE_TIMEOUT,
        tls,
        limits);
  }

  NettyRuntime(
      String threadNamePrefix,
      Consumer<Throwable> fatalErrorHandler,
      Transport transport,
      Duration handshakeTimeout) {
    this(
        threadNamePrefix,
        fatalErrorHandler,
        transport,
        handshakeTimeout,
        null,
        ClientLimits.createDefault());
  }

  private NettyRuntime(
      String threadNamePrefix,
      Consumer<Throwable> fatalErrorHandler,
      Transport transport,
      Duration handshakeTimeout,
      @Nullable TlsContext tls,
      ClientLimits limits) {
    this.threadNamePrefix = threadNamePrefix;
    this.fatalErrorHandler = fatalErrorHandler;
    this.transport = transport;
    this.tls = tls;
    this.network =
        new NettyNetwork(
            transport,
            handshakeTimeout.toNanos(),
            () -> createNettyLoop("acceptor"),
            new DefaultThreadFactory(threadNamePrefix + "-resolver", true),
            tls,
            limits);
  }

  /** Creates a loop whose thread is named {@code <threadNamePrefix>-<name>}. */
  public EventLoop createLoop(String name) {
    return createNettyLoop(name);
  }

  /**
   * Creates a loop without sockets, which runs on the thread of {@code hostLoop} while one thread
   * suffices for both, and otherwise on a thread like that of {@link #createLoop}.
   */
  public EventLoop createHostedLoop(String name, EventLoop hostLoop) {
    return new HostedLoop(createNettyLoop(name), (NettyLoop) hostLoop);
  }

  public Network getNetwork() {
    return network;
  }

  /**
   * Runs the tasks that are already queued, closes all sockets without calling their handlers, and
   * waits for the threads to end. Later tasks and timers are dropped. May be called on a loop.
   */
  @Override
  public void close() {
    List<NettyLoop> stoppingLoops;
    synchronized (this) {
      closed = true;
      stoppingLoops = List.copyOf(loops);
      loops.clear();
    }
    network.stopListening();
    stoppingLoops.forEach(NettyLoop::requestStop);
    stoppingLoops.forEach(NettyLoop::waitUntilStopped);
    network.stopResolver();
  }

  private synchronized NettyLoop createNettyLoop(String name) {
    if (closed) {
      throw new IllegalStateException("cannot create loop " + name + ": the runtime is closed");
    }
    NettyLoop loop = new NettyLoop(threadNamePrefix + "-" + name, transport, fatalErrorHandler);
    loops.add(loop);
    if (tls != null) {
      tls.watchCaFile(loop);
    }
    return loop;
  }
}
