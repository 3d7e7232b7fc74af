package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.protocol.Block;
import java.util.List;
import java.util.function.Consumer;

/** The backup of one stream, as a source of replacements for one {@link BlockRepair}. */
public interface BackupSource {
  /**
   * Passes consecutive blocks that include the one after {@code afterPosition}, or none if the
   * backup cannot supply it.
   */
  void readBlocks(long afterPosition, Consumer<List<Block>> callback);

  /** The copy is intact, or has a damaged block that neither this source nor a replica supplied. */
  void onRepairEnded();
}
