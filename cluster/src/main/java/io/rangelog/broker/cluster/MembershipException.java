package io.rangelog.broker.cluster;

/**
 * The broker cannot be a member of the cluster with its configuration or its data directory. It is
 * thrown on an event loop, so it stops the broker. The message tells the operator what to change.
 */
public final class MembershipException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MembershipException(String message) {
    super(message);
  }
}
