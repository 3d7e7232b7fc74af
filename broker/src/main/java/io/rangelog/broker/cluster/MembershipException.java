package io.rangelog.broker.cluster;

/**
 * The broker cannot be a member of the cluster as it is configured. It is thrown on the control
 * loop, so it stops the broker. The message tells the operator what to change.
 */
public final class MembershipException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MembershipException(String message) {
    super(message);
  }
}
