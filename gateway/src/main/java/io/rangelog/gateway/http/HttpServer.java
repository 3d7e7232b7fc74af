package io.rangelog.gateway.http;

import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.rangelog.runtime.netty.ListenerSocket;
import io.rangelog.runtime.netty.TlsContext;
import io.rangelog.runtime.netty.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A listening socket and the one thread that serves its connections. */
public final class HttpServer implements AutoCloseable {
  /**
   * Of the request line, and of the headers. The line may hold two cursors, and the 65,536
   * intervals to which a consumer may subscribe take up to 27 characters each.
   */
  static final int MAX_HEAD_BYTES = 4 << 20;

  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Until then, an evicted connection keeps its unsent bytes. */
  private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 10;

  private final @Nullable TlsContext tls;
  private final HttpLimits limits;
  private final OriginPolicy originPolicy;
  private final ConnectionBudgets budgets;
  private final ExchangeTracker exchanges = new ExchangeTracker();
  private final ListenerSocket socket;
  private volatile Router router;

  /** Binds {@code address}. Connections wait in the backlog until {@link #serveRoutes}. */
  public HttpServer(
      InetSocketAddress address,
      @Nullable TlsContext tls,
      HttpLimits limits,
      OriginPolicy originPolicy)
      throws IOException {
    this.tls = tls;
    this.limits = limits;
    this.originPolicy = originPolicy;
    this.budgets = new ConnectionBudgets(limits);
    this.router = new Router(List.of(), originPolicy);
    this.socket = new ListenerSocket("HTTP", "gateway-http", address, this::addHandlers);
  }

  public void serveRoutes(List<Route> routes) {
    router = new Router(routes, originPolicy);
    socket.startAccepting();
  }

  public int getPort() {
    return socket.getPort();
  }

  /** Returns the server's thread, for timers whose tasks do not block. */
  public ScheduledExecutorService getScheduler() {
    return socket.getScheduler();
  }

  /** Returns how many responses have had each status code. */
  public SortedMap<Integer, Long> getResponseCounts() {
    return exchanges.getResponseCounts();
  }

  /** Refuses further requests. The result completes when the running ones are answered. */
  public CompletableFuture<Void> startDrain() {
    return exchanges.startDrain();
  }

  /** Closes all connections. */
  @Override
  public void close() {
    socket.close();
  }

  private void addHandlers(SocketChannel channel) {
    Transport.limitUnsentBytes(channel);
    HttpConnection connection = new HttpConnection(channel, router, limits, budgets, exchanges);
    channel.pipeline().addLast(new WriteProgressHandler(connection::onWriteProgress));
    if (tls != null) {
      SslHandler handler = tls.createServerHandler(channel.alloc());
      handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
      channel.pipeline().addLast(handler);
    }
    HttpDecoderConfig decoderConfig =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setHeadersFactory(
                new BoundedHeadersFactory(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(
                new BoundedHeadersFactory(DefaultHttpHeadersFactory.trailersFactory()));
    channel
        .pipeline()
        .addLast(
            connection.getIdleHandler(),
            connection.getHeadMeter(),
            // The budget for heads bounds pipelined requests, and reading stops while any wait.
            new HttpServerCodec(decoderConfig, /* maxPipelineDepth= */ Integer.MAX_VALUE),
            connection);
  }
}
