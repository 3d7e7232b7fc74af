package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.TickDeadline;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Storage;
import io.rangelog.storage.Verification;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Heals one copy in place: verifies it from a suspected boundary to its end, and overwrites each
 * damaged block with the same block from any other replica. Nothing is deleted, so copies that are
 * damaged at different offsets heal each other, also within one block. One step is in progress at a
 * time. Before a loss is applied, the backup is a source too. Blocks whose loss was accepted are
 * replaced by filler blocks.
 */
public final class BlockRepair {
  private static final long MIN_RETRY_DELAY_NANOS = 2 * DataPlaneConfig.TICK_NANOS;
  private static final long MAX_RETRY_DELAY_NANOS = 10_000_000_000L;

  private final RepairTarget replica;
  private final DataContext context;
  private final TransferClient transferClient;
  private final RepairBudget repairBudget;
  private final Storage storage;

  /** The blocks before it are intact, as far as is known. */
  private BlockBoundary boundary;

  /** The lowest boundary that was reported since the current step began. */
  private @Nullable BlockBoundary reportedBoundary;

  /** The damaged copies of the block at the boundary that the current step has received. */
  private final List<byte[]> damagedCopies = new ArrayList<>();

  /**
   * Replacements that begin at the boundary and end within an unreadable sector. The current step
   * fetches the blocks that follow them, until that sector can be written whole.
   */
  private List<Block> pendingBlocks = List.of();

  /** The rest of a gap that is being filled, which spares a search for each filler. */
  private GapFinder.@Nullable Gap unfilledGap;

  private boolean stepRunning;
  private @Nullable BackupSource backup;
  private boolean hasStepAskedBackup;

  private boolean sourceMissing;
  private long resumePosition;
  private final TickDeadline retryDeadline = new TickDeadline(DataPlaneConfig.TICK_NANOS, 0);
  private final Backoff backoff;

