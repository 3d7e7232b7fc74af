package io.rangelog.protocol;

import io.rangelog.protocol.proto.DiskSpace;

/** Classifies the levels of free disk space. */
public final class DiskSpaces {
  private DiskSpaces() {}

  /** Returns whether a broker with {@code space} has no room for new records. */
  public static boolean isFull(DiskSpace space) {
    return space == DiskSpace.FULL || space == DiskSpace.EXHAUSTED;
  }
}
