package io.rangelog.runtime.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates TCP channels. Host names are resolved on separate threads, because that may block. */
final class NettyNetwork implements Network {
  private static final int MAX_CONCURRENT_RESOLUTIONS = 256;
  private static final int MIN_READ_BYTES = 1 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** For each address of a host name but the last. Below a client's silence timeout. */
  private static final int ADDRESS_TIMEOUT_MILLIS = 300;

  /** With {@link #MAX_READ_BYTES}, bounds the share of a loop pass that one connection takes. */
  private static final int MAX_READS_PER_PASS = 8;

  private final Transport transport;
  private final long handshakeTimeoutNanos;
  private final Supplier<NettyLoop> acceptorLoopFactory;
  private final ExecutorService resolver;
  private final HostResolver hostResolver;
  private final @Nullable TlsContext tls;
  private final ClientLimits limits;
  private final PeerQueueBudget peerQueues;
  private final ThrottledLog log = new ThrottledLog();
  private final List<NettyLoop> acceptorLoops = new CopyOnWriteArrayList<>();
  private final ChannelGroup serverChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

  NettyNetwork(
      Transport transport,
      long handshakeTimeoutNanos,
      Supplier<NettyLoop> acceptorLoopFactory,
      ThreadFactory resolverThreadFactory,
      @Nullable TlsContext tls,
      ClientLimits limits) {
    this.tls = tls;
    this.limits = limits;
    this.peerQueues = new PeerQueueBudget(limits.memory().getPeerQueueBytes());
    this.transport = transport;
    this.handshakeTimeoutNanos = handshakeTimeoutNanos;
    this.acceptorLoopFactory = acceptorLoopFactory;
    this.resolver =
        new ThreadPoolExecutor(
            0,
            MAX_CONCURRENT_RESOLUTIONS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            resolverThreadFactory);
    this.hostResolver = new HostResolver(resolver, NettyNetwork::resolveAllAddresses);
  }

  @Override
  public Connection connect(
      EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
    NettyLoop nettyLoop = (NettyLoop) loop;
    NettyConnection connection = new NettyConnection(nettyLoop, address, new FrameDecoder(), log);
    if (!WireVersion.isClient(hello.getKind())) {
      connection.applyPeerLimits(peerQueues);
    }
    connection.startConnecting(handler, handshakeTimeoutNanos);
    // Deferred, because an immediate failure must not call the handler inline.
    loop.execute(() -> resolveAndConnect(nettyLoop, connection, address, hello));
    return connection;
  }

