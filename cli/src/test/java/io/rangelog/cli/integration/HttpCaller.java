package io.rangelog.cli.integration;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Iterator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the HTTP API of one broker, with a token unless it is empty. */
record HttpCaller(HttpClient client, String url, String token) {
  record Result(int status, JsonNode body) {
    String formatError() {
      return status + " " + body.path("code").asString("");
    }
  }

  Result sendGet(String path) throws IOException, InterruptedException {
    return sendRequest(createRequest(path));
  }

  Result sendPost(String path, String body) throws IOException, InterruptedException {
    return sendRequest(createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Returns the lines of an event stream, which is read only as far as they are. */
  Iterator<String> openEvents(String path, String lastEventId)
      throws IOException, InterruptedException {
    HttpRequest request = createRequest(path).header("Last-Event-ID", lastEventId).build();
    return client.send(request, HttpResponse.BodyHandlers.ofLines()).body().iterator();
  }

  private HttpRequest.Builder createRequest(String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  private Result sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Result(response.statusCode(), JsonMapper.shared().readTree(response.body()));
  }
}
