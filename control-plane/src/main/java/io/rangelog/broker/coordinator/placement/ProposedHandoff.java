package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.policy.Handoff;
import java.util.List;

/** Moves to one target stream that a policy has proposed, and that wait for admission. */
sealed interface ProposedHandoff permits StreamReplacement, RangeTransfer {
  /** The reasons for a handoff, the most urgent first. */
  enum Priority {
    /** Takes keys from a leader whose records wait. */
    RELIEF,
    /** Replaces a failed or slow replica, or restores the rack spread. */
    HEALING,
    /** Changes the leaders' shares of the load. */
    LAYOUT,
    /** Replaces a stream at its size or age limit. */
    ROLL,
    FOLLOWER_BALANCE,
    /** Brings two buddy ranges onto one stream. */
    MERGE
  }

  /** Returns whether the streams or brokers have changed so that the handoff must not start. */
  boolean isObsolete(PlanSubmitter planner);

  /** Returns whether no other operation is pending on its ranges. */
  boolean isReady(PlanSubmitter planner);

  /** Returns the brokers that get work from it: they copy producer state, or take over clients. */
  List<Integer> listReceiverIds();

  List<Handoff> createMoves(PlanSubmitter planner);
}
