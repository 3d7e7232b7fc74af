package io.rangelog.simulator.history;

/** What a run must satisfy: the five promises, the invariants, and general properties. */
public enum Property {
  P1("an acknowledged record is durable"),
  P2("records of one key are read in acknowledged order"),
  P3("a cursor resumes without gaps or repeats"),
  P4("a record is stored at most once"),
  P5("no wrong answers, and healthy ranges keep serving"),
  I1("segments tile the plane"),
  I2("a cursor expires exactly with its records"),
  I3("only committed records are acknowledged or served"),
  I4("a sealed end is above all reached positions and never changes"),
  I5("a leader knows all stored records of its intervals"),
  I6("pipelined records are stored in send order"),
  I7("a subscriber advances only through proven positions"),
  GROUP("a group skips no record, keeps key order, and fences replaced workers"),
  PIPELINE("the outputs of each committed record are stored once, in order, and no others"),
  LOOKUP("a lookup returns the latest record of its key"),
  REPLICA_AGREEMENT("replicas hold prefixes of one sequence"),
  WELL_FORMED("brokers and clients accept each other's frames"),
  COMPATIBILITY("the previous release can run until an upgrade is finalized"),
  CONVERGENCE("the cluster recovers after faults stop");

  private final String description;

  Property(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
