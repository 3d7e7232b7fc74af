package io.rangelog.broker.dataplane.common;

import io.rangelog.protocol.Block;
import java.util.List;
import java.util.function.Consumer;

/** Reads the original blocks of archived streams for the data loop. */
public interface ArchivedBlockReader {
  /** Passes consecutive blocks after the position to a later task, or none after a failure. */
  void readBlocks(
      long streamId, long archiveId, long afterPosition, Consumer<List<Block>> callback);
}
