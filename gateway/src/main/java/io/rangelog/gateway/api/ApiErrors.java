package io.rangelog.gateway.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.http.HttpException;

/** Maps the client's error codes to HTTP statuses. */
final class ApiErrors {
  private ApiErrors() {}

  static HttpException convertException(RangelogException exception) {
    ErrorCode code = exception.getCode();
    HttpException error = new HttpException(getStatus(code), code.name(), exception.getDetail());
    return exception instanceof DataLostException loss
        ? error.withField("resumeCursor", loss.getResumeCursor().encode())
        : error;
  }

  private static HttpResponseStatus getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, CURSOR_DAMAGED, CURSOR_WRONG_TOPIC -> HttpResponseStatus.BAD_REQUEST;
      case TOPIC_NOT_FOUND, GROUP_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
      case TOPIC_ALREADY_EXISTS, STALE_SEQUENCE, GROUP_NOT_EMPTY, GROUP_LIMIT_EXCEEDED ->
          HttpResponseStatus.CONFLICT;
      case CURSOR_EXPIRED, CURSOR_TOPIC_DELETED, CURSOR_DIVERGED, DATA_LOST ->
          HttpResponseStatus.GONE;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case RECORD_TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case TOO_MANY_PRODUCERS, BUFFER_FULL, KEY_UNAVAILABLE, RESOURCE_EXHAUSTED, CLOSED ->
          HttpResponseStatus.SERVICE_UNAVAILABLE;
      case TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
      default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }
}
