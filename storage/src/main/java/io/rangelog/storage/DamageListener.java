package io.rangelog.storage;

/** Is told on the data loop whenever a read or the scrub fails on a stream's data file. */
public interface DamageListener {
  /** The damage, unless the failure was transient, is at or shortly after {@code boundary}. */
  void onDamageSuspected(long streamId, BlockBoundary boundary);
}
