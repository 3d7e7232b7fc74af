package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.RangelogException;
import io.rangelog.client.control.CallGuard;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Request;
import io.rangelog.gateway.http.Route;
import io.rangelog.protocol.Hashes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps one copy of an administrative request from taking effect after its caller has repeated it.
 * Each change needs a single-use ticket from the Raft leader.
 *
 * <p>A plain request uses a ticket only if its caller was connected after the ticket's issue. The
 * repeat then follows the issue, and revokes the ticket, however long this process pauses.
 *
 * <p>A request with an idempotency key returns each new ticket to its caller. It thus also needs no
 * close to arrive, and the cluster recognizes the repeat of a change that was applied.
 */
final class RequestGuard implements CallGuard {
  private static final String KEY_PARAMETER = "idempotencyKey";
  private static final String TICKET_PARAMETER = "ticket";
  private static final int MAX_KEY_LENGTH = 256;

  private final Request request;
  private final long idempotencyKey;
  private final long ticket;
  private volatile long newTicket;

  private RequestGuard(Request request, long idempotencyKey, long ticket) {
    this.request = request;
    this.idempotencyKey = idempotencyKey;
    this.ticket = ticket;
  }

  /** Returns a route for a handler that calls {@link #runChange}. */
  static Route createRoute(HttpMethod method, String path, Route.Handler handler) {
    return Route.create(method, path, handler, KEY_PARAMETER, TICKET_PARAMETER);
  }

  static CallGuard createForPlainRequest(Request request) {
    return new RequestGuard(request, /* idempotencyKey= */ 0, /* ticket= */ 0);
  }

  /**
   * Returns the result of {@code change}.
   *
   * @param arguments the operation and its parsed body. They are part of the cluster's key, so that
   *     another change with the same caller's key does not count as a repeat.
   */
  static <T> T runChange(Request request, List<Object> arguments, Function<CallGuard, T> change) {
    RequestGuard guard = readGuard(request, arguments);
    try {
      return change.apply(guard);
    } catch (RangelogException e) {
      if (guard.newTicket == 0) {
        throw e;
      }
      throw new HttpException(
              HttpResponseStatus.PRECONDITION_REQUIRED,
              "TICKET_REQUIRED",
              "repeat the request with the same idempotencyKey, and this ticket as parameter ticket")
          .withField("ticket", Long.toString(guard.newTicket));
    }
  }

  @Override
  public long getIdempotencyKey() {
    return idempotencyKey;
  }

  @Override
  public long getTicket() {
    return ticket;
  }

  @Override
  public CompletableFuture<Boolean> checkTicket(long issuedTicket) {
    if (idempotencyKey == 0) {
      return request.checkConnection();
    }
    newTicket = issuedTicket;
    return CompletableFuture.completedFuture(false);
  }

  private static RequestGuard readGuard(Request request, List<Object> arguments) {
    String key = request.findParameter(KEY_PARAMETER);
    long ticket = request.getLong(TICKET_PARAMETER, 0, 1, Long.MAX_VALUE);
    if (key == null) {
      if (ticket != 0) {
        throw new IllegalArgumentException("parameter ticket requires idempotencyKey");
      }
      return new RequestGuard(request, /* idempotencyKey= */ 0, /* ticket= */ 0);
    }
    if (key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "parameter idempotencyKey must have 1 to " + MAX_KEY_LENGTH + " characters");
    }
    String identity =
        List.of(request.listValues("topic"), request.listValues("group"), arguments, key)
            .toString();
    // The lowest bit keeps the key from being 0.
    return new RequestGuard(request, Hashes.hashKey(identity.getBytes(UTF_8)) | 1, ticket);
  }
}
