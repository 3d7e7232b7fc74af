package io.rangelog.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * One operation of the server.
 *
 * @param path segments such as {@code {topic}} match any one segment
 * @param queryParameters any other parameter is refused, so that a misspelled one has no effect
 * @param repeatableParameters those of {@code queryParameters} that may have several values
 * @param isEventStream whether an EventSource gets the route's transient errors as events
 * @param isProbe whether the route is also served to a connection above the limits
 */
public record Route(
    HttpMethod method,
    String path,
    List<String> queryParameters,
    List<String> repeatableParameters,
    Handler handler,
    boolean isEventStream,
    boolean isProbe) {
  /** Runs on a virtual thread of its own, and may block. */
  public interface Handler {
    /** An {@link HttpException} or {@link IllegalArgumentException} becomes an error response. */
    Response handleRequest(Request request) throws IOException, InterruptedException;
  }

  public static Route create(
      HttpMethod method, String path, Handler handler, String... queryParameters) {
    return new Route(
        method,
        path,
        List.of(queryParameters),
        /* repeatableParameters= */ List.of(),
        handler,
        /* isEventStream= */ false,
        /* isProbe= */ false);
  }

  public static Route createEventStream(String path, Handler handler, String... queryParameters) {
    return new Route(
        HttpMethod.GET,
        path,
        List.of(queryParameters),
        /* repeatableParameters= */ List.of(),
        handler,
        /* isEventStream= */ true,
        /* isProbe= */ false);
  }

  public Route withRepeatableParameters(String... names) {
    return new Route(
        method, path, queryParameters, List.of(names), handler, isEventStream, isProbe);
  }

  /** Returns this route with one more query parameter, which {@code newHandler} must apply. */
  public Route withParameter(String name, Handler newHandler) {
    return new Route(
        method,
        path,
        Stream.concat(queryParameters.stream(), Stream.of(name)).toList(),
        repeatableParameters,
        newHandler,
        isEventStream,
        isProbe);
  }

  public Route toProbe() {
    return new Route(
        method,
        path,
        queryParameters,
        repeatableParameters,
        handler,
        isEventStream,
        /* isProbe= */ true);
  }
}
