package io.rangelog.audit.workload;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** An error response, or a request without a complete response. */
final class HttpFailure extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final String NO_RESPONSE = "NO_RESPONSE";

  final String code;

  /** The body of the response. It is a missing node if there was none. */
  final transient JsonNode body;

  HttpFailure(String url, JsonNode body) {
    this(body.required("code").asString(), url + ": " + body.path("message").asString(), body);
  }

  HttpFailure(String url, Throwable cause) {
    this(NO_RESPONSE, url + ": " + cause, MissingNode.getInstance());
  }

  private HttpFailure(String code, String detail, JsonNode body) {
    super("HTTP_" + code + ": " + detail);
    this.code = code;
    this.body = body;
  }

  /** Returns whether the API promises that the request stored nothing, given no failure list. */
  boolean isRefusal() {
    return !code.equals(NO_RESPONSE) && !code.equals("INTERNAL");
  }
}
