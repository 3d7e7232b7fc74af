package io.rangelog.simulator.observation;

import io.rangelog.protocol.Block;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import java.util.List;

/** Receives the calls that an {@link ObservedStorage} forwards. */
public interface StorageObserver {
  default void recordProcess(int brokerId, long diskId, DiskGeneration diskGeneration) {}

  /** Takes what a restarted broker found on its disk. */
  default void recordRecovery(int brokerId, List<RecoveredStream> recoveredStreams) {}

  default void recordAppend(int brokerId, Block encoded) {}

  default void recordDurable(int brokerId, long streamId, long position) {}

  default void recordDelete(int brokerId, long streamId) {}

  default void recordMetadata(int brokerId, long streamId, byte[] metadata) {}

  /** Takes a verification that found the block after {@code position} damaged. */
  default void recordDamagedBlock(int brokerId, long streamId, long position) {}

  default void recordBlockRepair(int brokerId) {}

  /** Returns the log that the broker uses in place of {@code log}. */
  default StateLog observeStateLog(int brokerId, String name, StateLog log) {
    return log;
  }
}
