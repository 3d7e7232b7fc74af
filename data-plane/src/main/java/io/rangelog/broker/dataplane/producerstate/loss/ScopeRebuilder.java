package io.rangelog.broker.dataplane.producerstate.loss;

import io.rangelog.broker.dataplane.common.ArchivedBlockReader;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.transfer.CoverageFetcher;
import io.rangelog.broker.dataplane.producerstate.transfer.CoverageRepair;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.ProducerScope.Source;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BrokerEndpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds, on a stream's leader, the producer rows of its new scopes from the surviving blocks of
 * their keys. The followers then copy them like any other producer state. It also starts the {@link
 * CoverageRepair} of stalled Opens.
 */
public final class ScopeRebuilder {
  /** Bounds the wait for a running broker that this one cannot reach. */
  private static final int MAX_COPY_ATTEMPT_COUNT = 3;

  private final TransferClient transferClient;
  private final ArchivedBlockReader archive;
  private final ProducerLookup lookup;
  private final CoverageFetcher fetcher;
  private final CoverageRepair repair;
  private final ProducerState state;

  /** A copy of one broker's table. It is outdated after a further loss. */
  private record TableCopy(int brokerId, long lossEpoch) {}

  private final Map<TableCopy, Integer> attemptCountsByCopy = new HashMap<>();

  /** How far a source has been read for the records of some intervals. */
  private record Progress(IntervalSet intervals, long position) {}

  /** The keys have no replicas, because repair may change those. */
  private final Map<Source, Progress> progressBySource = new HashMap<>();

  private List<Operation> operations = List.of();
  private int replicaIndex;
  private long expiredPosition;
  private boolean requesting;

  public ScopeRebuilder(
      TransferClient transferClient,
      ArchivedBlockReader archive,
      ProducerLookup lookup,
      CoverageFetcher fetcher,
      CoverageRepair repair) {
    this.archive = archive;
    this.lookup = lookup;
    this.repair = repair;
    this.transferClient = transferClient;
    this.fetcher = fetcher;
    this.state = fetcher.getState();
  }

  public boolean lacksProducerState() {
    return repair.lacksCoverage(operations);
  }

  public boolean isProducerStateLost() {
    return repair.isStateLost() && lacksProducerState();
  }

  /** Returns the position up to which retention had deleted sources when a rebuild ended. */
  public long getExpiredPosition() {
    return expiredPosition;
  }

  /**
   * Continues with the sources of {@code assignedOperations}. The coordinator repeats them until
   * they are complete, which paces the retries and drops the sources that have expired.
   */
  public void setOperations(List<Operation> assignedOperations) {
    operations = assignedOperations;
    for (Operation operation : operations) {
      for (ProducerScope scope : operation.getOpen().getScopesList()) {
        state.addIdMask(scope.getIdMask());
        state.coverLostRuns(scope);
        if (needsReplay(scope)) {
          startSources(scope);
          findNextSource(scope)
              .ifPresent(source -> state.addReplayProgress(scope, getReadPosition(source)));
        }
      }
    }
    repair.startSearch(operations);
    requestBlocks();
  }

  private void requestBlocks() {
    for (Operation operation : operations) {
      for (ProducerScope scope : operation.getOpen().getScopesList()) {
        if (!requesting && needsReplay(scope)) {
          findNextSource(scope)
              .ifPresentOrElse(this::sendRequest, () -> finishScope(scope, operation));
        }
      }
    }
  }

  private boolean needsReplay(ProducerScope scope) {
    return scope.getRebuilding() && !state.hasScope(scope);
  }

  /** Returns the source with the oldest unread blocks, so that one position is the progress. */
  private Optional<Source> findNextSource(ProducerScope scope) {
    return scope.getSourcesList().stream()
        .filter(source -> getReadPosition(source) < source.getEndPosition())
        .min(Comparator.comparingLong(this::getReadPosition));
  }

