package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.rangelog.runtime.Durations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A complete request that matched a route. Invalid values throw IllegalArgumentException. */
public final class Request {
  private static final Pattern BEARER = Pattern.compile("(?i)bearer +(\\p{Graph}{1,1024})");

  private final HttpHeaders headers;
  private final Map<String, List<String>> parameters;
  private final Source source;

  /** The part of a request that its connection holds. Thread-safe. */
  interface Source {
    int getBodyBytes();

    ByteBuf takeBody();

    boolean mayWait();

    CompletableFuture<Boolean> checkConnection();

    void startKeepalives(BooleanSupplier isDue);
  }

  Request(HttpHeaders headers, Map<String, List<String>> parameters, Source source) {
    this.headers = headers;
    this.parameters = parameters;
    this.source = source;
  }

  public @Nullable String findHeader(CharSequence name) {
    return headers.get(name);
  }

  /** Returns the empty string unless the Authorization header has a bearer token. */
  public String findBearerToken() {
    Matcher matcher = BEARER.matcher(String.valueOf(findHeader(HttpHeaderNames.AUTHORIZATION)));
    return matcher.matches() ? matcher.group(1) : "";
  }

  public String getPathParameter(String name) {
    return Objects.requireNonNull(findParameter(name), name);
  }

  public @Nullable String findParameter(String name) {
    List<String> values = listValues(name);
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Returns all values of a repeatable parameter. */
  public List<String> listValues(String name) {
    return parameters.getOrDefault(name, List.of());
  }

  public long getLong(String name, long defaultValue, long minValue, long maxValue) {
    String text = findParameter(name);
    if (text == null) {
      return defaultValue;
    }
    NumberFormatException cause = null;
    try {
      long value = Long.parseLong(text);
      if (value >= minValue && value <= maxValue) {
        return value;
      }
    } catch (NumberFormatException e) {
      cause = e;
    }
    throw new IllegalArgumentException(
        "parameter %s must be an integer from %d to %d, but is '%s'"
            .formatted(name, minValue, maxValue, text),
        cause);
  }

  public Duration getDuration(
      String name, Duration defaultValue, Duration minValue, Duration maxValue) {
    String text = findParameter(name);
    Duration value = text == null ? defaultValue : Durations.parseDuration(text);
    if (value.compareTo(minValue) < 0 || value.compareTo(maxValue) > 0) {
      throw new IllegalArgumentException(
          "parameter %s must be from %dms to %s, but is %s"
              .formatted(name, minValue.toMillis(), Durations.formatDuration(maxValue), text));
    }
    return value;
  }

  /** Returns false for an absent parameter, and true for one without a value. */
  public boolean getBoolean(String name) {
    String text = Objects.requireNonNullElse(findParameter(name), "false");
    if (!text.isEmpty() && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException(
          "parameter " + name + " must be true or false, but is '" + text + "'");
    }
    return !text.equalsIgnoreCase("false");
  }

  /** Returns the size of the body, unless it has been taken. */
  public int getBodyBytes() {
    return source.getBodyBytes();
  }

  /**
   * Returns the body once. The server no longer counts its memory, so the handler must bound it.
   */
  public ByteBuf takeBody() {
    return source.takeBody();
  }

  /**
   * Returns false once the caller has disconnected or the server is draining. A handler that waits
   * for long checks this.
   */
  public boolean mayWait() {
    return source.mayWait();
  }

  /**
   * Completes with whether the caller was still connected at some time after this call. Unlike
   * {@link #mayWait}, it is exact right after a pause of the process.
   */
  public CompletableFuture<Boolean> checkConnection() {
    return source.checkConnection();
  }

  /**
   * If the request has the header "Prefer: processing", sends the interim response 102 in each
   * second in which {@code isDue} is true, until the final response. {@code isDue} must not block.
   */
  public void startKeepalives(BooleanSupplier isDue) {
    if (headers.containsValue("prefer", "processing", /* ignoreCase= */ true)) {
      source.startKeepalives(isDue);
    }
  }
}
