package io.rangelog.gateway;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.Route;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/** The console and the OpenAPI description. They hold no data, so they need no token. */
final class StaticFiles {
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";

  private StaticFiles() {}

  static List<Route> createRoutes() {
    return List.of(
        createRoute("/v1/openapi.json", "openapi.json", Response.JSON_TYPE),
        createRoute("/", "console/index.html", "text/html; charset=utf-8"),
        createConsoleRoute("console.css", "text/css; charset=utf-8"),
        createConsoleRoute("icon.svg", "image/svg+xml"),
        createConsoleRoute("api.js", SCRIPT_TYPE),
        createConsoleRoute("chart.js", SCRIPT_TYPE),
        createConsoleRoute("format.js", SCRIPT_TYPE),
        createConsoleRoute("main.js", SCRIPT_TYPE),
        createConsoleRoute("polling.js", SCRIPT_TYPE),
        createConsoleRoute("panels.js", SCRIPT_TYPE));
  }

  private static Route createConsoleRoute(String fileName, String contentType) {
    return createRoute("/console/" + fileName, "console/" + fileName, contentType);
  }

  private static Route createRoute(String path, String resourceName, String contentType) {
    return Route.create(
        HttpMethod.GET,
        path,
        _ -> {
          try (InputStream input =
              Objects.requireNonNull(StaticFiles.class.getResourceAsStream(resourceName))) {
            return Response.create(
                HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(input.readAllBytes()));
          }
        });
  }
}
