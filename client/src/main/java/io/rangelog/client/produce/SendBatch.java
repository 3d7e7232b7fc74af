package io.rangelog.client.produce;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.produce.UnresolvedRecords.SendFailure;
import io.rangelog.protocol.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends of one thread and producer, of which each key stores a prefix. After a failure, the later
 * records of that key are not transmitted again, and fail with {@link ErrorCode#PRODUCER_STOPPED}.
 * Other keys and other batches continue. It is no part of the public API.
 *
 * <p>A later record that is in flight keeps its broker's answer, because a broker stores a prefix
 * of each attempt.
 */
public final class SendBatch {
  static final SendFailure STOP_FAILURE =
      SendFailure.create(
          ErrorCode.PRODUCER_STOPPED, "an earlier record of this key and batch has failed");

  /** Only the sending thread uses it. */
  private final Set<Long> refusedKeyHashes = new HashSet<>();

  /** The lowest send index of each key's failed records. Only the loop uses it. */
  private final Map<Long, Long> failedIndexesByKeyHash = new HashMap<>();

  /** In send order. Only the loop uses it. */
  final List<PendingRecord> records = new ArrayList<>();

  /** The send time of all copies of a temporary producer's batch, or 0. */
  final long sendSeconds;

  /** A temporary producer's caller may repeat each sequence from this one. */
  final long firstSequence;

  /** Whether the caller has seen a record of its temporary producer acknowledged. */
  final boolean isEstablished;

  public SendBatch() {
    this(/* sendSeconds= */ 0, /* firstSequence= */ 0, /* isEstablished= */ false);
  }

  /** Creates a batch of a temporary producer, which has no other batch that it may still repeat. */
  public SendBatch(long sendSeconds, long firstSequence, boolean isEstablished) {
    this.isEstablished = isEstablished;
    this.sendSeconds = sendSeconds;
    this.firstSequence = firstSequence;
  }

  void addRefusedKey(byte[] key) {
    refusedKeyHashes.add(Hashes.hashKey(key));
  }

  boolean hasRefusedKey(byte[] key) {
    return !refusedKeyHashes.isEmpty() && refusedKeyHashes.contains(Hashes.hashKey(key));
  }

  void addFailedRecord(PendingRecord record) {
    failedIndexesByKeyHash.merge(record.keyHash, record.sendIndex, Math::min);
  }

  boolean hasFailureBefore(PendingRecord record) {
    return !failedIndexesByKeyHash.isEmpty()
        && failedIndexesByKeyHash.getOrDefault(record.keyHash, Long.MAX_VALUE) < record.sendIndex;
  }
}