  @Override
  public void listen(String address, Function<Hello, Admission> acceptor) {
    InetSocketAddress socketAddress = resolveAddress(HostAndPort.parse(address));
    NettyLoop acceptorLoop = acceptorLoopFactory.get();
    acceptorLoops.add(acceptorLoop);
    AcceptedChannelHandler.Listener listener =
        new AcceptedChannelHandler.Listener(
            acceptorLoop,
            acceptor,
            handshakeTimeoutNanos,
            tls,
            limits,
            new PendingHandshakes(
                Math.min(
                    limits.maxHandshakeCount(),
                    SocketBudget.PROCESS.getMaxHandshakeCountPerHost())),
            new ClientAccounts(limits),
            peerQueues,
            log);
    ChannelFactory<ServerChannel> channelFactory = transport::createServerChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptorLoop.getExecutor())
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (!SocketBudget.PROCESS.tryAddSocket(channel)) {
                      log.logWarning(
                          "Refused a connection: " + SocketBudget.PROCESS.describeShortage());
                      TlsContext.closeChannel(channel);
                      return;
                    }
                    configureChannel(channel);
                    AcceptedChannelHandler.startHandshake(listener, channel);
                  }
                })
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      Throwable cause = binding.cause();
      String reason = socketAddress.isUnresolved() ? "unknown host" : cause.getMessage();
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + reason, new IOException(cause));
    }
    serverChannels.add(binding.channel());
  }

  @Override
  public CompletableFuture<List<String>> resolveHost(String host) {
    try {
      return hostResolver
          .resolveHost(host)
          .thenApply(addresses -> addresses.stream().map(InetAddress::getHostAddress).toList());
    } catch (RejectedExecutionException e) {
      return CompletableFuture.completedFuture(List.of());
    }
  }

  @Override
  public boolean isShortOfDescriptors() {
    return SocketBudget.PROCESS.isLow();
  }

  @Override
  public boolean usesTls() {
    return tls != null;
  }

  /**
   * Must precede the stop of the serving loops: a stopping loop cannot register an accepted
   * channel.
   */
  void stopListening() {
    serverChannels.close().awaitUninterruptibly(NettyLoop.STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    acceptorLoops.forEach(NettyLoop::requestStop);
    acceptorLoops.forEach(NettyLoop::waitUntilStopped);
  }

  void stopResolver() {
    resolver.shutdownNow();
  }

  private void resolveAndConnect(
      NettyLoop loop, NettyConnection connection, String address, Hello hello) {
    HostAndPort target;
    try {
      target = HostAndPort.parse(address);
    } catch (IllegalArgumentException e) {
      connection.fail(StatusCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      return;
    }
    if (NetUtil.isValidIpV4Address(target.host()) || NetUtil.isValidIpV6Address(target.host())) {
      openChannel(loop, connection, target, resolveAllAddresses(target.host()), hello);
      return;
    }
    try {
      var unused =
          hostResolver
              .resolveHost(target.host())
              .thenAccept(
                  addresses -> {
                    List<InetAddress> candidates = orderAddresses(addresses, hello);
                    loop.execute(() -> openChannel(loop, connection, target, candidates, hello));
                  });
    } catch (RejectedExecutionException e) {
      connection.fail(MAX_CONCURRENT_RESOLUTIONS + " name resolutions are already in progress");
    }
  }

  /** Connects to the first of {@code candidates} that accepts a TCP connection. */
  private void openChannel(
      NettyLoop loop,
      NettyConnection connection,
      HostAndPort address,
      List<InetAddress> candidates,
      Hello hello) {
    if (connection.isClosed()) {
      return;
    }
    if (candidates.isEmpty()) {
      connection.fail("unknown host");
      return;
    }
    Channel channel;
    try {
      channel = transport.createChannel();
    } catch (ChannelException e) {
      // For example, the process has no free file descriptor.
      connection.fail(String.valueOf(e.getMessage()));
      return;
    }
    configureChannel(channel);
    // Registration completes inline on the channel's own loop; if it fails, so does the connect.
    var unused = loop.getExecutor().register(channel);
    if (!SocketBudget.PROCESS.tryAddSocket(channel)
        || (WireVersion.isClient(hello.getKind())
            && !SocketBudget.PROCESS.tryAdmitClient(channel, "outgoing " + hello.getKind()))) {
      TlsContext.closeChannel(channel);
      connection.fail(StatusCode.RESOURCE_EXHAUSTED, SocketBudget.PROCESS.describeShortage());
      return;
    }
    List<InetAddress> remaining = candidates.subList(1, candidates.size());
    if (!remaining.isEmpty()) {
      channel.config().setConnectTimeoutMillis(ADDRESS_TIMEOUT_MILLIS);
    }
    connection.setConnectingChannel(channel);
    channel
        .connect(new InetSocketAddress(candidates.get(0), address.port()))
        .addListener(
            attempt -> {
              if (attempt.isSuccess()) {
                if (tls != null) {
                  tls.addConnectingHandler(channel, address);
                }
                connection.sendHello(hello);
              } else if (remaining.isEmpty() || loop.isStopping()) {
                connection.fail(String.valueOf(attempt.cause().getMessage()));
              } else {
                TlsContext.closeChannel(channel);
                openChannel(loop, connection, address, remaining, hello);
              }
            });
  }

  /** Returns no address for an unknown host. */
  private static List<InetAddress> resolveAllAddresses(String host) {
    try {
      return Arrays.asList(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /** Returns the addresses in the order in which to try them. */
  private static List<InetAddress> orderAddresses(List<InetAddress> resolved, Hello hello) {
    List<InetAddress> addresses = new ArrayList<>(resolved);
    if (hello.getKind() == ConnectionKind.CLIENT_CONTROL && !addresses.isEmpty()) {
      // A bootstrap name may stand for several brokers, and one that hangs still accepts
      // connections.
      int preferredLength = addresses.get(0).getAddress().length;
      Collections.shuffle(addresses);
      addresses.sort(
          Comparator.comparing(address -> address.getAddress().length != preferredLength));
    }
    return addresses;
  }

  private static void configureChannel(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, 16 * MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READS_PER_PASS));
  }

  private static InetSocketAddress resolveAddress(HostAndPort address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
