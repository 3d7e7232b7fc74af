package io.rangelog.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.StoreUnavailableException;
import io.rangelog.runtime.UnreadableObjectException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Responses that Amazon S3 or another server may give, from a mock on the loopback address. */
class S3ResponseTest {
  private static final byte[] CONTENT = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};

  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void rangeIsCutFromAResponseWithTheWholeObject() throws IOException {
    ObjectStore store = openStore(exchange -> sendResponse(exchange, 200, CONTENT));

    assertThat(store.getRange("object", 3, 2)).containsExactly(3, 4);
    assertThat(store.getRange("object", 8, 5)).containsExactly(8, 9);
    assertThat(store.getRange("object", 20, 5)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bytes 3-4/10", "bytes 0-1/10", "bytes 3-7/10", "bytes 3-4/*", "lines"})
  void responseWithAnotherRangeIsAFailureAndNoDamage(String contentRange) {
    ObjectStore store =
        openStore(
            exchange -> {
              exchange.getResponseHeaders().add("Content-Range", contentRange);
              sendResponse(exchange, 206, new byte[2]);
            });

    assertThatThrownBy(() -> store.getRange("object", 3, 5))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("another range");
  }

  @Test
  void objectInColdStorageIsUnreadable() {
    ObjectStore store = openStore(exchange -> sendError(exchange, 403, "InvalidObjectState"));

    assertThatThrownBy(() -> store.getObject("cold"))
        .isInstanceOf(UnreadableObjectException.class)
        .hasMessageContainingAll("cold", "InvalidObjectState");
  }

  @Test
  void deletionOfAMissingObjectSucceedsDespiteStatus404() {
    ObjectStore store = openStore(exchange -> sendError(exchange, 404, "NoSuchKey"));

    assertThatCode(() -> store.deleteObject("object")).doesNotThrowAnyException();
  }

  /** The body would take days, and never pauses for as long as the socket's timeout. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void callTimeoutCoversTheBody() {
    ObjectStore store =
        openStore(
            exchange -> {
              exchange.sendResponseHeaders(200, 10_000_000);
              while (true) {
                exchange.getResponseBody().write(0);
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
              }
            },
            Duration.ofSeconds(2));

    assertThatThrownBy(() -> store.getObject("object"))
        .isExactlyInstanceOf(StoreUnavailableException.class)
        .hasMessageContaining("timeout");
  }

  @Test
  void status503IsAnOutage() {
    ObjectStore store = openStore(exchange -> sendError(exchange, 503, "ServiceUnavailable"));

    assertThatThrownBy(() -> store.listKeys("")).isInstanceOf(StoreUnavailableException.class);
  }

  @Test
  void refusedConnectionIsAnOutage() {
    ObjectStore store = openStore(HttpExchange::close);
    server.stop(0);

    assertThatThrownBy(() -> store.listKeys("")).isInstanceOf(StoreUnavailableException.class);
  }

  @Test
  void connectionThatClosesWithoutAResponseIsAnOutage() {
    ObjectStore store = openStore(HttpExchange::close);

    assertThatThrownBy(() -> store.listKeys("")).isInstanceOf(StoreUnavailableException.class);
  }

  @Test
  void truncatedBodyIsAnOutage() {
    ObjectStore store =
        openStore(
            exchange -> {
              exchange.sendResponseHeaders(200, 100);
              exchange.getResponseBody().write(0);
              exchange.getResponseBody().flush();
              exchange.close();
            });

    assertThatThrownBy(() -> store.getObject("object"))
        .isInstanceOf(StoreUnavailableException.class);
  }

  @Test
  void refusedListingIsNoOutage() {
    ObjectStore store = openStore(exchange -> sendError(exchange, 403, "AccessDenied"));

    assertThatThrownBy(() -> store.listKeys("")).isExactlyInstanceOf(IOException.class);
  }

  private ObjectStore openStore(HttpHandler handler) {
    return openStore(handler, Duration.ofMinutes(1));
  }

  private ObjectStore openStore(HttpHandler handler, Duration callTimeout) {
    server.createContext("/", handler);
    return new S3ObjectStore(
        S3Location.parseUri(
            URI.create(
                "s3://bucket?region=us-east-1&endpoint=http://127.0.0.1:"
                    + server.getAddress().getPort())),
        StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")),
        callTimeout);
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    sendResponse(exchange, status, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
