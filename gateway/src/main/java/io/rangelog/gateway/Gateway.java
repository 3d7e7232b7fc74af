package io.rangelog.gateway;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.assembly.SharedClientThreads;
import io.rangelog.gateway.api.Api;
import io.rangelog.gateway.api.ApiLimits;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.HttpServer;
import io.rangelog.gateway.http.OriginPolicy;
import io.rangelog.gateway.http.Route;
import io.rangelog.runtime.RepeatingTask;
import io.rangelog.runtime.netty.TlsContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The HTTP server of one broker process. Until its first request it has one thread, no client. */
public final class Gateway implements AutoCloseable {
  /** How long a stopping broker waits for the commits of its workers' open batches. */
  private static final Duration COMMIT_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** How long it then waits for the running requests. */
  private static final Duration REQUEST_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private final SharedClientThreads clientThreads;
  private final HttpServer server;
  private final Api api;
  private final Supplier<String> clusterId;

  /**
   * Binds {@code address}, and answers no request before {@link #start}.
   *
   * @param clientConfigFactory takes a bearer token, which is empty for a request without one
   */
  public Gateway(
      InetSocketAddress address,
      @Nullable TlsContext tls,
      OriginPolicy originPolicy,
      GatewayLimits limits,
      Function<String, ClientConfig.Builder> clientConfigFactory)
      throws IOException {
    this.server = new HttpServer(address, tls, limits.createHttpLimits(), originPolicy);
    this.clientThreads = new SharedClientThreads("gateway", tls, this::abortClients);
    this.clusterId = () -> clientConfigFactory.apply("").build().clusterId();
    ApiLimits apiLimits = limits.createApiLimits();
    this.api =
        new Api(
            token ->
                clientThreads.createClient(
                    clientConfigFactory
                        .apply(token)
                        .setSendBufferBytes(apiLimits.getSendBufferBytes())
                        .setSendTimeout(apiLimits.sendTimeout())
                        .build(),
                    this::discardClient),
            apiLimits);
    if (tls == null) {
      // A client without TLS sends no token, so all callers share one.
      api.setAuthenticator(_ -> "");
    }
  }

  /** Serves the API, the console and {@code processRoutes}, for which no token is checked. */
  public void start(List<Route> processRoutes) {
    List<Route> routes = new ArrayList<>(api.createRoutes(clusterId));
    routes.addAll(StaticFiles.createRoutes());
    processRoutes.forEach(route -> routes.add(route.toProbe()));
    server.serveRoutes(routes);
    RepeatingTask.startTask(
        server.getScheduler(), "maintenance of the HTTP API", api::closeIdleResources);
  }

  /**
   * Refuses each request with an unknown bearer token. Must follow each change of rights, because
   * prefetched records are served without a check.
   *
   * @param findNamespace returns a text that identifies a known token's producer namespace, or null
   *     for an unknown token
   */
  public void replaceTokens(Function<String, @Nullable String> findNamespace) {
    api.setNamespaceResolver(token -> requireNamespace(token, findNamespace));
    api.setAuthenticator(
        token -> {
          var _ = requireNamespace(token, findNamespace);
          return token;
        });
    api.discardPrefetchedRecords();
  }

  public int getPort() {
    return server.getPort();
  }

  /** Returns how many responses have had each status code. */
  public SortedMap<Integer, Long> getResponseCounts() {
    return server.getResponseCounts();
  }

  /** Lets the workers commit and leave, then refuses new requests and answers the running ones. */
  public void drainRequests() {
    try {
      CompletableFuture.allOf(api.drainWorkers(COMMIT_DRAIN_TIMEOUT), server.startDrain())
          .get(REQUEST_DRAIN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LoggerFactory.getLogger(Gateway.class)
          .warn("Some HTTP requests get no response before the stop: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    // An exiting JVM would accept connections that it never answers.
    server.close();
  }

  @Override
  public void close() {
    server.close();
    api.close();
    clientThreads.close();
  }

  private static String requireNamespace(
      String token, Function<String, @Nullable String> findNamespace) {
    String namespace = findNamespace.apply(token);
    if (namespace == null) {
      throw new HttpException(
          HttpResponseStatus.UNAUTHORIZED,
          "UNAUTHENTICATED",
          token.isEmpty()
              ? "the broker requires a token, but the client sent none"
              : "the token is not in the broker's tokens file");
    }
    return namespace;
  }

  private void abortClients(Throwable error) {
    api.abortClients(error);
  }

  private void discardClient(RangelogClient client) {
    api.discardClient(client);
  }
}
