package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.produce.BatchProducer;
import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.http.TestRequests;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No running client is called, so they open no connection. */
class ClientPoolTest {
  private final List<String> openedTokens = new ArrayList<>();
  private long nowNanos;
  private final ClientPool pool = new ClientPool(this::openClient, 2, () -> nowNanos);

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void replacesTheLeastRecentlyUsedClientAndNoneInUse() {
    List.of("a", "b", "a", "c", "a", "b").forEach(this::useToken);
    assertThat(openedTokens).containsExactly("a", "b", "c", "b");

    pool.acquireSession("a");
    pool.acquireSession("b");
    assertThatThrownBy(() -> useToken("c"))
        .isInstanceOf(HttpException.class)
        .hasMessageContaining("limit of 2 tokens");
  }

  @Test
  void closesOnlyIdleClients() {
    useToken("idle");
    pool.acquireSession("busy");
    nowNanos += ClientPool.IDLE_TIMEOUT.toNanos();
    pool.closeIdleClients();
    List.of("idle", "busy").forEach(this::useToken);
    assertThat(openedTokens).containsExactly("idle", "busy", "idle");
  }

  @Test
  void refusedTokensDoNotDisplaceValidOnes() {
    useToken("valid");
    for (String token : List.of("x", "y", "x")) {
      Session session = pool.acquireSession(token);
      session.reportFailure(ErrorCode.UNAUTHENTICATED);
      session.release();
    }
    useToken("valid");
    assertThat(openedTokens).containsExactly("valid", "x", "y", "x");
  }

  @Test
  void closingAClientRemovesItsProducers() {
    GatewayClient client = (GatewayClient) RangelogClient.connect("broker.invalid:7400");
    ProducerCache.Key key =
        new ProducerCache.Key(client, "parcels", null, /* isTemporary= */ false);
    BatchProducer first = Fakes.createFake(BatchProducer.class, _ -> null);
    BatchProducer second = Fakes.createFake(BatchProducer.class, _ -> null);
    try (ClientPool onePool = new ClientPool(_ -> client, 1, () -> nowNanos)) {
      onePool.acquireSession("a").release();
      onePool.getProducers().addSender(key, first);
      assertThat(onePool.getProducers().addSender(key, second)).isSameAs(first);

      onePool.acquireSession("b").release();

      assertThat(onePool.getProducers().addSender(key, second)).isSameAs(second);
    }
  }

  @Test
  void probeIsAnsweredWhileOtherTokensUseAllClients() throws Exception {
    List.of("a", "b").forEach(pool::acquireSession);
    Response response = Response.createText(200, "text/plain", "");

    assertThatThrownBy(
            () -> pool.wrapHandler((_, _) -> response).handleRequest(TestRequests.createEmpty()))
        .hasMessageContaining("limit of 2 tokens");
    assertThat(pool.wrapProbeHandler((_, _) -> response).handleRequest(TestRequests.createEmpty()))
        .isSameAs(response);
  }

  @Test
  void errorOnALoopFailsTheCallsOfAllClientsAndLaterRequestsOpenNewOnes() {
    RangelogClient client = pool.acquireSession("a").getClient();
    pool.abortClients(new IllegalStateException("planted"));
    assertThatThrownBy(() -> client.getAdmin().listTopics()).hasMessageContaining("planted");
    assertThat(pool.acquireSession("a").getClient()).isNotSameAs(client);
  }

  @Test
  void discardedClientIsReplacedAndOthersStay() {
    RangelogClient discarded = pool.acquireSession("a").getClient();
    RangelogClient other = pool.acquireSession("b").getClient();
    pool.discardClient(discarded);
    assertThat(pool.acquireSession("a").getClient()).isNotSameAs(discarded);
    assertThat(pool.acquireSession("b").getClient()).isSameAs(other);
  }

  private void useToken(String token) {
    nowNanos++;
    pool.acquireSession(token).release();
  }

  private RangelogClient openClient(String token) {
    openedTokens.add(token);
    return RangelogClient.connect("broker.invalid:7400");
  }
}