  public BlockRepair(
      RepairTarget replica,
      DataContext context,
      TransferClient transferClient,
      RepairBudget repairBudget,
      BlockBoundary boundary) {
    this.replica = replica;
    this.context = context;
    this.transferClient = transferClient;
    this.repairBudget = repairBudget;
    this.backoff = new Backoff(context.loop(), MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
    this.storage = context.storage();
    this.boundary = boundary;
  }

  /** Returns whether no other replica supplied the damaged block when all were last asked. */
  public boolean isSourceMissing() {
    return sourceMissing;
  }

  public long getIntactPosition() {
    return boundary.position();
  }

  /** Returns the position after which intact blocks follow the missing ones, or 0. */
  public long getResumePosition() {
    return resumePosition;
  }

  /** A new closure may have given up the missing blocks. */
  public void retryAtNextTick() {
    retryDeadline.restart(0);
  }

  /** Uses {@code source} until its {@link BackupSource#onRepairEnded} is called. */
  public void setBackupSource(BackupSource source) {
    backup = source;
    retryAtNextTick();
  }

  public void addSuspectedDamage(BlockBoundary suspected) {
    if (reportedBoundary == null || suspected.offsetBytes() < reportedBoundary.offsetBytes()) {
      reportedBoundary = suspected;
    }
  }

  public void onTick() {
    retryDeadline.onTick();
    startStep();
  }

  /** A recovery may be waiting for a copy that is not closed, so only closed ones are paced. */
  private void startStep() {
    if (stepRunning || !retryDeadline.hasExpired() || replica.isDeleted()) {
      return;
    }
    if (replica.isClosed()
        && repairBudget.getPauseNanos(RepairBudget.Work.COPY) > DataPlaneConfig.TICK_NANOS) {
      return;
    }
    if (reportedBoundary != null && reportedBoundary.offsetBytes() < boundary.offsetBytes()) {
      boundary = reportedBoundary;
    }
    reportedBoundary = null;
    pendingBlocks = List.of();
    stepRunning = true;
    hasStepAskedBackup = false;
    storage.verify(replica.getStreamId(), boundary, this::onVerified);
  }

  private void finishStep() {
    stepRunning = false;
    startStep();
  }

  private void onVerified(Verification verification) {
    if (replica.isDeleted()) {
      return;
    }
    long verifiedBytes = verification.end().offsetBytes() - boundary.offsetBytes();
    if (verifiedBytes > 0 && replica.isClosed()) {
      repairBudget.spendBytes(RepairBudget.Work.COPY, verifiedBytes);
    }
    boundary = verification.end();
    // Blocks above a closed end are never read, and no other replica need have them.
    if (verification.next() == Verification.Next.NOTHING
        || boundary.position() >= replica.getEndPosition()) {
      finishUnlessReported();
    } else if (verification.next() == Verification.Next.DAMAGED_BLOCK) {
      replica.onBlockUnreadable();
      startFetch();
    } else {
      finishStep();
    }
  }

  private void finishUnlessReported() {
    if (reportedBoundary != null) {
      boundary = reportedBoundary;
      stepRunning = false;
    } else {
      replica.onRepaired();
      releaseBackupSource();
    }
  }

  private void releaseBackupSource() {
    BackupSource released = backup;
    backup = null;
    if (released != null) {
      released.onRepairEnded();
    }
  }

  private BlockBoundary getFetchStart() {
    return boundary.skipBlocks(pendingBlocks, Long.MAX_VALUE);
  }

  /** The backup comes first, because each request to a lost replica may wait for its timeout. */
  private void startFetch() {
    if (backup == null) {
      fetchFromReplicas();
    } else {
      hasStepAskedBackup = true;
      backup.readBlocks(getFetchStart().position(), this::onBackupRead);
    }
  }

  private void onBackupRead(List<Block> backedUpBlocks) {
    if (replica.isDeleted()) {
      return;
    }
    List<Block> blocks =
        selectReplacements(
            backedUpBlocks.stream()
                .filter(block -> block.getLastPosition() > getFetchStart().position())
                .filter(block -> block.getLastPosition() <= replica.getEndPosition())
                .toList());
    if (blocks.isEmpty()) {
      fetchFromReplicas();
    } else {
      overwriteBlocks(blocks);
    }
  }

  private void fetchFromReplicas() {
    fetchFrom(ReplicaSources.listBrokers(replica, context.getBrokerId()));
  }

  private void fetchFrom(List<BrokerEndpoint> sources) {
    if (sources.isEmpty()) {
      storage.readUnverifiedBlock(
          replica.getStreamId(), getFetchStart().offsetBytes(), this::reconstructBlock);
      return;
    }
    TransferRequest.Builder request =
        ReplicaSources.createFetchRequest(
            replica.getStreamId(), getFetchStart().position(), replica.getEndPosition());
    request.getFetchBlocksBuilder().setOffsetBytes(getFetchStart().offsetBytes());
    transferClient.send(
        sources.getFirst(),
        request,
        response -> onResponse(response, sources.subList(1, sources.size())));
  }

  private void reconstructBlock(byte[] ownCopy) {
    if (replica.isDeleted()) {
      return;
    }
    damagedCopies.add(ownCopy);
    List<Block> blocks =
        BlockReconstruction.reconstructBlock(damagedCopies, getFetchStart().offsetBytes())
            .map(this::readReplacements)
            .orElse(List.of());
    damagedCopies.clear();
    if (!blocks.isEmpty()) {
      overwriteBlocks(blocks);
      return;
    }
    if (unfilledGap != null && unfilledGap.start().equals(getFetchStart())) {
      fillGapIfLost(Optional.of(unfilledGap));
    } else {
      new GapFinder(replica, storage, getFetchStart(), this::fillGapIfLost).startSearch();
    }
  }

  private void fillGapIfLost(Optional<GapFinder.Gap> found) {
    GapFinder.Gap gap = found.orElse(null);
    if (gap == null || !replica.isGivenUp(gap.start().position(), gap.end().position())) {
      reportMissingSource(gap == null ? 0 : gap.end().position());
      return;
    }
    Block filler = gap.createFirstFiller(replica.getStreamId());
    unfilledGap = gap.skipFiller(filler);
    overwriteBlocks(List.of(filler));
  }

  private void reportMissingSource(long newResumePosition) {
    sourceMissing = true;
    resumePosition = newResumePosition;
    retryDeadline.restart(backoff.computeNextDelayNanos());
    stepRunning = false;
    replica.reportStatus();
    if (hasStepAskedBackup) {
      releaseBackupSource();
    } else if (backup != null) {
      retryAtNextTick();
    }
  }

  private void onResponse(TransferResponse response, List<BrokerEndpoint> remainingSources) {
    if (replica.isDeleted()) {
      return;
    }
    repairBudget.spendBytes(
        RepairBudget.Work.COPY, response.getBlocks().size() + response.getUnverifiedBlock().size());
    List<Block> blocks = readReplacements(response.getBlocks().toByteArray());
    if (blocks.isEmpty()) {
      damagedCopies.add(response.getUnverifiedBlock().toByteArray());
      fetchFrom(remainingSources);
    } else {
      damagedCopies.clear();
      overwriteBlocks(blocks);
    }
  }

  private void overwriteBlocks(List<Block> fetchedBlocks) {
    List<Block> blocks = Stream.concat(pendingBlocks.stream(), fetchedBlocks.stream()).toList();
    storage.overwriteBlocks(
        replica.getStreamId(),
        boundary,
        blocks,
        replica.getEndPosition(),
        next -> onOverwritten(blocks, next));
  }

  private void onOverwritten(List<Block> blocks, BlockBoundary next) {
    if (replica.isDeleted()) {
      return;
    }
    pendingBlocks =
        blocks.stream().filter(block -> block.getLastPosition() > next.position()).toList();
    if (next.offsetBytes() < boundary.offsetBytes()) {
      boundary = next;
    } else if (!pendingBlocks.isEmpty()) {
      addSuspectedDamage(boundary);
      boundary = next;
      startFetch();
      return;
    }
    sourceMissing = false;
    backoff.reset();
    // The next step verifies the same boundary again, so a write that did not help is noticed. It
    // waits for a tick, which keeps a device that loses every write from causing a busy loop.
    stepRunning = false;
  }

  /**
   * Returns the intact blocks of {@code bytes} that continue the stream at the start of the fetch.
   */
  private List<Block> readReplacements(byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    long plainBytes = 0;
    for (WireReader reader = new WireReader(bytes);
        reader.hasRemaining() && plainBytes < Block.MAX_BYTES; ) {
      try {
        Block block = Block.read(reader);
        // A replacement must pass the verification that follows its write.
        plainBytes += block.decompress().getSizeBytes();
        blocks.add(block);
      } catch (MalformedDataException e) {
        break;
      }
    }
    return selectReplacements(blocks);
  }

  private List<Block> selectReplacements(List<Block> candidates) {
    List<Block> blocks = new ArrayList<>();
    long position = getFetchStart().position();
    for (Block block : candidates) {
      if (block.getStreamId() != replica.getStreamId() || block.getPreviousPosition() != position) {
        break;
      }
      blocks.add(block);
      position = block.getLastPosition();
    }
    return blocks;
  }
}
