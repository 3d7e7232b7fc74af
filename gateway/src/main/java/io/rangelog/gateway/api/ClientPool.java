package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One client per bearer token, opened by its first request and closed when idle. Thread-safe. */
final class ClientPool implements AutoCloseable {
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final Set<ErrorCode> CLIENT_FAILURE_CODES =
      Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.TLS_FAILED, ErrorCode.INTERNAL);

  /** A handler that needs the caller's client. */
  interface SessionHandler {
    Response handleRequest(Request request, Session session)
        throws IOException, InterruptedException;
  }

  /** The client of one token. It stays open while it has references. */
  final class Session {
    private final String token;
    private final RangelogClient client;
    private int referenceCount;
    private long releaseNanos;
    private boolean isDiscarded;

    private Session(String token) {
      this.token = token;
      this.client = clientFactory.apply(token);
    }

    boolean hasToken() {
      return !token.isEmpty();
    }

    /** Returns a text without slashes that tokens share exactly if they share producer IDs. */
    String resolveNamespace() {
      return namespaceResolver.apply(token);
    }

    RangelogClient getClient() {
      return client;
    }

    GatewayClient getGatewayClient() {
      return (GatewayClient) client;
    }

    /** Keeps the client open after the handler has returned, until {@link #release}. */
    void retain() {
      synchronized (ClientPool.this) {
        referenceCount++;
      }
    }

    void release() {
      synchronized (ClientPool.this) {
        referenceCount--;
        releaseNanos = clock.getAsLong();
        if (isDiscarded && referenceCount == 0) {
          closeSession(this);
        }
      }
    }

    /**
     * After a failure of the client itself, makes later requests with this token open a new one.
     */
    void reportFailure(ErrorCode code) {
      if (CLIENT_FAILURE_CODES.contains(code)) {
        synchronized (ClientPool.this) {
          isDiscarded = true;
          sessions.remove(token, this);
        }
      }
    }
  }

  private final Function<String, RangelogClient> clientFactory;
  private final int maxClientCount;
  private final LongSupplier clock;
  private final Map<String, Session> sessions = new HashMap<>();
  private final ProducerCache producers = new ProducerCache();
  private volatile UnaryOperator<String> authenticator = UnaryOperator.identity();
  private volatile UnaryOperator<String> namespaceResolver = _ -> "";
  private @Nullable StateBudget bodyBudget;

  ClientPool(
      Function<String, RangelogClient> clientFactory, int maxClientCount, LongSupplier clock) {
    this.clientFactory = clientFactory;
    this.maxClientCount = maxClientCount;
    this.clock = clock;
  }

  /** See {@link Api#setAuthenticator}. */
  void setAuthenticator(UnaryOperator<String> tokenAuthenticator) {
    authenticator = tokenAuthenticator;
  }

  void setNamespaceResolver(UnaryOperator<String> resolver) {
    namespaceResolver = resolver;
  }

  synchronized List<GatewayClient> listClients() {
    return sessions.values().stream().map(Session::getGatewayClient).toList();
  }

  /** Returns the producers of the open clients. */
  ProducerCache getProducers() {
    return producers;
  }

  /** Must precede {@link #wrapHandler}. */
  void setBodyBudget(StateBudget budget) {
    bodyBudget = budget;
  }

  /** Reserves the heap of the request's JSON body for as long as {@code handler} runs. */
  Route.Handler wrapHandler(SessionHandler handler) {
    StateBudget budget = bodyBudget;
    return wrapUploadHandler(
        budget == null
            ? handler
            : (request, session) -> {
              try (var _ =
                  budget.reserveRequestBytes(session, StateSizes.estimateBodyBytes(request))) {
                return handler.handleRequest(request, session);
              }
            });
  }

  /** {@code handler} must reserve the heap of the request's body. */
  Route.Handler wrapUploadHandler(SessionHandler handler) {
    return wrapHandler(handler, maxClientCount);
  }

  private Route.Handler wrapHandler(SessionHandler handler, int maxSessionCount) {
    return request -> {
      Session session = acquireSession(authenticator.apply(readToken(request)), maxSessionCount);
      try {
        return handler.handleRequest(request, session);
      } catch (RangelogException e) {
        session.reportFailure(e.getCode());
        throw ApiErrors.convertException(e);
      } finally {
        session.release();
      }
    };
  }

  /** The handler also runs while other tokens use all clients. */
  Route.Handler wrapProbeHandler(SessionHandler handler) {
    return wrapHandler(handler, Integer.MAX_VALUE);
  }

  /** Fails the calls of all clients. Later requests open new ones. */
  synchronized void abortClients(Throwable error) {
    for (Session session : List.copyOf(sessions.values())) {
      session.client.abortAfterFatalError(error);
      discardSession(session);
    }
  }

  synchronized void discardClient(RangelogClient client) {
    sessions.values().stream()
        .filter(session -> session.client.equals(client))
        .findFirst()
        .ifPresent(ClientPool::discardSession);
  }

  private static void discardSession(Session session) {
    session.retain();
    session.reportFailure(ErrorCode.INTERNAL);
    session.release();
  }

  synchronized void closeIdleClients() {
    for (Session session : List.copyOf(sessions.values())) {
      if (session.referenceCount == 0
          && clock.getAsLong() - session.releaseNanos >= IDLE_TIMEOUT.toNanos()) {
        closeSession(session);
      }
    }
  }

  @Override
  public synchronized void close() {
    List.copyOf(sessions.values()).forEach(this::closeSession);
  }

  Session acquireSession(String token) {
    return acquireSession(token, maxClientCount);
  }

  private synchronized Session acquireSession(String token, int maxSessionCount) {
    Session session = sessions.get(token);
    if (session == null) {
      sessions.values().stream()
          .filter(candidate -> candidate.referenceCount == 0)
          .sorted(Comparator.comparingLong(candidate -> candidate.releaseNanos))
          .limit(Math.max(0, sessions.size() + 1 - maxClientCount))
          .toList()
          .forEach(this::closeSession);
      if (sessions.size() >= maxSessionCount) {
        throw HttpException.createOverloaded(
            "the limit of " + maxSessionCount + " tokens in use at once is reached");
      }
      session = new Session(token);
      sessions.put(token, session);
    }
    session.retain();
    return session;
  }

  private void closeSession(Session session) {
    sessions.remove(session.token, session);
    producers.removeSenders(session.client);
    // Closing waits for the client's sends.
    Thread.startVirtualThread(session.client::close);
  }

  /** Returns the empty string for a request without a token. */
  private static String readToken(Request request) {
    String token = request.findBearerToken();
    if (token.isEmpty() && request.findHeader(HttpHeaderNames.AUTHORIZATION) != null) {
      throw new HttpException(
          HttpResponseStatus.UNAUTHORIZED,
          "UNAUTHENTICATED",
          "the Authorization header must have the form 'Bearer TOKEN'");
    }
    return token;
  }
}
