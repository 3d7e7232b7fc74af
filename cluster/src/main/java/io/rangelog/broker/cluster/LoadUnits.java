package io.rangelog.broker.cluster;

/** Combines record counts and bytes into the one load that placement balances. */
public final class LoadUnits {
  /** This many bytes cost the disks and links about as much as one small record costs the CPU. */
  private static final double BYTES_PER_UNIT = 512;

  private LoadUnits() {}

  /** Returns {@code recordCount}, or more if the records are large. */
  public static double computeLoad(long recordCount, long sizeBytes) {
    return Math.max((double) recordCount, sizeBytes / BYTES_PER_UNIT);
  }
}
