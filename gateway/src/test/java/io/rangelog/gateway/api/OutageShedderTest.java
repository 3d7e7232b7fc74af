package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.assembly.GatewayClient;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageShedderTest {
  private final List<String> shedNames = new ArrayList<>();
  private final List<Runnable> probeCallbacks = new ArrayList<>();
  private final GatewayClient healthyClient = createClient("invoices", /* isStalled= */ false);

  @Test
  void stalledClientsShedOnlyOnceTheRefusedTopicHasAnswered() {
    List<GatewayClient> clients = List.of(createClient("scans", true), healthyClient);

    new OutageShedder(() -> clients).onRefusal(healthyClient, "invoices");
    assertThat(shedNames).isEmpty();
    probeCallbacks.forEach(Runnable::run);

    assertThat(shedNames).containsExactly("scans");
  }

  @Test
  void plainOverloadStartsNoProbe() {
    new OutageShedder(() -> List.of(healthyClient)).onRefusal(healthyClient, "invoices");

    assertThat(probeCallbacks).isEmpty();
  }

  private GatewayClient createClient(String name, boolean isStalled) {
    return (GatewayClient)
        Proxy.newProxyInstance(
            GatewayClient.class.getClassLoader(),
            new Class<?>[] {GatewayClient.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "hasSheddableRecords" -> isStalled;
                  case "shedUnavailableRecords" -> shedNames.add(name);
                  case "probeTopic" -> probeCallbacks.add((Runnable) arguments[1]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
