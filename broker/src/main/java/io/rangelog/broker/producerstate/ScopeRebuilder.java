package io.rangelog.broker.producerstate;

import io.rangelog.broker.data.TransferClient;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.ProducerScope.Source;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds, on a stream's leader, the producer rows of its new scopes from the surviving blocks of
 * their keys. The followers then copy them like any other producer state.
 */
public final class ScopeRebuilder {
  private final TransferClient transferClient;
  private final ProducerState state;

  /** The keys have no replicas, because repair may change those. */
  private final Map<Source, Long> readPositionsBySource = new HashMap<>();

  private List<Operation> operations = List.of();
  private int replicaIndex;
  private boolean requesting;

  ScopeRebuilder(TransferClient transferClient, ProducerState state) {
    this.transferClient = transferClient;
    this.state = state;
  }

  /**
   * Continues with the sources of {@code assignedOperations}. The coordinator repeats them until
   * they are complete, which paces the retries and drops the sources that have expired.
   */
  public void setOperations(List<Operation> assignedOperations) {
    operations = assignedOperations;
    requestBlocks();
  }

  private void requestBlocks() {
    for (Operation operation : operations) {
      for (ProducerScope scope : operation.getOpen().getScopesList()) {
        if (!requesting && scope.getRebuilding() && !state.hasScope(scope)) {
          scope.getSourcesList().stream()
              .filter(source -> getReadPosition(source) < source.getEndPosition())
              .findFirst()
              .ifPresentOrElse(
                  this::sendRequest,
                  () -> state.addScope(scope, operation.getOpen().getStartPosition()));
        }
      }
    }
  }

  private void sendRequest(Source source) {
    if (source.getReplicasCount() == 0) {
      return;
    }
    TransferRequest.Builder request = TransferRequest.newBuilder();
    request
        .getFetchBlocksBuilder()
        .setStreamId(source.getStreamId())
        .setAfterPosition(getReadPosition(source))
        .setThroughPosition(source.getEndPosition());
    requesting = true;
    transferClient.send(
        source.getReplicas(replicaIndex % source.getReplicasCount()).getAddress(),
        request,
        response -> onResponse(source, response));
  }

  private void onResponse(Source source, TransferResponse response) {
    requesting = false;
    if (response.getBlocks().isEmpty()) {
      replicaIndex++;
      return;
    }
    WireReader reader = new WireReader(response.getBlocks().toByteArray());
    while (reader.hasRemaining() && !operations.isEmpty()) {
      Block block = Block.read(reader);
      for (ProducerSummary summary : block.readProducerSummaries()) {
        ProducerSummary stored =
            source.getAfterLoss() ? removeReportedSpans(summary, block.getRecordCount()) : summary;
        if (!stored.sequences().isEmpty()) {
          state.addSummary(stored.withIdMask(source.getIdMask()));
        }
      }
      readPositionsBySource.put(removeReplicas(source), block.getLastPosition());
    }
    requestBlocks();
  }

  /**
   * A block that follows lost records may list their sequences, as the producer reported them. The
   * block's own records were unresolved. A report without records has no unresolved sequence, and
   * is recognized by a span that is longer than the block.
   */
  static ProducerSummary removeReportedSpans(ProducerSummary summary, int recordCount) {
    SpanSet spans = summary.sequences();
    SpanSet ownSpans = new SpanSet();
    for (int index = 0; index < spans.getSpanCount(); index++) {
      long first = Math.max(spans.getFirst(index), summary.lowestUnresolvedSequence());
      boolean isReport =
          summary.lowestUnresolvedSequence() == 0 && spans.getLast(index) - first >= recordCount;
      if (first <= spans.getLast(index) && !isReport) {
        ownSpans.add(first, spans.getLast(index));
      }
    }
    return new ProducerSummary(summary.producerId(), 0, ownSpans, summary.sendTimes());
  }

  private long getReadPosition(Source source) {
    return readPositionsBySource.getOrDefault(removeReplicas(source), source.getStartPosition());
  }

  private static Source removeReplicas(Source source) {
    return source.toBuilder().clearReplicas().build();
  }
}
