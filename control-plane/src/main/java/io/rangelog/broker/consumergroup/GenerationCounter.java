package io.rangelog.broker.consumergroup;

import io.rangelog.broker.consumergroup.proto.GroupSnapshot;

/**
 * Issues the generations and worker IDs of a shard. A restore or a loss of log entries turns the
 * counter back, so it then skips the values that the abandoned history may have issued:
 *
 * <ul>
 *   <li>The high bits rise with each accepted loss, which needs no clock.
 *   <li>After a complete restore, the counter passes each generation that a machine remembers.
 *   <li>The low bits rise to the wall clock's milliseconds in each epoch. A complete restore on new
 *       machines leaves nothing else in the cluster that is known to be later.
 *   <li>The counter passes each generation that a worker reports, which covers a wrong clock.
 * </ul>
 */
final class GenerationCounter {
  private static final int CLOCK_BITS = 42;
  private static final long CLOCK_MASK = (1L << CLOCK_BITS) - 1;

  /** No skip goes further, so that the counter cannot overflow. */
  private static final long MAX_SKIP_TARGET = 1L << 62;

  private long lastGeneration;
  private long epochId;
  private boolean awaitsClock;

  GenerationCounter(GroupSnapshot snapshot) {
    lastGeneration = snapshot.getLastGeneration();
    epochId = snapshot.getEpochId();
    awaitsClock = snapshot.getAwaitsClock();
  }

  GroupSnapshot.Builder toSnapshot() {
    return GroupSnapshot.newBuilder()
        .setLastGeneration(lastGeneration)
        .setEpochId(epochId)
        .setAwaitsClock(awaitsClock);
  }

  long createGeneration() {
    return ++lastGeneration;
  }

  long getLastGeneration() {
    return lastGeneration;
  }

  long getEpochId() {
    return epochId;
  }

  void startEpoch(long newEpochId) {
    epochId = newEpochId;
    awaitsClock = true;
  }

  void observeClock(long wallClockMillis) {
    if (awaitsClock) {
      awaitsClock = false;
      skipTo((lastGeneration & ~CLOCK_MASK) | Math.clamp(wallClockMillis, 0, CLOCK_MASK));
    }
  }

  void skipLostGenerations(long electionCount) {
    if (epochId == 0) {
      // A log of format version 1 has no epoch, and its later entries name the IDs of this rule.
      skipTo(electionCount << Integer.SIZE);
    } else {
      skipTo(((lastGeneration >> CLOCK_BITS) + 1) << CLOCK_BITS);
      skipTo(Math.min(electionCount, MAX_SKIP_TARGET >> CLOCK_BITS) << CLOCK_BITS);
    }
  }

  /**
   * Returns a generation above those that another cluster can have issued after {@code generation}.
   */
  static long computeSuccessor(long generation, long wallClockMillis) {
    return ((generation | CLOCK_MASK) + 1) | Math.clamp(wallClockMillis, 0, CLOCK_MASK);
  }

  /** Makes later generations exceed {@code generation}, and returns whether they did not before. */
  boolean skipTo(long generation) {
    long previous = lastGeneration;
    lastGeneration = Math.max(previous, Math.min(generation, MAX_SKIP_TARGET));
    return lastGeneration != previous;
  }
}
