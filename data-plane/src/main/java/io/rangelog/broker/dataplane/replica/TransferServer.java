package io.rangelog.broker.dataplane.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.List;

/** Answers another broker's requests for blocks and producer state. */
public final class TransferServer implements ConnectionHandler {
  /** A repair's response has up to this multiple of a normal read. */
  static final long MAX_READ_FACTOR = 4;

  private final ReplicaStore store;
  private final TransferScheduler scheduler;
  private final Connection connection;

  public TransferServer(ReplicaStore store, TransferScheduler scheduler, Connection connection) {
    this.scheduler = scheduler;
    this.store = store;
    this.connection = connection;
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type != FrameType.TRANSFER_REQUEST) {
      throw new MalformedDataException("unexpected " + type + " on a transfer connection");
    }
    TransferRequest request = Messages.parse(TransferRequest.parser(), payload);
    TransferResponse.Builder response =
        TransferResponse.newBuilder().setRequestId(request.getRequestId());
    switch (request.getKindCase()) {
      case FETCH_BLOCKS ->
          scheduler.submitTask(
              connection, () -> sendCachedBlocks(request.getFetchBlocks(), response));
      case FETCH_PRODUCER_STATE ->
          scheduler.submitTask(
              connection, () -> sendProducerState(request.getFetchProducerState(), response));
      case LOOK_UP_PRODUCERS ->
          scheduler.submitTask(
              connection, () -> lookUpProducers(request.getLookUpProducers(), response));
      case AWAIT_COMMIT -> awaitCommit(request.getAwaitCommit(), response);
      case KIND_NOT_SET -> throw new MalformedDataException("transfer request has no kind");
    }
  }

  @Override
  public void onClose(Failure failure) {
    scheduler.removeConnection(connection);
  }

  /** Submits a read if the tail cache lacks the blocks. */
  private void sendCachedBlocks(
      TransferRequest.FetchBlocks request, TransferResponse.Builder response) {
    StreamReplica replica = store.find(request.getStreamId());
    if (replica == null || replica.getLastPosition() <= request.getAfterPosition()) {
      sendResponse(response);
      return;
    }
    replica.fence();
    DataContext context = store.getServices().context();
    List<Block> blocks =
        context
            .storage()
            .readCached(
                request.getStreamId(),
                request.getAfterPosition(),
                request.getThroughPosition(),
                computeReadBytes(request));
    if (blocks == null) {
      scheduler.submitRead(connection, onSent -> readBlocks(request, response, onSent));
    } else {
      sendResponse(response.setBlocks(concatenate(blocks)));
    }
  }

  private void readBlocks(
      TransferRequest.FetchBlocks request, TransferResponse.Builder response, Runnable onSent) {
    DataContext context = store.getServices().context();
    context
        .storage()
        .read(
            request.getStreamId(),
            request.getAfterPosition(),
            request.getThroughPosition(),
            computeReadBytes(request),
            context.loop(),
            blocks -> {
              if (blocks.isEmpty()
                  && request.hasOffsetBytes()
                  && context.storage().findStream(request.getStreamId()) != null) {
                sendUnverifiedBlock(request, response, onSent);
              } else {
                RepairBudget budget = store.getRepairBudget();
                response.setBlocks(concatenate(blocks));
                budget.spendBytes(RepairBudget.Work.SERVE, response.getBlocks().size());
                sendResponse(
                    response.setRepairPauseNanos(budget.getPauseNanos(RepairBudget.Work.SERVE)));
                onSent.run();
              }
            });
  }

  /** A repair's response is as large as both brokers' records allow. */
  private int computeReadBytes(TransferRequest.FetchBlocks request) {
    int maxReadBytes = store.getServices().context().config().maxReadBytes();
    if (request.getMaxBytes() <= 0) {
      return maxReadBytes;
    }
    return store
        .getRepairBudget()
        .getTransferBytes(Math.clamp(MAX_READ_FACTOR * maxReadBytes, 1, request.getMaxBytes()));
  }

  private void sendUnverifiedBlock(
      TransferRequest.FetchBlocks request, TransferResponse.Builder response, Runnable onSent) {
    store
        .getServices()
        .context()
        .storage()
        .readUnverifiedBlock(
            request.getStreamId(),
            request.getOffsetBytes(),
            bytes -> {
              sendResponse(response.setUnverifiedBlock(UnsafeByteOperations.unsafeWrap(bytes)));
              onSent.run();
            });
  }

  private void sendProducerState(
      TransferRequest.FetchProducerState request, TransferResponse.Builder response) {
    ProducerState state = store.getServices().producerStates().findState(request.getTopicId());
    if (state != null) {
      response.setPage(state.exportPage(request));
    }
    sendResponse(response);
  }

  private void lookUpProducers(
      TransferRequest.LookUpProducers request, TransferResponse.Builder response) {
    ProducerState state = store.getServices().producerStates().findState(request.getTopicId());
    if (state != null) {
      response.setProducerLookup(state.lookUpProducers(request));
    }
    sendResponse(response);
  }

  private void awaitCommit(TransferRequest.AwaitCommit request, TransferResponse.Builder response) {
    StreamReplica replica = store.find(request.getStreamId());
    if (replica == null) {
      sendResponse(response);
    } else {
      replica.awaitCommit(
          request.getPosition(), committed -> sendResponse(response.setCommitted(committed)));
    }
  }

  private void sendResponse(TransferResponse.Builder response) {
    connection.send(FrameType.TRANSFER_RESPONSE, response.build());
  }

  private static ByteString concatenate(List<Block> blocks) {
    return ByteString.copyFrom(
        blocks.stream()
            .map(
                b -> UnsafeByteOperations.unsafeWrap(b.getArray(), b.getOffset(), b.getSizeBytes()))
            .toList());
  }
}
