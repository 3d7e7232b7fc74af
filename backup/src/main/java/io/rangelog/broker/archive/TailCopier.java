package io.rangelog.broker.archive;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.replica.StreamReplica;
import io.rangelog.broker.dataplane.replica.repair.BackupSource;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends and repairs a fenced or closed copy with the blocks that the backup has of its stream, on
 * the data loop. The coordinator repeats its command, so a copy that fails for now is dropped.
 */
public final class TailCopier {
  private static final Logger LOG = LoggerFactory.getLogger(TailCopier.class);

  /** Each holds one extent in memory. */
  private static final int MAX_CONCURRENT_COPY_COUNT = 4;

  private final DataContext context;
  private final Backups backups;
  private final Set<StreamReplica> runningReplicas = new HashSet<>();

  public TailCopier(DataContext context, Backups backups) {
    this.context = context;
    this.backups = backups;
  }

  /** {@code tail} must have a part. */
  public void startCopy(StreamReplica replica, BackupTail tail) {
    // The repair of a deleted copy never ends.
    runningReplicas.removeIf(StreamReplica::isDeleted);
    if (runningReplicas.size() < MAX_CONCURRENT_COPY_COUNT && runningReplicas.add(replica)) {
      new Job(replica, tail).copyNextPart();
    }
  }

  private static List<Block> parseBlocks(byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    for (WireReader reader = new WireReader(bytes); reader.hasRemaining(); ) {
      blocks.add(Block.read(reader));
    }
    return blocks;
  }

  private final class Job implements BackupSource {
    private final StreamReplica replica;
    private final BackupTail tail;

    /** A read has failed, and may succeed later. */
    private boolean hasFailed;

    Job(StreamReplica replica, BackupTail tail) {
      this.replica = replica;
      this.tail = tail;
    }

    @Override
    public void readBlocks(long afterPosition, Consumer<List<Block>> callback) {
      BackupTail.Part part =
          tail.getPartsList().stream()
              .filter(each -> each.getLastPosition() > afterPosition)
              .findFirst()
              .orElse(null);
      if (part == null) {
        callback.accept(List.of());
        return;
      }
      ArchiveStore.deliverOutcome(
          backups.runTask(
              ShardIds.getShard(replica.getStreamId()),
              store -> store.readExtent(part.getExtent()).thenApply(TailCopier::parseBlocks)),
          context.loop(),
          callback,
          failure -> {
            LOG.warn(
                "The backup of stream {} cannot be read: {}",
                Long.toHexString(replica.getStreamId()),
                ArchiveStore.describeFailure(failure));
            hasFailed |= !ArchiveStore.isDamage(failure);
            callback.accept(List.of());
          });
    }

    @Override
    public void onRepairEnded() {
      runningReplicas.remove(replica);
      if (!hasFailed) {
        replica.finishTailCopy(tail.getPartsList().getLast().getLastPosition());
      }
    }

    void copyNextPart() {
      readBlocks(replica.getLastPosition(), this::appendBlocks);
    }

    private void appendBlocks(List<Block> blocks) {
      if (hasFailed
          || replica.isDeleted()
          || (!blocks.isEmpty() && !context.storage().hasRecoverySpace())) {
        runningReplicas.remove(replica);
        return;
      }
      blocks.forEach(replica::appendIfNext);
      if (blocks.isEmpty() || replica.getLastPosition() < blocks.getLast().getLastPosition()) {
        replica.repairFromBackup(this);
      } else {
        context.storage().sync(this::copyNextPart);
      }
    }
  }
}
