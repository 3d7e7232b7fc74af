package io.rangelog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Keeps web pages of other origins from using a browser's access to the broker.
 *
 * @param allowedHosts the names, besides IP addresses and localhost, by which the server is reached
 * @param allowedOrigins the other origins whose pages may call the API
 * @param usesTls the certificate then proves the host name, so any is accepted
 */
public record OriginPolicy(
    List<String> allowedHosts, List<String> allowedOrigins, boolean usesTls) {
  private static final Pattern ORIGIN = Pattern.compile("https?://[^/*\\s]+");
  private static final Pattern PORT_SUFFIX = Pattern.compile(":[0-9]*$");

  public OriginPolicy {
    allowedHosts = allowedHosts.stream().map(host -> host.toLowerCase(Locale.ROOT)).toList();
    allowedOrigins = List.copyOf(allowedOrigins);
    for (String origin : allowedOrigins) {
      if (!ORIGIN.matcher(origin).matches()) {
        throw new IllegalArgumentException(
            "an allowed origin must have the form https://HOST[:PORT], but is '" + origin + "'");
      }
    }
  }

  void checkRequest(HttpRequest head) {
    String host = head.headers().get(HttpHeaderNames.HOST, "localhost");
    // With DNS rebinding, a page's own name resolves to this server, so its origin matches.
    if (!usesTls && !isAllowedHost(host)) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "HOST_NOT_ALLOWED",
          "host '" + host + "' is not a name of this broker; add it with --http-allow-hosts");
    }
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    boolean isAllowed =
        origin == null
            ? !isEmbeddedByOtherOrigin(head)
            : origin.equals("http://" + host)
                || origin.equals("https://" + host)
                || allowedOrigins.contains(origin);
    if (!isAllowed) {
      throw new HttpException(
          HttpResponseStatus.FORBIDDEN,
          "ORIGIN_NOT_ALLOWED",
          "the request comes from a page of another origin; add it with --http-allow-origins");
    }
  }

  Response addCorsHeaders(HttpRequest head, Response response) {
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    return origin != null && allowedOrigins.contains(origin)
        ? response
            .withHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
            .withHeader(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, Response.CLUSTER_ID_HEADER)
        : response;
  }

  static boolean isPreflight(HttpRequest head) {
    return head.method().equals(HttpMethod.OPTIONS)
        && head.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
  }

  static Response createPreflightResponse() {
    return Response.createText(HttpResponseStatus.OK.code(), "text/plain", "")
        .withHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PATCH, DELETE")
        .withHeader(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "authorization, content-type, last-event-id")
        .withHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "600");
  }

  private boolean isAllowedHost(String hostAndPort) {
    String host = PORT_SUFFIX.matcher(hostAndPort).replaceFirst("").toLowerCase(Locale.ROOT);
    return NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host)
        || host.equals("localhost")
        || allowedHosts.contains(host);
  }

  /** A browser sends no Origin for a script, image or frame. Following a link is allowed. */
  private static boolean isEmbeddedByOtherOrigin(HttpRequest head) {
    String site = head.headers().get("sec-fetch-site", "none");
    return !site.equals("none")
        && !site.equals("same-origin")
        && !head.headers().get("sec-fetch-dest", "").equals("document");
  }
}
