package io.rangelog.protocol;

import io.rangelog.protocol.proto.BrokerMode;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Classifies {@link BrokerMode} values. */
public final class BrokerModes {
  private BrokerModes() {}

  /** Returns whether the broker's closed copies and Raft memberships are to be replaced. */
  public static boolean isLeaving(BrokerMode mode) {
    return mode == BrokerMode.DECOMMISSIONING || mode == BrokerMode.DECOMMISSIONED;
  }

  /** Returns the mode that all of {@code brokerIds} have reached, or ACTIVE if there is none. */
  public static BrokerMode getLowestMode(
      List<Integer> brokerIds, Function<Integer, BrokerMode> getMode) {
    return brokerIds.stream().map(getMode).min(Comparator.naturalOrder()).orElse(BrokerMode.ACTIVE);
  }
}
