package io.rangelog.bench.scenario;

import java.util.List;

/** The brokers that a fault affects. */
public sealed interface Target {
  /** Brokers that the scenario names. */
  record Brokers(List<Integer> indexes) implements Target {}

  /** The broker with this role for the stream whose step triggers the fault. */
  enum Role implements Target {
    LEADER,
    FOLLOWER,
    COORDINATOR
  }
}
