package io.rangelog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.rangelog.runtime.SharedHeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
  private static final int MAX_BODY_BYTES = 1000;
  private static final int LARGE_BYTES = 64 << 20;
  private static final int MAX_CONNECTION_COUNT = 8;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final List<Socket> sockets = new ArrayList<>();
  private final AtomicInteger echoCount = new AtomicInteger();
  private final Semaphore blockedHandlers = new Semaphore(0);
  private final CountDownLatch handlerRelease = new CountDownLatch(1);
  private final CountDownLatch streamClosed = new CountDownLatch(1);
  private HttpServer server;

  @AfterEach
  void closeServer() throws IOException {
    handlerRelease.countDown();
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    StringBuilder requests = new StringBuilder();
    for (int i = 0; i < 50; i++) {
      requests.append("POST /echo/n HTTP/1.1\r\nContent-Length: 2\r\n\r\n%02d".formatted(i));
    }
    Socket socket = sendText(requests.toString());
    for (int i = 0; i < 50; i++) {
      assertThat(readResponse(socket)).endsWith("n:%02d".formatted(i));
    }
  }

  @Test
  void answersMorePipelinedRequestsThanTheCodecAllowsByDefault() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket socket = sendText("POST /echo/n HTTP/1.1\r\n\r\n".repeat(300));
    for (int i = 0; i < 300; i++) {
      assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void connectionAboveTheLimitServesNoRequestAfterItsProbe() throws Exception {
    startServer(LONG_TIMEOUT, 1);
    sendText("POST /block HTTP/1.1\r\n\r\n");
    blockedHandlers.acquire();

    Socket probe = sendText("GET /healthz HTTP/1.1\r\n\r\nPOST /echo/a HTTP/1.1\r\n\r\n");
    assertThat(readResponse(probe)).startsWith("HTTP/1.1 200").contains("connection: close");
    assertThat(readResponse(sendText("POST /echo/a HTTP/1.1\r\n\r\n"))).contains("OVERLOADED");
    assertThat(echoCount).hasValue(0);
    assertThat(server.getResponseCounts()).isEqualTo(Map.of(200, 1L, 503, 1L));
  }

  @Test
  void drainAnswersTheRunningRequestsAndStartsNoOther() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket running = sendText("POST /block HTTP/1.1\r\n\r\n");
    blockedHandlers.acquire();

    CompletableFuture<Void> drained = server.startDrain();
    assertThat(readResponse(sendText("POST /echo/a HTTP/1.1\r\n\r\n")))
        .contains("OVERLOADED", "stopping");
    assertThat(echoCount).hasValue(0);
    assertThat(drained).isNotDone();

    handlerRelease.countDown();
    drained.join();
    server.close();
    assertThat(readResponse(running)).startsWith("HTTP/1.1 200");
  }

  @Test
  void sendsKeepalivesOnlyToCallersThatAskForThem() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket plain = sendText("POST /block HTTP/1.1\r\n\r\n");
    Socket outdated = sendText("POST /block HTTP/1.0\r\nPrefer: processing\r\n\r\n");
    blockedHandlers.acquire(2);
    Socket asking = sendText("POST /block HTTP/1.1\r\nPrefer: processing\r\n\r\n");
    assertThat(readResponse(asking)).startsWith("HTTP/1.1 102");
    assertThat(readResponse(asking)).startsWith("HTTP/1.1 102");

    handlerRelease.countDown();
    assertThat(readResponse(plain)).startsWith("HTTP/1.1 200");
    assertThat(readResponse(outdated)).startsWith("HTTP/1.1 200");
  }

  @Test
  void acceptsChunkedBodyAfterContinue() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket socket =
        sendText(
            "POST /echo/a%2Fb+c HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n");
    assertThat(readResponse(socket)).startsWith("HTTP/1.1 100");
    socket.getOutputStream().write("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n".getBytes(UTF_8));
    assertThat(readResponse(socket)).endsWith("a/b+c:abc");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "POST /missing | X: 1 | 404 | ROUTE_NOT_FOUND",
        "GET /echo/a | X: 1 | 405 | METHOD_NOT_ALLOWED",
        "POST /echo/a?other=1 | X: 1 | 400 | unknown parameter",
        "POST /echo/a?id=1&id=2 | X: 1 | 400 | is repeated",
        "POST /echo/a?id=%ff | X: 1 | 400 | is not UTF-8",
        "POST /echo/a?id=é | X: 1 | 400 | percent-encode",
        "POST /echo/%zz | X: 1 | 400 | INVALID_ARGUMENT",
        "POST /echo/a | Content-Length: x | 400 | MALFORMED_REQUEST",
        "POST /echo/a | Content-Length: 1001 | 413 | limit of 1000 bytes",
        "POST /echo/a | Content-Encoding: gzip | 415 | UNSUPPORTED_ENCODING",
        "GET /defect | X: 1 | 500 | INTERNAL",
        "POST /echo/a | Origin: http://other.example | 403 | ORIGIN_NOT_ALLOWED",
        "POST /echo/a | Origin: http://localhost:3000 | 403 | ORIGIN_NOT_ALLOWED",
        "POST /echo/a | Origin: null | 403 | ORIGIN_NOT_ALLOWED",
        "POST /echo/a | Sec-Fetch-Site: same-site | 403 | ORIGIN_NOT_ALLOWED",
        "POST /echo/a | Host: rebound.example:8400 | 403 | HOST_NOT_ALLOWED",
        "POST /echo/a | Host: 127.0.0.1.rebound.example | 403 | HOST_NOT_ALLOWED"
      })
  void refusesRequest(String requestLine, String header, int status, String expectedText)
      throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    assertThat(readResponse(sendText(requestLine + " HTTP/1.1\r\n" + header + "\r\n\r\n")))
        .startsWith("HTTP/1.1 " + status)
        .contains(expectedText)
        .doesNotContain("access-control-allow-origin");
    assertThat(echoCount).hasValue(0);
  }

  @Test
  void acceptsOwnOriginConfiguredHostsAndConfiguredOrigins() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    for (String headers :
        List.of(
            "Host: [::1]:8400",
            "Host: Broker.example:8400",
            "Host: 127.0.0.1:8400\r\nOrigin: http://127.0.0.1:8400",
            "Sec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: document")) {
      assertThat(readResponse(sendText("POST /echo/a HTTP/1.1\r\n" + headers + "\r\n\r\n")))
          .startsWith("HTTP/1.1 200");
    }
    String preflight =
        "OPTIONS /echo/a HTTP/1.1\r\nOrigin: https://app.example\r\nAccess-Control-Request-Method: POST\r\n\r\n";
    assertThat(readResponse(sendText(preflight)))
        .contains("200 OK", "access-control-allow-origin: https://app.example", "authorization");
  }

  @ParameterizedTest
  @CsvSource({"Content-Length: 1001, 413", "Content-Encoding: gzip, 415", "Content-Length: x, 400"})
  void allowedOriginCanReadARefusalBeforeRouting(String header, int status) throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    String request =
        "POST /echo/a HTTP/1.1\r\nOrigin: https://app.example\r\n" + header + "\r\n\r\n";
    assertThat(readResponse(sendText(request)))
        .startsWith("HTTP/1.1 " + status)
        .contains("access-control-allow-origin: https://app.example");
  }

  @Test
  void refusesChunkedBodyAboveTheLimit() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    String chunk = "258\r\n" + "x".repeat(600) + "\r\n";
    Socket socket =
        sendText(
            "POST /echo/a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + chunk
                + chunk
                + "0\r\n\r\n");
    assertThat(readResponse(socket)).contains("REQUEST_TOO_LARGE");
    assertThat(echoCount).hasValue(0);
  }

  @Test
  void truncatedBodyNeverReachesTheHandler() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket socket = sendText("POST /echo/a HTTP/1.1\r\nContent-Length: 10\r\n\r\n12345");
    socket.shutdownOutput();
    assertThat(socket.getInputStream().readAllBytes()).asString().doesNotContain("200 OK");
    assertThat(echoCount).hasValue(0);
  }

  @Test
  void stalledUploadLosesItsMemoryToAnActiveOne() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    String upload = "POST /echo/a HTTP/1.1\r\nContent-Length: 1000\r\n\r\n" + "x".repeat(999);
    Socket stalled = sendText(upload);
    // Nothing shows when the server has read the stalled upload, so the other one is repeated.
    Socket active = sendText("");
    while (stalled.getInputStream().available() == 0) {
      active.getOutputStream().write((upload + "x").getBytes(UTF_8));
      String response = readResponse(active);
      if (!response.startsWith("HTTP/1.1 200")) {
        // The stalled upload arrived while the other held the whole budget, or evicted it.
        assertThat(response).contains("OVERLOADED");
        active = sendText("");
      }
    }
    assertThat(readResponse(stalled)).contains("503", "OVERLOADED", "retry-after");
    assertThat(readResponse(sendText(upload + "x"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void bodiesOfRunningHandlersAreNotEvicted() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    String rest = " HTTP/1.1\r\nContent-Length: 1000\r\n\r\n" + "x".repeat(1000);
    Socket running = sendText("POST /block" + rest);
    blockedHandlers.acquire();
    assertThat(readResponse(sendText("POST /echo/a" + rest))).contains("OVERLOADED");
    handlerRelease.countDown();
    assertThat(readResponse(running)).startsWith("HTTP/1.1 200");
    assertThat(readResponse(sendText("POST /echo/a" + rest))).startsWith("HTTP/1.1 200");
  }

  @Test
  void stalledReaderLosesItsMemoryToAnActiveOne() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    sendText("GET /stream HTTP/1.1\r\n\r\n");
    Socket active = sendText("");
    while (streamClosed.getCount() > 0) {
      active.getOutputStream().write("POST /echo/a HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(readResponse(active)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void downloadInProgressIsNotEvictedByAnotherRequest() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket downloading = sendText("GET /large HTTP/1.1\r\n\r\n");
    InputStream input = downloading.getInputStream();
    input.readNBytes(1);

    assertThat(readResponse(sendText("GET /large HTTP/1.1\r\n\r\n"))).contains("OVERLOADED");
    assertThat(readResponse(sendText("POST /echo/a HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");

    assertThat(input.readNBytes(LARGE_BYTES).length).isEqualTo(LARGE_BYTES);
  }

  @Test
  void downloadInProgressOutlastsTheIdleTimeout() throws Exception {
    startServer(Duration.ofSeconds(2), MAX_CONNECTION_COUNT);
    InputStream input = sendText("GET /large HTTP/1.1\r\n\r\n").getInputStream();

    for (int index = 0; index < 64; index++) {
      assertThat(input.readNBytes(LARGE_BYTES / 64).length).isEqualTo(LARGE_BYTES / 64);
      Thread.sleep(60);
    }
  }

  @Test
  void idleTimeoutClosesSilentPeersButNotRunningHandlers() throws Exception {
    startServer(Duration.ofMillis(300), MAX_CONNECTION_COUNT);
    Socket running = sendText("POST /block HTTP/1.1\r\n\r\n");
    blockedHandlers.acquire();
    sendText("GET /stream HTTP/1.1\r\n\r\n");
    streamClosed.await();
    assertThat(sendText("POST /echo").getInputStream().readAllBytes())
        .asString()
        .doesNotContain("200 OK");
    handlerRelease.countDown();
    assertThat(readResponse(running)).startsWith("HTTP/1.1 200");
  }

  @Test
  void newConnectionReplacesTheOldestIdleOneAndNoBusyOne() throws Exception {
    startServer(LONG_TIMEOUT, Integer.MAX_VALUE);
    Socket idle = sendText("");
    for (int i = 0; i < MAX_CONNECTION_COUNT; i++) {
      sendText("POST /block HTTP/1.1\r\n\r\n");
      blockedHandlers.acquire();
    }
    assertThat(idle.getInputStream().read()).isEqualTo(-1);
    assertThat(readResponse(sendText(""))).contains("OVERLOADED");
  }

  @ParameterizedTest
  @CsvSource({"100, 200", "101, 400"})
  void limitsTheCountOfHeaders(int headerCount, int status) throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket socket = sendText("POST /echo/a HTTP/1.1\r\n" + "a: b\r\n".repeat(headerCount) + "\r\n");
    assertThat(readResponse(socket)).startsWith("HTTP/1.1 " + status);
  }

  @Test
  void incompleteHeadsLoseTheirMemoryToActiveRequests() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    String head = "POST /echo/a HTTP/1.1\r\na: " + "b".repeat(60_000);
    List<Socket> stalled = List.of(sendText(head), sendText(head), sendText(head));

    waitUntilAnyIsClosed(stalled);

    assertThat(readResponse(sendText(head + "\r\n\r\n"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void pipelinedHeadsAreChargedToTheBudget() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    Socket running = sendText("POST /block HTTP/1.1\r\n\r\n");
    blockedHandlers.acquire();
    String request = "POST /block HTTP/1.1\r\n" + "a:\r\n".repeat(100) + "\r\n";
    List<Socket> pipelining = new ArrayList<>();
    for (int i = 1; i < MAX_CONNECTION_COUNT; i++) {
      pipelining.add(sendText(request.repeat(6)));
    }

    waitUntilAnyIsClosed(pipelining);

    handlerRelease.countDown();
    assertThat(readResponse(running)).startsWith("HTTP/1.1 200");
  }

  @Test
  void oneAddressCannotTakeAllConnections() throws Exception {
    startServer(LONG_TIMEOUT, 1);
    assertThat(readResponse(sendText("POST /echo/a HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
    assertThat(readResponse(sendText(""))).contains("OVERLOADED", "1 from one address");
  }

  @Test
  void eventStreamAtTheConnectionLimitGetsAFailureEvent() throws Exception {
    startServer(LONG_TIMEOUT, 1);
    assertThat(readResponse(sendText("POST /echo/a HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
    String rest = " HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n";

    assertThat(readResponse(sendText("GET /events" + rest)))
        .startsWith("HTTP/1.1 200")
        .contains("text/event-stream", "event: failure", "OVERLOADED");
    assertThat(readResponse(sendText("POST /echo/a" + rest))).startsWith("HTTP/1.1 503");
    assertThat(echoCount).hasValue(1);
  }

  /** A cursor takes at most 27 characters per interval, and a group's has up to 16,384. */
  @ParameterizedTest
  @CsvSource({"'/echo/a?id=%s HTTP/1.1'", "'/echo/a HTTP/1.1\r\nLast-Event-ID: %s'"})
  void acceptsAHeadWithALargeCursor(String template) throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);

    Socket socket = sendText("POST " + template.formatted("A".repeat(900_000)) + "\r\n\r\n");

    assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
  }

  @Test
  void acceptsAHeadWithTheLargestCursorOfAConsumer() throws Exception {
    startServer(LONG_TIMEOUT, MAX_CONNECTION_COUNT);
    String cursor = "A".repeat(65_536 * 27);

    // The server may reset a refused connection before the request is written.
    assertThatNoException()
        .isThrownBy(
            () ->
                assertThat(
                        readResponse(sendText("POST /echo/a?id=" + cursor + " HTTP/1.1\r\n\r\n")))
                    .startsWith("HTTP/1.1 200"));
  }

  @Test
  void addressAtItsConnectionLimitGetsTheLivenessCheck() throws Exception {
    startServer(LONG_TIMEOUT, 1);
    sendText("POST /block HTTP/1.1\r\n\r\n");
    blockedHandlers.acquire();

    assertThat(readResponse(sendText("GET /healthz HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
  }

  private void startServer(Duration idleTimeout, int maxConnectionCountPerAddress)
      throws IOException {
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            new HttpLimits(
                MAX_CONNECTION_COUNT,
                maxConnectionCountPerAddress,
                MAX_BODY_BYTES,
                MAX_BODY_BYTES,
                idleTimeout,
                new SharedHeapBudget()),
            new OriginPolicy(
                List.of("broker.example"), List.of("https://app.example"), /* usesTls= */ false));
    server.serveRoutes(
        List.of(
            Route.create(HttpMethod.POST, "/echo/{name}", this::echoBody, "id"),
            Route.create(HttpMethod.POST, "/block", this::blockHandler),
            Route.create(
                    HttpMethod.GET, "/healthz", _ -> Response.createText(200, "text/plain", "ok"))
                .toProbe(),
            Route.createEventStream("/events", this::echoBody),
            Route.create(
                HttpMethod.GET,
                "/large",
                _ -> Response.createText(200, "text/plain", "x".repeat(LARGE_BYTES))),
            Route.create(
                HttpMethod.GET,
                "/stream",
                _ -> Response.createStream("text/plain", new EndlessChunks())),
            Route.create(
                HttpMethod.GET,
                "/defect",
                _ -> {
                  throw new IllegalStateException("planted");
                })));
  }

  private Response echoBody(Request request) {
    echoCount.incrementAndGet();
    String body = request.takeBody().toString(UTF_8);
    return Response.createText(200, "text/plain", request.getPathParameter("name") + ":" + body);
  }

  private Response blockHandler(Request request) throws InterruptedException {
    request.startKeepalives(() -> true);
    blockedHandlers.release();
    handlerRelease.await();
    return Response.createText(200, "text/plain", "");
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    sockets.add(socket);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static void waitUntilAnyIsClosed(List<Socket> candidates) throws InterruptedException {
    CountDownLatch closed = new CountDownLatch(1);
    for (Socket socket : candidates) {
      Thread.startVirtualThread(
          () -> {
            try {
              socket.getInputStream().readAllBytes();
            } catch (IOException e) {
              // The server resets a connection that has unread bytes.
            }
            closed.countDown();
          });
    }
    closed.await();
  }

  private static String readResponse(Socket socket) throws IOException {
    InputStream input = socket.getInputStream();
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = input.read();
      assertThat(next).as("the byte after '%s'", head).isNotNegative();
      head.append((char) next);
    }
    String lengthText = head.toString().replaceFirst("(?s)(?:.*content-length: (\\d+))?.*", "0$1");
    return head + new String(input.readNBytes(Integer.parseInt(lengthText)), UTF_8);
  }

  private final class EndlessChunks implements Response.ChunkSource {
    @Override
    public ByteBuf readChunk() {
      return Unpooled.wrappedBuffer(new byte[1 << 20]);
    }

    @Override
    public void close() {
      streamClosed.countDown();
    }
  }
}
