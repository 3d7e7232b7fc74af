package io.rangelog.kafka;

/**
 * This listener cannot store a batch now. The cause may be that its broker is cut off, so the
 * client is told to find another leader.
 */
final class UnavailableTopicException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnavailableTopicException(String cause) {
    super("the topic is unavailable at this broker: " + cause);
  }
}
