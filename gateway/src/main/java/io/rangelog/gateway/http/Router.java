package io.rangelog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects the route of a request, runs its handler, and turns failures into responses. */
final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final int MAX_PARAMETER_COUNT = 1024;

  private record Entry(Route route, List<String> segments) {}

  private final List<Entry> entries;
  private final OriginPolicy originPolicy;

  Router(List<Route> routes, OriginPolicy originPolicy) {
    this.entries = routes.stream().map(route -> new Entry(route, splitPath(route.path()))).toList();
    this.originPolicy = originPolicy;
  }

  Response routeRequest(HttpRequest head, Request.Source source) {
    Response response;
    try {
      originPolicy.checkRequest(head);
      response =
          OriginPolicy.isPreflight(head)
              ? OriginPolicy.createPreflightResponse()
              : runHandler(head, source);
    } catch (HttpException e) {
      response = convertError(head, e);
    } catch (IllegalArgumentException e) {
      response = createError(HttpResponseStatus.BAD_REQUEST, "INVALID_ARGUMENT", e.getMessage());
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.error("The handler of a {} request failed", head.method(), e);
      response = createError(HttpResponseStatus.INTERNAL_SERVER_ERROR, "INTERNAL", e.toString());
    }
    return originPolicy.addCorsHeaders(head, response);
  }

  Response createRefusal(HttpRequest head, HttpException error) {
    return originPolicy.addCorsHeaders(head, convertError(head, error));
  }

  /** An EventSource reconnects after the end of a stream, but never after an error status. */
  private Response convertError(HttpRequest head, HttpException error) {
    return error.getStatus().codeClass() == HttpStatusClass.SERVER_ERROR
            && isEventSourceRequest(head)
        ? Response.createText(
            HttpResponseStatus.OK.code(), Response.EVENT_STREAM_TYPE, error.toFailureEvent())
        : Response.createError(error);
  }

  boolean isProbeRequest(HttpRequest head) {
    return matchesRoute(head, Route::isProbe);
  }

  private boolean isEventSourceRequest(HttpRequest head) {
    return head.headers().get(HttpHeaderNames.ACCEPT, "").contains(Response.EVENT_STREAM_TYPE)
        && matchesRoute(head, Route::isEventStream);
  }

  private boolean matchesRoute(HttpRequest head, Predicate<Route> filter) {
    List<String> segments = splitPath(new QueryStringDecoder(head.uri()).rawPath());
    return entries.stream()
        .anyMatch(
            entry ->
                filter.test(entry.route())
                    && entry.route().method().equals(head.method())
                    && matchesPath(entry.segments(), segments));
  }

  private Response runHandler(HttpRequest head, Request.Source source)
      throws IOException, InterruptedException {
    QueryStringDecoder uri =
        new QueryStringDecoder(
            head.uri(),
            StandardCharsets.UTF_8,
            /* hasPath= */ true,
            MAX_PARAMETER_COUNT,
            /* semicolonIsNormalChar= */ true);
    List<String> segments = splitPath(uri.rawPath());
    List<String> allowedMethods = new ArrayList<>();
    for (Entry entry : entries) {
      Map<String, List<String>> parameters = matchPath(entry.segments(), segments);
      if (parameters == null) {
        continue;
      }
      Route route = entry.route();
      if (route.method().equals(head.method())) {
        addQueryParameters(route, uri, parameters);
        return route.handler().handleRequest(new Request(head.headers(), parameters, source));
      }
      allowedMethods.add(route.method().name());
    }
    if (allowedMethods.isEmpty()) {
      return createError(
          HttpResponseStatus.NOT_FOUND,
          "ROUTE_NOT_FOUND",
          "no route has the path " + uri.rawPath() + "; /v1/openapi.json lists the routes");
    }
    String methods = String.join(", ", allowedMethods);
    return createError(
            HttpResponseStatus.METHOD_NOT_ALLOWED,
            "METHOD_NOT_ALLOWED",
            "path " + uri.rawPath() + " accepts " + methods + ", but not " + head.method())
        .withHeader(HttpHeaderNames.ALLOW, methods);
  }

  private static void addQueryParameters(
      Route route, QueryStringDecoder uri, Map<String, List<String>> parameters) {
    // The decoder drops the parameters above its limit.
    if (uri.parameters().values().stream().mapToInt(List::size).sum() >= MAX_PARAMETER_COUNT) {
      throw new IllegalArgumentException(
          "the URL has " + MAX_PARAMETER_COUNT + " parameters or more");
    }
    uri.parameters()
        .forEach(
            (name, values) -> {
              if (!route.queryParameters().contains(name)) {
                throw new IllegalArgumentException(
                    "unknown parameter '" + name + "'; valid are " + route.queryParameters());
              }
              if (values.size() > 1 && !route.repeatableParameters().contains(name)) {
                throw new IllegalArgumentException("parameter " + name + " is repeated");
              }
              // Two different byte strings, such as producer IDs, must not decode to one text.
              if (values.stream().anyMatch(value -> value.contains("\ufffd"))) {
                throw new IllegalArgumentException("parameter " + name + " is not UTF-8");
              }
              parameters.put(name, values);
            });
  }

  private static @Nullable Map<String, List<String>> matchPath(
      List<String> template, List<String> segments) {
    if (!matchesPath(template, segments)) {
      return null;
    }
    Map<String, List<String>> parameters = new HashMap<>();
    for (int i = 0; i < segments.size(); i++) {
      String expected = template.get(i);
      if (expected.startsWith("{")) {
        parameters.put(
            expected.substring(1, expected.length() - 1),
            List.of(new QueryStringDecoder(segments.get(i)).path()));
      }
    }
    return parameters;
  }

  private static boolean matchesPath(List<String> template, List<String> segments) {
    return template.size() == segments.size()
        && IntStream.range(0, segments.size())
            .allMatch(
                index ->
                    template.get(index).startsWith("{")
                        ? !segments.get(index).isEmpty()
                        : template.get(index).equals(segments.get(index)));
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }

  private static Response createError(
      HttpResponseStatus status, String code, @Nullable String message) {
    return Response.createError(new HttpException(status, code, String.valueOf(message)));
  }
}