  /**
   * Only the rows of earlier scopes know the expired records. If this broker lacks them, it asks
   * each running broker, and retries a failed copy, but does not wait for other brokers, because
   * the loss may have destroyed them.
   */
  private void finishScope(ProducerScope scope, Operation operation) {
    Operation.Open open = operation.getOpen();
    HashInterval interval = HashInterval.fromProto(scope.getInterval());
    if (state.getCoveredThrough(interval, 0) < scope.getExpiredPosition()) {
      List<BrokerEndpoint> brokers =
          Stream.concat(
                  Stream.concat(
                      open.getSourcesList().stream(), open.getFallbackSourcesList().stream()),
                  lookup.getAlivePeers().stream())
              .toList();
      for (BrokerEndpoint broker : brokers) {
        TableCopy copy = new TableCopy(broker.getBrokerId(), scope.getLossEpoch());
        int maxAttemptCount = lookup.getAlivePeers().contains(broker) ? MAX_COPY_ATTEMPT_COUNT : 1;
        if (attemptCountsByCopy.getOrDefault(copy, 0) < maxAttemptCount) {
          requesting = true;
          fetcher.copyTable(
              broker,
              replied -> {
                attemptCountsByCopy.merge(copy, replied ? MAX_COPY_ATTEMPT_COUNT : 1, Integer::sum);
                requesting = false;
                requestBlocks();
              });
          return;
        }
      }
      state.addLostHistory(interval, scope.getExpiredPosition(), operation.getOperationId());
    }
    expiredPosition = Math.max(expiredPosition, scope.getExpiredPosition());
    state.addScope(scope, open.getStartPosition());
  }

  private void sendRequest(Source source) {
    Progress requested = getProgress(source);
    if (source.getArchiveId() != 0) {
      requesting = true;
      archive.readBlocks(
          source.getStreamId(),
          source.getArchiveId(),
          getReadPosition(source),
          blocks -> onBlocks(source, requested, blocks));
      return;
    }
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
        source.getReplicas(replicaIndex % source.getReplicasCount()),
        request,
        response -> onBlocks(source, requested, parseBlocks(response)));
  }

  private static List<Block> parseBlocks(TransferResponse response) {
    List<Block> blocks = new ArrayList<>();
    WireReader reader = new WireReader(response.getBlocks().toByteArray());
    while (reader.hasRemaining()) {
      blocks.add(Block.read(reader));
    }
    return blocks;
  }

  private void onBlocks(Source source, Progress requested, List<Block> blocks) {
    requesting = false;
    if (blocks.isEmpty()) {
      replicaIndex++;
      return;
    }
    if (!getProgress(source).equals(requested)) {
      // Further keys have arrived meanwhile, and need the earlier blocks too.
      requestBlocks();
      return;
    }
    for (Block block : blocks) {
      if (operations.isEmpty() || block.getPreviousPosition() >= source.getEndPosition()) {
        break;
      }
      IntervalSet intervals = getProgress(source).intervals();
      // Rows for the producers of other keys would only take memory.
      if (IntStream.range(0, block.getRecordCount())
          .anyMatch(index -> intervals.contains(block.getKeyHash(index)))) {
        addBlock(source, block);
      }
      progressBySource.put(
          removeReplicas(source), new Progress(intervals, block.getLastPosition()));
    }
    requestBlocks();
  }

  /** One pass over a source serves all scopes that list it, from where any leader left them. */
  private void startSources(ProducerScope scope) {
    IntervalSet needed = IntervalSet.of(HashInterval.fromProto(scope.getInterval()));
    List<ProducerScope> scopes =
        operations.stream()
            .flatMap(operation -> operation.getOpen().getScopesList().stream())
            .filter(this::needsReplay)
            .toList();
    IntervalSet intervals =
        IntervalSet.fromProto(scopes.stream().map(ProducerScope::getInterval).toList());
    long replayedPosition =
        scopes.stream().mapToLong(state::getReplayedPosition).min().orElseThrow();
    for (Source source : scope.getSourcesList()) {
      progressBySource.merge(
          removeReplicas(source),
          new Progress(intervals, Math.max(source.getStartPosition(), replayedPosition)),
          (existing, restarted) ->
              needed.subtract(existing.intervals()).isEmpty() ? existing : restarted);
    }
  }

  private void addBlock(Source source, Block block) {
    List<ProducerSummary> summaries = block.readProducerSummaries();
    // A block that follows lost records may list their sequences, as the producer reported them.
    OwnSequences sequences =
        source.getAfterLoss()
            ? OwnSequences.fromSummaries(summaries, block.getRecordCount())
            : new OwnSequences(summaries, /* exact= */ true);
    sequences.addToState(state, source.getIdMask(), block.getLastPosition());
  }

  private long getReadPosition(Source source) {
    return getProgress(source).position();
  }

  private Progress getProgress(Source source) {
    return Objects.requireNonNull(progressBySource.get(removeReplicas(source)));
  }

  private static Source removeReplicas(Source source) {
    return source.toBuilder().clearReplicas().clearArchiveId().build();
  }
}
