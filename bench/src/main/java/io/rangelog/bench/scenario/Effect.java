package io.rangelog.bench.scenario;

import java.time.Duration;

/** What a fault does to its target. */
public sealed interface Effect {
  /** An effect on a broker's process, during which the broker does not serve. */
  enum Stop implements Effect {
    /** SIGKILL. Undone by a start. */
    KILL,
    /** SIGTERM and a wait for the exit. Undone by a start. */
    GRACEFUL_RESTART,
    /** SIGKILL and the deletion of the data directory. Undone by a start. */
    WIPE,
    /** SIGSTOP. Undone by SIGCONT. */
    PAUSE
  }

  /** Replaces the cluster's fsync delay. */
  record FsyncDelay(Duration delay) implements Effect {}

  /** Lets the process run for only {@code share} of the time. */
  record CpuLimit(double share) implements Effect {}

  /** An effect that the proxy applies. */
  sealed interface Network extends Effect {}

  /** Silences the target's links to other brokers, to clients, or both. */
  record Cut(Direction direction, Peers peers) implements Network {}

  /** An effect on produce connections. */
  enum Produce implements Network {
    DROP_ACKNOWLEDGEMENTS,
    LATE_RESEND
  }

  /** The frames that a cut holds, as seen from the target. */
  enum Direction {
    BOTH,
    INBOUND,
    OUTBOUND
  }

  /** The other ends of a cut. */
  enum Peers {
    ALL,
    BROKERS,
    CLIENTS
  }
}
