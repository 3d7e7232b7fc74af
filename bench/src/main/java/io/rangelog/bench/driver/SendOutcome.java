package io.rangelog.bench.driver;

/** What a completed send says about its record. */
public enum SendOutcome {
  ACKNOWLEDGED,
  NOT_STORED,
  UNKNOWN
}
