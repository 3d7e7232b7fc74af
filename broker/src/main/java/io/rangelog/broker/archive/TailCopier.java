package io.rangelog.broker.archive;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.replica.StreamReplica;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends a fenced or closed copy with the blocks that the backup has of its stream, on the data
 * loop. The coordinator repeats its command, so a copy that fails for now is simply dropped.
 */
public final class TailCopier {
  private static final Logger LOG = LoggerFactory.getLogger(TailCopier.class);

  /** Each holds one extent in memory. */
  private static final int MAX_CONCURRENT_COPY_COUNT = 4;

  private final DataContext context;
  private final Backups backups;
  private final Set<Long> runningStreamIds = new HashSet<>();

  public TailCopier(DataContext context, Backups backups) {
    this.context = context;
    this.backups = backups;
  }

  /** {@code tail} must have a part. */
  public void startCopy(StreamReplica replica, BackupTail tail) {
    if (runningStreamIds.size() < MAX_CONCURRENT_COPY_COUNT
        && runningStreamIds.add(replica.getStreamId())) {
      copyNextPart(replica, tail);
    }
  }

  private void copyNextPart(StreamReplica replica, BackupTail tail) {
    BackupTail.Part part =
        tail.getPartsList().stream()
            .filter(each -> each.getLastPosition() > replica.getLastPosition())
            .findFirst()
            .orElse(null);
    if (part == null) {
      finishCopy(replica, tail);
      return;
    }
    ArchiveStore.deliverOutcome(
        backups.runTask(
            ShardIds.getShard(replica.getStreamId()),
            store -> store.readExtent(part.getExtent()).thenApply(TailCopier::parseBlocks)),
        context.loop(),
        blocks -> appendBlocks(replica, tail, blocks, part.getLastPosition()),
        failure -> {
          LOG.warn(
              "The backup of stream {} cannot be read: {}",
              Long.toHexString(replica.getStreamId()),
              ArchiveStore.describeFailure(failure));
          if (ArchiveStore.isDamage(failure)) {
            finishCopy(replica, tail);
          } else {
            runningStreamIds.remove(replica.getStreamId());
          }
        });
  }

  private static List<Block> parseBlocks(byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    for (WireReader reader = new WireReader(bytes); reader.hasRemaining(); ) {
      blocks.add(Block.read(reader));
    }
    return blocks;
  }

  private void appendBlocks(
      StreamReplica replica, BackupTail tail, List<Block> blocks, long partEndPosition) {
    if (replica.isDeleted() || !context.storage().hasRecoverySpace()) {
      runningStreamIds.remove(replica.getStreamId());
      return;
    }
    blocks.forEach(replica::appendIfNext);
    if (replica.getLastPosition() < partEndPosition) {
      finishCopy(replica, tail);
    } else {
      context.storage().sync(() -> copyNextPart(replica, tail));
    }
  }

  private void finishCopy(StreamReplica replica, BackupTail tail) {
    runningStreamIds.remove(replica.getStreamId());
    replica.finishTailCopy(tail.getPartsList().getLast().getLastPosition());
  }
}
