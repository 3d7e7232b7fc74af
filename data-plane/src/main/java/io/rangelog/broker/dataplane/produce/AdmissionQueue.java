package io.rangelog.broker.dataplane.produce;

import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Holds the backlog of an overloaded broker. Everything behind it is shared by all topics and by
 * heartbeats in arrival order: the loop's pass, the replication links and the write-ahead log. It
 * therefore admits records in rounds, each within an {@link AdmissionBudget} that keeps those
 * queues short, and waiting topics take turns with equal shares (journal/admission.md).
 */
final class AdmissionQueue {
  /** Lets the blocks of other leaders arrive before the disk's headroom is shared out again. */
  private static final long DISK_ROUND_INTERVAL_NANOS = 1_000_000;

  /** Each turn makes a block, whose header would outweigh a smaller share of records. */
  private static final long MIN_SHARE_BYTES = 8 << 10;

  private final EventLoop loop;
  private final AdmissionBudget budget;

  /** In the order of their next turns. */
  private final SequencedMap<Long, TopicQueue> queuesByTopicId = new LinkedHashMap<>();

  private final AdmissionDelays delays = new AdmissionDelays();
  private boolean roundOpen;
  private boolean diskLimited;
  private int newRequestCount;
  private long remainingBytes;
  private long queuedBytes;

  AdmissionQueue(EventLoop loop, AdmissionBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  AdmissionDelays.Tick takeDelays() {
    return delays.finishTick(queuedBytes > 0, diskLimited);
  }

  /** Returns whether the topic has queued at least the mean of all waiting topics. */
  boolean hasEqualShare(long topicId) {
    TopicQueue queue = queuesByTopicId.get(topicId);
    return queue != null && queue.getSizeBytes() * queuesByTopicId.size() >= queuedBytes;
  }

  /** Routes as much of a new request as the current round has left. */
  void admitRecords(PendingRequest request) {
    newRequestCount++;
    if (!roundOpen) {
      startRound();
    }
    remainingBytes -= request.routeRecords(remainingBytes);
    if (request.isFinished()) {
      delays.addRequest(request, /* queuedNanos= */ 0);
    }
  }

  /** Queues a request that {@link #admitRecords} has left unfinished. */
  void addRequest(PendingRequest request) {
    if (remainingBytes > 0) {
      throw new IllegalStateException(
          "a later request could overtake this one, since remainingBytes is " + remainingBytes);
    }
    TopicQueue queue = queuesByTopicId.computeIfAbsent(request.getTopicId(), _ -> new TopicQueue());
    queue.addRequest(request, loop.getMonotonicNanos());
    queuedBytes += request.getHeapBytes();
  }

  private void startRound() {
    roundOpen = true;
    long cpuBytes = budget.computeCpuBytes(newRequestCount);
    newRequestCount = 0;
    remainingBytes = Math.min(cpuBytes, budget.computeDiskBytes());
    diskLimited = remainingBytes < cpuBytes;
    long roundBytes = remainingBytes;
    while (remainingBytes > 0 && !queuesByTopicId.isEmpty()) {
      serveNextTopic(
          Math.max(
              Math.ceilDiv(remainingBytes, queuesByTopicId.size()),
              Math.min(remainingBytes, MIN_SHARE_BYTES)));
    }
    loop.execute(() -> finishRound(roundBytes));
  }

  private void serveNextTopic(long shareBytes) {
    Map.Entry<Long, TopicQueue> turn = queuesByTopicId.pollFirstEntry();
    TopicQueue requests = turn.getValue();
    long usedBytes = 0;
    while (usedBytes < shareBytes && !requests.isEmpty()) {
      PendingRequest request = requests.getFirstRequest();
      usedBytes += request.routeRecords(shareBytes - usedBytes);
      if (request.isFinished()) {
        delays.addRequest(request, loop.getMonotonicNanos() - requests.removeFirstRequest());
        queuedBytes -= request.getHeapBytes();
        request.getConnection().onDequeued(request);
      }
    }
    remainingBytes -= usedBytes;
    if (!requests.isEmpty()) {
      queuesByTopicId.put(turn.getKey(), turn.getValue());
    }
  }

  private void finishRound(long roundBytes) {
    budget.addAdmittedBytes(roundBytes - remainingBytes);
    if (queuesByTopicId.isEmpty()) {
      roundOpen = false;
    } else {
      // Unlike a task, a timer runs only after the loop has written and read its sockets.
      loop.schedule(diskLimited ? DISK_ROUND_INTERVAL_NANOS : 0, this::startRound);
    }
  }
}
