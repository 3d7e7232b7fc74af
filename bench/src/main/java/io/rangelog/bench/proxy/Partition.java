package io.rangelog.bench.proxy;

import io.rangelog.bench.scenario.Effect;
import java.util.List;

/**
 * A silent cut between some brokers and the rest. As with TCP retransmission, nothing is lost: the
 * frames and the closing of a connection arrive when the cut ends.
 */
public final class Partition extends NetworkFault {
  private final List<Integer> brokerIndexes;
  private final Effect.Cut cut;
  private volatile boolean hasHeldFrame;

  public Partition(List<Integer> brokerIndexes, Effect.Cut cut) {
    this.brokerIndexes = brokerIndexes;
    this.cut = cut;
  }

  @Override
  boolean holdsFrames(int source, int destination) {
    boolean isHeld =
        (cut.direction() != Effect.Direction.INBOUND && crossesCut(source, destination))
            || (cut.direction() != Effect.Direction.OUTBOUND && crossesCut(destination, source));
    if (isHeld) {
      hasHeldFrame = true;
    }
    return isHeld;
  }

  @Override
  boolean finishFault(FaultProxy proxy) {
    return hasHeldFrame;
  }

  private boolean crossesCut(int inside, int outside) {
    return brokerIndexes.contains(inside)
        && !brokerIndexes.contains(outside)
        && switch (cut.peers()) {
          case ALL -> true;
          case BROKERS -> outside != FaultProxy.CLIENT;
          case CLIENTS -> outside == FaultProxy.CLIENT;
        };
  }
}
