package io.rangelog.broker.dataplane.producerstate.loss;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.transfer.CoverageFetcher;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks each running broker once for the producer state that a leader lacks for the {@link
 * LostHistory} of its keys. A holder may have been unreachable when the loss was accepted.
 */
public final class LostStateSearch {
  private static final long REQUEST_TICK_COUNT = 500_000_000L / DataPlaneConfig.TICK_NANOS;

  private final TransferClient transferClient;
  private final ProducerLookup lookup;
  private final CoverageFetcher fetcher;
  private final ProducerState state;

  /** The brokers that have nothing further for {@link #searchedLosses}. */
  private final Set<BrokerEndpoint> repliedBrokers = new HashSet<>();

  private List<IntervalMap.Entry<Long>> searchedLosses = List.of();
  private long tickCount;
  private int requestCount;
  private boolean requesting;

  public LostStateSearch(
      TransferClient transferClient, ProducerLookup lookup, CoverageFetcher fetcher) {
    this.transferClient = transferClient;
    this.lookup = lookup;
    this.fetcher = fetcher;
    this.state = fetcher.getState();
  }

  public void onTick() {
    if (requesting || ++tickCount % REQUEST_TICK_COUNT != 0) {
      return;
    }
    List<IntervalMap.Entry<Long>> losses = state.listLedLosses();
    if (losses.isEmpty()) {
      return;
    }
    if (!losses.equals(searchedLosses)) {
      searchedLosses = losses;
      repliedBrokers.clear();
    }
    List<BrokerEndpoint> brokers =
        lookup.getAlivePeers().stream().filter(broker -> !repliedBrokers.contains(broker)).toList();
    if (!brokers.isEmpty()) {
      requestFirstPage(brokers.get(Math.floorMod(requestCount++, brokers.size())));
    }
  }

  /** The first page has the table's coverage, so only a useful table is copied. */
  private void requestFirstPage(BrokerEndpoint broker) {
    TransferRequest.Builder request = TransferRequest.newBuilder();
    request.getFetchProducerStateBuilder().setTopicId(state.getTopicId());
    requesting = true;
    transferClient.send(broker, request, response -> onFirstPage(broker, response));
  }

  private void onFirstPage(BrokerEndpoint broker, TransferResponse response) {
    if (state.canRecoverLoss(response.getPage())) {
      fetcher.copyTable(broker, replied -> finishRequest(broker, replied));
    } else {
      finishRequest(broker, TransferClient.isReply(response));
    }
  }

  private void finishRequest(BrokerEndpoint broker, boolean replied) {
    requesting = false;
    if (replied) {
      repliedBrokers.add(broker);
    }
  }
}
