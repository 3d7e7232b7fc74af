package io.rangelog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A failure that is answered with a status and the JSON object {@code {"code", "message"}}. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;
  private final String code;
  private final ObjectNode fields = JsonNodeFactory.instance.objectNode();

  public HttpException(HttpResponseStatus status, String code, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.statusCode = status.code();
    this.code = code;
  }

  /** The request had no effect, and may be repeated. */
  public static HttpException createOverloaded(String message) {
    return new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, "OVERLOADED", message);
  }

  public static HttpException createStopping() {
    return createOverloaded("the broker is stopping; send the request to another one");
  }

  public HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }

  public String getCode() {
    return code;
  }

  public ObjectNode toJson() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("code", code)
        .put("message", getMessage())
        .setAll(fields);
  }

  /** Returns the server-sent event that holds the JSON form. */
  public String toFailureEvent() {
    return "event: failure\ndata: " + toJson() + "\n\n";
  }

  /** Adds a field to the JSON form. */
  public HttpException withField(String name, String value) {
    fields.put(name, value);
    return this;
  }

  /** Adds a field with the value true to the JSON form, if {@code isSet}. */
  public HttpException withFlag(String name, boolean isSet) {
    if (isSet) {
      fields.put(name, true);
    }
    return this;
  }
}
