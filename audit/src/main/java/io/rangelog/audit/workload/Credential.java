package io.rangelog.audit.workload;

/**
 * The token of a client. Each of the first four has exactly the right of its name, so the regular
 * clients also show that this right is sufficient.
 */
enum Credential {
  PRODUCE,
  CONSUME,
  ADMIN,
  CLUSTER_ADMIN,
  /** Has the produce, consume and admin rights on other topics only. */
  OTHER_TOPICS,
  /** A token that the brokers do not list. */
  UNKNOWN,
  /** No token. */
  MISSING;

  boolean isAuthenticated() {
    return this != UNKNOWN && this != MISSING;
  }
}
