package io.rangelog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import io.rangelog.gateway.http.OriginPolicy;
import io.rangelog.runtime.MemoryBudgets;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class GatewayTokenTest {
  private final List<String> openedTokens = new CopyOnWriteArrayList<>();

  @Test
  void onlyAKnownTokenOpensAClient() throws Exception {
    try (Gateway gateway =
            new Gateway(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                new OriginPolicy(List.of(), List.of(), /* usesTls= */ false),
                GatewayLimits.createWithin(MemoryBudgets.createDefault(), /* socketCount= */ 1000),
                this::refuseClient);
        HttpClient http = HttpClient.newHttpClient()) {
      gateway.replaceTokens(token -> token.equals("valid") ? "" : null);
      gateway.start(List.of());

      assertThat(listTopics(http, gateway, "revoked")).isEqualTo(401);
      assertThat(openedTokens).isEmpty();

      assertThat(listTopics(http, gateway, "valid")).isEqualTo(400);
      assertThat(openedTokens).containsExactly("valid");
    }
  }

  private ClientConfig.Builder refuseClient(String token) {
    openedTokens.add(token);
    throw new IllegalArgumentException("the test has no cluster");
  }

  private static int listTopics(HttpClient http, Gateway gateway, String token) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.getPort() + "/v1/topics"))
            .header("Authorization", "Bearer " + token)
            .build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
