package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.leader.IncomingRecord;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerSummary;
import org.jspecify.annotations.Nullable;

/** A PRODUCE request whose records are routed in one or more steps. */
final class PendingRequest {
  /** Added to the size of each record and section, so that a byte budget also bounds CPU time. */
  private static final int ITEM_OVERHEAD_BYTES = 64;

  /** The heap that an instance takes besides its payload. */
  private static final int OBJECT_BYTES = 256;

  private final ProduceConnection connection;
  private final byte[] payload;
  private final ProduceRequest request;

  /** Null unless an I/O loop has parsed the request. */
  private final @Nullable KeyHashes keyHashes;

  private final long firstSerial;
  private long nextSerial;
  private int prefetchedSectionCount;

  /** Null between two sections. */
  private @Nullable ProducerSummary section;

  PendingRequest(
      ProduceConnection connection,
      byte[] payload,
      @Nullable KeyHashes keyHashes,
      long firstSerial) {
    this.keyHashes = keyHashes;
    this.connection = connection;
    this.payload = payload;
    this.request = new ProduceRequest(payload);
    this.firstSerial = firstSerial;
    this.nextSerial = firstSerial;
  }

  ProduceConnection getConnection() {
    return connection;
  }

  long getTopicId() {
    return request.getTopicId();
  }

  long getAttempt() {
    return request.getAttempt();
  }

  long readAgeNanos() {
    return request.getHeader().getAgeNanos();
  }

  /** Returns the bytes of the topic that the client still holds back for this leader. */
  long getBacklogBytes() {
    return request.getHeader().backlogBytes();
  }

  long getHeapBytes() {
    return (long) payload.length
        + OBJECT_BYTES
        + (keyHashes == null ? 0 : keyHashes.getHeapBytes());
  }

  boolean isFinished() {
    return section == null && !request.hasNextSection();
  }

  /**
   * Returns the serial number after the last record. It parses an unfinished request, so that no
   * later step throws {@link MalformedDataException}.
   */
  long computeEndSerial() {
    if (keyHashes != null) {
      return firstSerial + keyHashes.getRecordCount();
    }
    return isFinished() ? nextSerial : firstSerial + ProduceRequest.countRecords(payload);
  }

  /** Routes records until they have used {@code budgetBytes}, and returns what they have used. */
  long routeRecords(long budgetBytes) {
    TopicRouter router = connection.findRouter(FrameType.PRODUCE, getTopicId());
    if (keyHashes != null) {
      request.prefetchBytes(Math.clamp(budgetBytes, 0, Integer.MAX_VALUE));
    }
    long usedBytes = 0;
    while (usedBytes < budgetBytes && !isFinished()) {
      if (section == null) {
        if (prefetchedSectionCount <= 0 && router != null) {
          prefetchedSectionCount = router.prefetchProducers(connection, request);
        }
        prefetchedSectionCount--;
        ProducerSummary summary = request.readSection();
        usedBytes += ITEM_OVERHEAD_BYTES;
        section = summary.withProducerId(connection.applyNamespace(summary.producerId()));
      }
      usedBytes += routeSection(section, router, Math.max(1, budgetBytes - usedBytes));
      if (!request.hasNextRecord()) {
        section = null;
      }
    }
    return usedBytes;
  }

  private long routeSection(
      ProducerSummary summary, @Nullable TopicRouter router, long budgetBytes) {
    long topicId = getTopicId();
    long attempt = getAttempt();
    if (router != null && !request.hasNextRecord()) {
      router.addReport(summary);
    } else if (router != null && !connection.precedesCorrection(topicId, attempt)) {
      connection.correctSendTimes(topicId, nextSerial, router.findMissingSendSeconds(summary));
    }
    boolean isDropped = connection.precedesCorrection(topicId, attempt);
    IncomingRecord record =
        new IncomingRecord(
            summary,
            connection.getOwnerId(),
            request.getHeader().lossEpoch(),
            request.getFirstUseSeconds(),
            request.getPrecedingLossId(),
            request.isEstablished(),
            payload);
    record.setLingerNanos(request.getHeader().lingerNanos());
    long usedBytes = 0;
    while (usedBytes < budgetBytes && request.readRecord()) {
      long keyHash =
          keyHashes == null
              ? request.getRecord().computeKeyHash()
              : keyHashes.getKeyHash((int) (nextSerial - firstSerial));
      record.set(nextSerial++, request.getSequence(), request.getRecord(), keyHash);
      usedBytes += ITEM_OVERHEAD_BYTES;
      if (isDropped || connection.isRejected(topicId, record.getKeyHash(), attempt)) {
        continue;
      }
      if (router == null) {
        connection.reject(topicId, IntervalSet.ALL, "");
      } else {
        usedBytes += record.getLength();
        router.routeRecord(connection, record);
      }
    }
    return usedBytes;
  }
}
