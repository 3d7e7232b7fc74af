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
import io.rangelog.protocol.proto.CallerKey;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps one copy of an administrative request from taking effect after its caller has repeated it.
 * Each change needs a single-use ticket from the Raft leader.
 *
 * <p>A plain request uses a ticket only if its caller was connected after the ticket's issue. The
 * repeat then follows the issue, and revokes the ticket, however long this process pauses.
 *
 * <p>A request with an idempotency key returns each new ticket to its caller. It thus also needs no
 * close to arrive, and the cluster recognizes the repeat of a change that was applied. The ticket's
 * text includes the call's anchor, with which the cluster refuses a repeat that is too late.
 */
final class RequestGuard implements CallGuard {
  private static final String KEY_PARAMETER = "idempotencyKey";
  private static final String TICKET_PARAMETER = "ticket";
  private static final int MAX_KEY_LENGTH = 256;

  private static final Pattern TICKET_PATTERN = Pattern.compile("([0-9a-f]{16})([0-9a-f]{16})?");

  private final Request request;
  private final long idempotencyKey;
  private final long ticket;
  private volatile long newTicket;
  private volatile CallerKey callerKey = CallerKey.getDefaultInstance();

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
          .withField("ticket", guard.formatNewTicket());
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
  public CallerKey getCallerKey() {
    return callerKey;
  }

  @Override
  public void setCallerKey(CallerKey newCallerKey) {
    callerKey = newCallerKey;
  }

  @Override
  public CompletableFuture<Boolean> checkTicket(long issuedTicket) {
    if (idempotencyKey == 0) {
      return request.checkConnection();
    }
    newTicket = issuedTicket;
    return CompletableFuture.completedFuture(false);
  }

  private String formatNewTicket() {
    return HexFormat.of().toHexDigits(newTicket)
        + (callerKey.hasAnchor() ? HexFormat.of().toHexDigits(callerKey.getAnchor()) : "");
  }

  private static RequestGuard readGuard(Request request, List<Object> arguments) {
    String key = request.findParameter(KEY_PARAMETER);
    String ticketText = request.findParameter(TICKET_PARAMETER);
    if (key == null) {
      if (ticketText != null) {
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
    long idempotencyKey = Hashes.hashKey(identity.getBytes(UTF_8)) | 1;
    if (ticketText == null) {
      return new RequestGuard(request, idempotencyKey, /* ticket= */ 0);
    }
    Matcher matcher = TICKET_PATTERN.matcher(ticketText);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "parameter ticket must be that of a TICKET_REQUIRED error, but is '%.40s'"
              .formatted(ticketText));
    }
    RequestGuard guard =
        new RequestGuard(request, idempotencyKey, HexFormat.fromHexDigitsToLong(matcher.group(1)));
    if (matcher.group(2) != null) {
      guard.setCallerKey(
          CallerKey.newBuilder()
              .setAnchor(HexFormat.fromHexDigitsToLong(matcher.group(2)))
              .build());
    }
    return guard;
  }
}
