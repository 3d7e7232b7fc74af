package io.rangelog.consensus.swim;

/** The liveness of a member, as one other member sees it. */
public enum MemberState {
  /** Added by the host, and not heard from yet. */
  UNKNOWN,
  ALIVE,
  /** Some member suspects it. It may well be running, and then refutes the suspicion. */
  SUSPECT,
  /** A suspicion timed out. The member becomes alive again by itself when it is reachable. */
  DEAD
}
