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
 * The next request leaves when a response arrives, and each response holds a slot of the {@link
 * TransferWindow} until it is durable, so the disk sets the pace. A closed copy also waits for the
 * {@link RepairBudget} of this broker and of its source, since no key waits for it.
 */
final class BlockFetcher {
  private static final long MIN_RETRY_DELAY_NANOS = 2 * DataPlaneConfig.TICK_NANOS;
  private static final long MAX_RETRY_DELAY_NANOS = 3_200_000_000L;

  private static final long REPAIR_RESPONSE_TIMEOUT_NANOS = 2_000_000_000;

  private static final long FAST_RESPONSE_NANOS = 25_000_000;
  private static final long SLOW_RESPONSE_NANOS = 100_000_000;
  private static final double MIN_READ_FACTOR = 0.125;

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

  // What the budget has granted to the next request of a closed copy, or 0, and from when on.
  private int reservedBytes;
  private long reservationDueNanos;

  private long lastRequestNanos;
  private int outstandingRequestCount;

  /** The largest response to request for a closed copy, as a multiple of a normal read. */
  private double readFactor = 1;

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
    if (awaitingProgress && progressDeadline.hasExpired() && !isRepairResponseExpected()) {
      progressDeadline.restart(backoff.computeNextDelayNanos());
      switchSource();
    }
    sendRequest();
  }

  /** A second request for the same blocks would slow a slow link further. */
  private boolean isRepairResponseExpected() {
    return isRepair
        && outstandingRequestCount > 0
        && services.context().loop().getMonotonicNanos() - lastRequestNanos
            < REPAIR_RESPONSE_TIMEOUT_NANOS;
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

  /** Records would queue behind further writes. {@link #onDurable} ends the wait. */
  private boolean isAwaitingDisk() {
    return replica.getDurablePosition() < replica.getLastPosition()
        && services.context().storage().getWriteHeadroomBytes() < 0;
  }

  /** Returns whether a repair must wait for this broker or its source, and schedules its end. */
  private boolean startPause() {
    EventLoop loop = services.context().loop();
    long nowNanos = loop.getMonotonicNanos();
    if (reservedBytes == 0) {
      // Without a reservation, all waiting copies would send at the end of the same pause.
      RepairBudget budget = services.repairBudget();
      reservationDueNanos = nowNanos + budget.getPauseNanos(RepairBudget.Work.COPY);
      reservedBytes = computeRepairBytes();
      budget.spendBytes(RepairBudget.Work.COPY, reservedBytes);
    }
    long pauseNanos = Math.max(reservationDueNanos - nowNanos, sourceDueNanos - nowNanos);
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
        || (replica.isClosed() && isAwaitingDisk())
        || !hasDiskSpace()
        || (replica.isClosed() && startPause())) {
      return;
    }
    int brokerId = services.context().getBrokerId();
    List<BrokerEndpoint> sources =
        isRepair
            ? ReplicaSources.listBrokersForRepair(
                replica, brokerId, services.transferClient()::isDown)
            : ReplicaSources.listBrokers(replica, brokerId);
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
    int expectedBytes = reservedBytes;
    reservedBytes = 0;
    request.getFetchBlocksBuilder().setMaxBytes(expectedBytes);
    EventLoop loop = services.context().loop();
    long requestNanos = loop.getMonotonicNanos();
    lastRequestNanos = requestNanos;
    outstandingRequestCount++;
    services
        .transferClient()
        .send(
            source,
            request,
            response -> {
              outstandingRequestCount--;
              adaptResponseSize(loop.getMonotonicNanos() - requestNanos);
              services
                  .repairBudget()
                  .spendBytes(RepairBudget.Work.COPY, response.getBlocks().size() - expectedBytes);
              onResponse(response, sources);
              if (response.getBlocks().isEmpty()) {
                window.releaseSlot();
              } else {
                services.context().storage().sync(window::releaseSlot);
              }
            });
  }

  private int computeRepairBytes() {
    long maxBytes = (long) (readFactor * services.context().config().maxReadBytes());
    return services.repairBudget().getTransferBytes(Math.clamp(maxBytes, 1, Integer.MAX_VALUE));
  }

  /** Even an idle broker's heartbeats must not wait long behind the responses on a slow link. */
  private void adaptResponseSize(long responseNanos) {
    if (responseNanos < FAST_RESPONSE_NANOS) {
      readFactor = Math.min(TransferServer.MAX_READ_FACTOR, 2 * readFactor);
    } else if (responseNanos > SLOW_RESPONSE_NANOS) {
      readFactor = Math.max(MIN_READ_FACTOR, readFactor / 2);
    }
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
