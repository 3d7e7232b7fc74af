package io.rangelog.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the count of header lines, since a short line takes 25 times its size in the heap. */
record BoundedHeadersFactory(DefaultHttpHeadersFactory validation) implements HttpHeadersFactory {
  static final int MAX_HEADER_COUNT = 100;

  @Override
  public HttpHeaders newHeaders() {
    return new DefaultHttpHeaders(validation.getNameValidator(), validation.getValueValidator()) {
      @Override
      public HttpHeaders add(CharSequence name, Object value) {
        if (size() >= MAX_HEADER_COUNT) {
          throw new TooLongHttpHeaderException("it has more than " + MAX_HEADER_COUNT + " headers");
        }
        return super.add(name, value);
      }
    };
  }

  @Override
  public HttpHeaders newEmptyHeaders() {
    return newHeaders();
  }
}
