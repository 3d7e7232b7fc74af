package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Searches all brokers, one at a time, for the producer state that a stalled Open lacks. If every
 * source has replied without the state of history that retention has deleted, all its copies are
 * destroyed and nothing can rebuild it. The keys continue without it once that loss is accepted.
 */
public final class CoverageRepair {
  private final EventLoop loop;
  private final TransferClient transferClient;
  private final ProducerBudget budget;
  private final CoverageFetcher fetcher;
  private final long topicId;
  private final Map<Integer, RemoteScanner> scannersByBrokerId = new HashMap<>();
  private Operation.Open.Repair repair = Operation.Open.Repair.getDefaultInstance();
  private List<Operation> searchedOperations = List.of();
  private int brokerIndex;
  private boolean requiredReplyMissing;
  private boolean stateLost;

  public CoverageRepair(
      EventLoop loop,
      TransferClient transferClient,
      ProducerBudget budget,
      CoverageFetcher fetcher,
      long topicId) {
    this.loop = loop;
    this.transferClient = transferClient;
    this.budget = budget;
    this.fetcher = fetcher;
    this.topicId = topicId;
  }

  /** Returns whether a stalled Open waits for this broker, and not only for its followers. */
  public boolean lacksCoverage(List<Operation> operations) {
    return operations.stream()
        .filter(operation -> operation.getOpen().hasRepair())
        .anyMatch(
            operation ->
                fetcher
                        .getState()
                        .getCoveredThrough(HashInterval.fromProto(operation.getInterval()), 0)
                    < operation.getOpen().getStartPosition());
  }

  /** Returns whether the last search ended with a loss that no operator has accepted. */
  public boolean isStateLost() {
    return stateLost;
  }

  /** Starts a search for all stalled Opens among {@code operations}, unless one is running. */
  public void startSearch(List<Operation> operations) {
    if (brokerIndex < repair.getBrokersCount()) {
      return;
    }
    Operation.Open.Repair.Builder merged = Operation.Open.Repair.newBuilder();
    operations.forEach(operation -> merged.mergeFrom(operation.getOpen().getRepair()));
    List<BrokerEndpoint> brokers = merged.getBrokersList().stream().distinct().toList();
    repair = merged.clearBrokers().addAllBrokers(brokers).build();
    searchedOperations = operations;
    brokerIndex = 0;
    requiredReplyMissing = false;
    scanNextBroker();
  }

  private void scanNextBroker() {
    if (!budget.canImportProducers() || !lacksCoverage(searchedOperations)) {
      brokerIndex = repair.getBrokersCount();
      stateLost = false;
    } else if (brokerIndex < repair.getBrokersCount()) {
      scannersByBrokerId
          .computeIfAbsent(
              getBroker().getBrokerId(),
              _ -> new RemoteScanner(loop, this::requestPage, fetcher.getWriter(), null))
          .startScan(_ -> finishBroker(/* replied= */ true));
    } else {
      stateLost = false;
      if (!requiredReplyMissing) {
        searchedOperations.forEach(this::finishSearch);
      }
    }
  }

  private void finishSearch(Operation operation) {
    Operation.Open.Repair openRepair = operation.getOpen().getRepair();
    List<SealedRun> lostRuns =
        openRepair.getDeletedRunsList().stream().filter(this::isUncovered).toList();
    if (lostRuns.isEmpty()) {
      return;
    }
    if (openRepair.getLossAccepted()) {
      fetcher.getState().refuseExpiredRetries();
      lostRuns.forEach(
          run -> coverDeletedRun(run, openRepair.getExpiredPosition(), operation.getOperationId()));
    } else {
      stateLost = true;
    }
  }

  private void requestPage(FetchProducerState scan, Consumer<TransferResponse> callback) {
    transferClient.send(
        getBroker(),
        TransferRequest.newBuilder().setFetchProducerState(scan.toBuilder().setTopicId(topicId)),
        response -> {
          callback.accept(response);
          if (!response.hasPage()) {
            finishBroker(TransferClient.isReply(response));
          }
        });
  }

  private void finishBroker(boolean replied) {
    requiredReplyMissing |=
        !replied && repair.getRequiredBrokerIdsList().contains(getBroker().getBrokerId());
    brokerIndex++;
    scanNextBroker();
  }

  private BrokerEndpoint getBroker() {
    return repair.getBrokers(brokerIndex);
  }

  private boolean isUncovered(SealedRun run) {
    HashInterval interval = HashInterval.fromProto(run.getInterval());
    return fetcher.getState().getCoveredThrough(interval, run.getStartPosition())
        < run.getEndPosition();
  }

  private void coverDeletedRun(SealedRun run, long expiredPosition, long operationId) {
    HashInterval interval = HashInterval.fromProto(run.getInterval());
    // Otherwise the run had no records, or the table covers all of them.
    if (expiredPosition > fetcher.getState().getCoveredThrough(interval, run.getStartPosition())) {
      fetcher
          .getState()
          .addLostHistory(interval, Math.min(expiredPosition, run.getEndPosition()), operationId);
    }
    fetcher.getState().addCoverage(interval, run.getStartPosition(), run.getEndPosition());
  }
}
