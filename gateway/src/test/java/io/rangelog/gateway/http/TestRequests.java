package io.rangelog.gateway.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.InputStream;
import java.util.Map;

/** Requests for the tests of handlers. */
public final class TestRequests {
  private TestRequests() {}

  /** Returns a connected request without headers, parameters or a body. */
  public static Request createEmpty() {
    return new Request(
        new DefaultHttpHeaders(),
        Map.of(),
        new Request.Source() {
          @Override
          public InputStream openBody() {
            return InputStream.nullInputStream();
          }

          @Override
          public void releaseBody() {}

          @Override
          public boolean isConnected() {
            return true;
          }
        });
  }
}
