package io.rangelog.broker.cluster;

import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.runtime.MachineMemory;
import io.rangelog.storage.Storage;

/**
 * The highest position and group generation that a broker has held, as its machine remembers them
 * across a restore. Clients may remember them too, so the restored cluster continues above them.
 */
public final class MachineWatermarks {
  // The lower slots belong to RegistryWatermark.
  private static final int POSITION_SLOT = 2;
  private static final int GENERATION_SLOT = 3;

  private final MachineMemory memory;

  public MachineWatermarks(Storage storage) {
    this.memory = storage.getPersistentMemory();
  }

  /** Adds the stored blocks, which a new machine has not seen. It must precede the first ballot. */
  public static void includeStoredPositions(Storage storage) {
    MachineWatermarks watermarks = new MachineWatermarks(storage);
    storage
        .getRecoveredStreams()
        .forEach(stream -> watermarks.raisePosition(stream.lastPosition()));
  }

  /** The position is above every block, so a cursor that falls to it is inside a lost run. */
  public Watermarks getValues() {
    return Watermarks.newBuilder()
        .setPosition(memory.getValue(POSITION_SLOT) + 1)
        .setGeneration(memory.getValue(GENERATION_SLOT))
        .build();
  }

  /** Once the broker has started, only the data loop may call this. */
  public void raisePosition(long position) {
    raiseValue(POSITION_SLOT, position);
  }

  /** Only the control loop may call this. */
  public void raiseGeneration(long generation) {
    raiseValue(GENERATION_SLOT, generation);
  }

  private void raiseValue(int slotIndex, long value) {
    if (value > memory.getValue(slotIndex)) {
      memory.setValue(slotIndex, value);
    }
  }
}
