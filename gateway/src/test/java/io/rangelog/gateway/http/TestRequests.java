package io.rangelog.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Requests for the tests of handlers. */
public final class TestRequests {
  private TestRequests() {}

  /** Returns a connected request without headers, parameters or a body. */
  public static Request createEmpty() {
    return createWithBody("");
  }

  public static Request createWithBody(String body) {
    return new Request(
        new DefaultHttpHeaders(),
        Map.of(),
        new Request.Source() {
          @Override
          public int getBodyBytes() {
            return takeBody().readableBytes();
          }

          @Override
          public ByteBuf takeBody() {
            return Unpooled.copiedBuffer(body, StandardCharsets.UTF_8);
          }

          @Override
          public boolean mayWait() {
            return true;
          }

          @Override
          public CompletableFuture<Boolean> checkConnection() {
            return CompletableFuture.completedFuture(true);
          }

          @Override
          public void startKeepalives(BooleanSupplier isDue) {}
        });
  }
}
