package io.rangelog.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.gateway.api.Api;
import io.rangelog.gateway.api.ApiLimits;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.HttpLimits;
import io.rangelog.gateway.http.HttpServer;
import io.rangelog.gateway.http.OriginPolicy;
import io.rangelog.gateway.http.Route;
import io.rangelog.runtime.HeapBudget;
import io.rangelog.runtime.netty.SocketBudget;
import io.rangelog.runtime.netty.TlsContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The HTTP server of one broker process. Until its first request it has one thread, no client. */
public final class Gateway implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 8 << 20;
  private static final int MAX_CLIENT_COUNT = 64;

  /** Keeps the three descriptors of each client's event loop small beside the socket budget. */
  private static final int SOCKETS_PER_CLIENT = 48;

  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(30);

  private final HttpServer server;
  private final Api api;

  /**
   * Binds {@code address}, and answers no request before {@link #start}.
   *
   * @param clientConfigFactory takes a bearer token, which is empty for a request without one
   */
  public Gateway(
      InetSocketAddress address,
      @Nullable TlsContext tls,
      OriginPolicy originPolicy,
      Function<String, ClientConfig.Builder> clientConfigFactory)
      throws IOException {
    int socketCount = SocketBudget.PROCESS.getMaxSocketCount();
    this.server = new HttpServer(address, tls, createHttpLimits(socketCount), originPolicy);
    ApiLimits apiLimits = createApiLimits(socketCount);
    this.api =
        new Api(
            token ->
                RangelogClient.connect(
                    clientConfigFactory
                        .apply(token)
                        // One token cannot take the whole budget.
                        .setSendBufferBytes(apiLimits.maxUnacknowledgedBytes() / 4)
                        .setSendTimeout(SEND_TIMEOUT)
                        .build(),
                    tls == null ? null : tls.getAnonymousContext()),
            apiLimits);
    if (tls == null) {
      // A client without TLS sends no token, so all callers share one.
      api.setAuthenticator(_ -> "");
    }
  }

  /** The gateway shares the broker's heap, so its budgets are fractions of the base size. */
  public static HttpLimits createHttpLimits(int socketCount) {
    int connectionCount = computeMaxConnectionCount(socketCount);
    return new HttpLimits(
        connectionCount,
        connectionCount * 3 / 4,
        MAX_BODY_BYTES,
        Math.max(MAX_BODY_BYTES, HeapBudget.getBaseBytes() / 16),
        Duration.ofSeconds(60));
  }

  public static ApiLimits createApiLimits(int socketCount) {
    long baseBytes = HeapBudget.getBaseBytes();
    return new ApiLimits(
        Math.clamp(socketCount / SOCKETS_PER_CLIENT, 1, MAX_CLIENT_COUNT),
        // Event streams hold up to an eighth of the connections between two requests.
        computeMaxConnectionCount(socketCount) * 27 / 32,
        Math.clamp(baseBytes >> 22, 16, 4096),
        baseBytes / 8,
        Math.clamp(baseBytes / 8, 2 * MAX_BODY_BYTES, 1 << 30),
        SEND_TIMEOUT);
  }

  private static int computeMaxConnectionCount(int socketCount) {
    return Math.min(Math.clamp(HeapBudget.getBaseBytes() >> 19, 64, 16_384), socketCount / 4);
  }

  /** Serves the API, the console and {@code processRoutes}, for which no token is checked. */
  public void start(List<Route> processRoutes) {
    List<Route> routes = new ArrayList<>(api.createRoutes());
    routes.addAll(StaticFiles.createRoutes());
    routes.addAll(processRoutes);
    server.serveRoutes(routes);
    closeIdleResources();
  }

  /**
   * Refuses each request whose bearer token fails {@code isKnownToken}. Must follow each change of
   * rights, because prefetched records are served without a check.
   */
  public void replaceTokens(Predicate<String> isKnownToken) {
    api.setAuthenticator(
        token -> {
          if (!isKnownToken.test(token)) {
            throw new HttpException(
                HttpResponseStatus.UNAUTHORIZED,
                "UNAUTHENTICATED",
                token.isEmpty()
                    ? "the broker requires a token, but the client sent none"
                    : "the token is not in the broker's tokens file");
          }
          return token;
        });
    api.discardPrefetchedRecords();
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
    api.close();
  }

  private void closeIdleResources() {
    var _ =
        server
            .getScheduler()
            .schedule(
                this::closeIdleResources, api.closeIdleResources().toNanos(), TimeUnit.NANOSECONDS);
  }
}
