package io.rangelog.client;

/** The cause of a {@link RangelogException}. */
public enum ErrorCode {
  /** Retention may have deleted a record after the cursor. */
  CURSOR_EXPIRED,
  /** The text or bytes are not an intact cursor of a supported version. */
  CURSOR_DAMAGED,
  /** The cursor belongs to another topic, which is not known to be a deleted one of this name. */
  CURSOR_WRONG_TOPIC,
  /** The cursor belongs to a deleted topic of the same name. */
  CURSOR_TOPIC_DELETED,
  /** The cursor belongs to a history of the topic that a later restore or data loss has erased. */
  CURSOR_DIVERGED,
  /** An operator has accepted that records after the cursor may have been lost with their disks. */
  DATA_LOST,
  /** The record was not appended now, and its sequence is too old to tell whether it was before. */
  STALE_SEQUENCE,
  /** The producer ID is new, and the broker holds its limit of IDs. */
  TOO_MANY_PRODUCERS,
  /** A record's producer wrote header bytes that this client cannot decode. */
  MALFORMED_HEADERS,
  /** The next records exist only in archived objects that are damaged or missing. */
  ARCHIVE_DAMAGED,
  TOPIC_NOT_FOUND,
  TOPIC_ALREADY_EXISTS,
  GROUP_NOT_FOUND,
  /** A group can be reset or deleted only while it has no workers. */
  GROUP_NOT_EMPTY,
  /** There are too many groups or workers, or their cursors are too large. */
  GROUP_LIMIT_EXCEEDED,
  /** The key or the whole record exceeds its size limit. */
  RECORD_TOO_LARGE,
  /** The send buffer is full, and the send was not allowed to block. */
  BUFFER_FULL,
  /** The key's range is unavailable, and waiting records have used their share of the buffer. */
  KEY_UNAVAILABLE,
  /** Another send has failed, and the producer has {@link ProducerOptions#stopOnFailure}. */
  PRODUCER_STOPPED,
  TIMEOUT,
  /** A broker refused the request's arguments. */
  INVALID_ARGUMENT,
  /** A drain or decommission is refused, because it would lose redundancy. */
  INSUFFICIENT_REDUNDANCY,
  /** Declaring a disk lost may lose acknowledged data, and the call does not accept that. */
  DATA_LOSS_NOT_ACCEPTED,
  /** A broker's budget for disk space, heap or descriptors is used up. The message names it. */
  RESOURCE_EXHAUSTED,
  /** The broker belongs to another cluster than the one that this client is bound to. */
  WRONG_CLUSTER,
  /** The broker and the client have no protocol version in common. */
  UNSUPPORTED_VERSION,
  /** The token is missing, unknown or revoked. */
  UNAUTHENTICATED,
  /** The token lacks the right that the operation needs. */
  PERMISSION_DENIED,
  /** The broker's certificate is not trusted for its host name, or only one side uses TLS. */
  TLS_FAILED,
  /** The client, producer or consumer is closed. */
  CLOSED,
  /** The calling thread was interrupted while it was blocked. Its interrupt flag stays set. */
  INTERRUPTED,
  /** A defect in the client or a broker. */
  INTERNAL
}
