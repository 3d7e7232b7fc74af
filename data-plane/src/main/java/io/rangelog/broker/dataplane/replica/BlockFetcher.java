package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.TransferWindow;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;
import io.rangelog.broker.dataplane.replica.repair.ReplicaSources;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.TickDeadline;
import io.rangelog.storage.Storage;
import java.util.List;

/**
 * Extends a fenced or closed copy with blocks from the other replicas, for a recovery or a repair.
 * Each response holds a slot of the {@link TransferWindow} until it is durable, so the disk sets
 * the pace. Keys wait for a recovery, so it fills the window; a repair takes one slot.
 */
final class BlockFetcher {
  private static final long MIN_RETRY_DELAY_NANOS = 2 * DataPlaneConfig.TICK_NANOS;
  private static final long MAX_RETRY_DELAY_NANOS = 3_200_000_000L;

  private final StreamReplica replica;
  private final ReplicaServices services;
  private final Backoff backoff;
  private final Runnable sendTask = this::sendRequest;
  private long targetPosition;
  private int sourceIndex;
  private boolean awaitingProgress;
  private final TickDeadline progressDeadline =
      new TickDeadline(DataPlaneConfig.TICK_NANOS, MIN_RETRY_DELAY_NANOS);
  private int emptyResponseCount;
  private long sourceDueNanos;
  private EventLoop.Timer pauseTimer = () -> {};

  private boolean isRepair;

  BlockFetcher(StreamReplica replica, ReplicaServices services) {
    this.replica = replica;
    this.services = services;
    this.sourceDueNanos = services.context().loop().getMonotonicNanos();
    this.backoff =
        new Backoff(services.context().loop(), 2 * MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
  }

  /** Sets the target. A closed end replaces the target of a recovery that lost. */
  void fetchThrough(long position) {
    isRepair |= replica.isClosed() && replica.getLastPosition() == 0;
    targetPosition = replica.isClosed() ? position : Math.max(targetPosition, position);
    sendRequest();
  }

  /** Returns whether the copy was empty at its closure, so that no leader relies on it. */
  boolean isRepair() {
    return isRepair;
  }

  void onDurable() {
    sendRequest();
  }

  private void onBlocksAppended() {
    if (services.context().storage().getWriteHeadroomBytes() < 0) {
      services.catchUpMonitor().recordSaturation();
    }
    awaitingProgress = false;
    progressDeadline.restart(MIN_RETRY_DELAY_NANOS);
    backoff.reset();
    emptyResponseCount = 0;
    sendRequest();
  }

  void onTick() {
    progressDeadline.onTick();
    if (awaitingProgress && progressDeadline.hasExpired()) {
      progressDeadline.restart(backoff.computeNextDelayNanos());
      switchSource();
    }
    sendRequest();
  }

  private void switchSource() {
    awaitingProgress = false;
    sourceIndex++;
  }

  /** Keys wait for a recovery, so it may use the disk space that is reserved. */
  private boolean hasDiskSpace() {
    Storage storage = services.context().storage();
    return replica.isClosed()
        ? storage.getDiskSpace() == DiskSpace.SUFFICIENT
        : storage.hasRecoverySpace();
  }

  /** Returns whether a repair must wait for this broker or its source, and schedules its end. */
  private boolean startPause() {
    EventLoop loop = services.context().loop();
    long pauseNanos =
        Math.max(
            services.repairBudget().getPauseNanos(RepairBudget.Work.COPY),
            sourceDueNanos - loop.getMonotonicNanos());
    pauseTimer.cancel();
    if (pauseNanos > 0) {
      pauseTimer = loop.schedule(pauseNanos, sendTask);
    }
    return pauseNanos > 0;
  }

  private void sendRequest() {
    long afterPosition = replica.getLastPosition();
    if (awaitingProgress
        || replica.isDeleted()
        || afterPosition >= targetPosition
        || (replica.isClosed() && replica.getDurablePosition() < afterPosition)
        || !hasDiskSpace()
        || (replica.isClosed() && startPause())) {
      return;
    }
    List<BrokerEndpoint> sources =
        ReplicaSources.listBrokers(replica, services.context().getBrokerId());
    if (sources.isEmpty()) {
      return;
    }
    BrokerEndpoint source = sources.get(sourceIndex % sources.size());
    TransferWindow window = services.transferClient().getWindow(source, replica.isClosed());
    if (!window.tryAcquireSlot(sendTask)) {
      if (services.transferClient().isSilent(source)) {
        switchSource();
      }
      return;
    }
    awaitingProgress = true;
    progressDeadline.restart();
    TransferRequest.Builder request =
        ReplicaSources.createFetchRequest(replica.getStreamId(), afterPosition, targetPosition);
    services
        .transferClient()
        .send(
            source,
            request,
            response -> {
              onResponse(response, sources);
              if (response.getBlocks().isEmpty()) {
                window.releaseSlot();
              } else {
                services.context().storage().sync(window::releaseSlot);
              }
            });
  }

  private void onResponse(TransferResponse response, List<BrokerEndpoint> sources) {
    if (replica.isDeleted()) {
      return;
    }
    if (response.getBlocks().isEmpty() && ++emptyResponseCount < sources.size()) {
      switchSource();
      sendRequest();
    }
    long previousPosition = replica.getLastPosition();
    services.repairBudget().spendBytes(RepairBudget.Work.COPY, response.getBlocks().size());
    sourceDueNanos =
        services.context().loop().getMonotonicNanos()
            + Math.clamp(response.getRepairPauseNanos(), 0, MAX_RETRY_DELAY_NANOS);
    WireReader reader = new WireReader(response.getBlocks().toByteArray());
    while (reader.hasRemaining() && hasDiskSpace()) {
      Block block = Block.read(reader);
      // A response that another source overtook repeats blocks.
      if (block.getStreamId() == replica.getStreamId()
          && block.getPreviousPosition() == replica.getLastPosition()
          && block.getLastPosition() <= targetPosition) {
        replica.append(block);
      }
    }
    if (replica.getLastPosition() > previousPosition) {
      onBlocksAppended();
    }
  }
}
