package io.rangelog.gateway.api;

import io.rangelog.client.assembly.GatewayClient;
import java.util.List;
import java.util.function.Supplier;

/**
 * Takes the memory of produce requests away from unavailable keys when a request that could be
 * stored finds none. In an outage of all keys, the waiting records stay. Thread-safe.
 */
final class OutageShedder {
  private final Supplier<List<GatewayClient>> listClients;

  OutageShedder(Supplier<List<GatewayClient>> listClients) {
    this.listClients = listClients;
  }

  /** Makes room for the repetition of a request that the budget has refused. */
  void onRefusal(GatewayClient refusedClient, String topic) {
    List<GatewayClient> stalledClients =
        listClients.get().stream().filter(GatewayClient::hasSheddableRecords).toList();
    if (!stalledClients.isEmpty()) {
      refusedClient.probeTopic(
          topic, () -> stalledClients.forEach(GatewayClient::shedUnavailableRecords));
    }
  }
}
