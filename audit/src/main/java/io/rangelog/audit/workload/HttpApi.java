package io.rangelog.audit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends HTTP requests with one token. Methods fail with {@link HttpFailure}. Thread-safe. */
final class HttpApi {
  /** How long a client waits for a broker that may be paused or cut off. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  static final long RETRY_DELAY_NANOS = 50_000_000;

  interface ReadOperation<T> {
    T read() throws IOException;
  }

  /** The path of the audited topic, below a URL of {@link #chooseBroker}. */
  final String topicPath;

  private final List<String> urls;
  private final String token;
  private final HttpClient client;

  HttpApi(Cluster cluster, Credential credential, String topic) {
    topicPath = "/v1/topics/" + topic;
    urls = cluster.httpUrls();
    token = cluster.readToken(credential);
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(cluster.createSslContext())
            .connectTimeout(TIMEOUT)
            .build();
  }

  /** Returns the URL of a random broker, whether or not it is running. */
  String chooseBroker() {
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  JsonNode sendRequest(String method, String url, String body) {
    return sendRequest(method, url, body, TIMEOUT);
  }

  JsonNode sendRequest(String method, String url, String body, Duration timeout) {
    return readJson(url, openResponse(method, url, body, timeout, ""));
  }

  /** Returns the body of a successful response. An empty {@code lastEventId} is not sent. */
  InputStream openResponse(
      String method, String url, String body, Duration timeout, String lastEventId) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, BodyPublishers.ofString(body))
            .timeout(timeout);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (!lastEventId.isEmpty()) {
      request.header("Last-Event-ID", lastEventId);
    }
    try {
      HttpResponse<InputStream> response =
          client.send(request.build(), BodyHandlers.ofInputStream());
      if (response.statusCode() >= 400) {
        throw new HttpFailure(removeQuery(url), readJson(url, response.body()));
      }
      return response.body();
    } catch (IOException | InterruptedException e) {
      throw new HttpFailure(removeQuery(url), e);
    }
  }

  /** Closes {@code body} after the timeout, which the JDK's client applies only to the headers. */
  static <T> T readWithTimeout(String url, InputStream body, ReadOperation<T> operation) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    var _ =
        completion
            .orTimeout(TIMEOUT.toMillis(), MILLISECONDS)
            .exceptionallyAsync(
                _ -> {
                  closeBody(url, body);
                  return null;
                });
    try {
      T result = operation.read();
      if (!completion.complete(null)) {
        throw new IOException("the body was closed after " + TIMEOUT);
      }
      return result;
    } catch (IOException e) {
      throw new HttpFailure(removeQuery(url), e);
    }
  }

  static void closeBody(String url, InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      throw new HttpFailure(removeQuery(url), e);
    }
  }

  static JsonNode parseJson(String text) {
    return JsonMapper.shared().readTree(text);
  }

  private static JsonNode readJson(String url, InputStream body) {
    return parseJson(new String(readWithTimeout(url, body, body::readAllBytes), UTF_8));
  }

  private static String removeQuery(String url) {
    return url.split("\\?", 2)[0];
  }
}
