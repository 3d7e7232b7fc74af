package io.rangelog.broker.dataplane.delivery;

import io.rangelog.runtime.EventLoop;

/**
 * Counts what the current task of a delivery loop has sent. Sockets are written at the end of the
 * loop's pass, so the clock alone cannot bound a task.
 */
final class TaskMeter {
  // The costs of writing to a socket (journal/fan-out.md).
  private static final long NANOS_PER_WRITE = 15_000;
  private static final long BYTES_PER_NANO = 3;

  private final EventLoop loop;
  private long taskNumber = 1;
  private long startNanos;
  private int socketCount;
  private int sessionCount;
  private int relayedSessionCount;
  private long sentBytes;

  TaskMeter(EventLoop loop) {
    this.loop = loop;
  }

  void startTask() {
    taskNumber++;
    startNanos = loop.getMonotonicNanos();
    socketCount = 0;
    sessionCount = 0;
    relayedSessionCount = 0;
    sentBytes = 0;
  }

  /**
   * Counts a frame, given the numbers of the tasks that last sent to its socket and to its session.
   * Returns the number of the current task.
   */
  long countFrame(int sizeBytes, long socketTaskNumber, long sessionTaskNumber) {
    socketCount += socketTaskNumber == taskNumber ? 0 : 1;
    sessionCount += sessionTaskNumber == taskNumber ? 0 : 1;
    sentBytes += sizeBytes;
    return taskNumber;
  }

  void countRelayedSession() {
    relayedSessionCount++;
  }

  int getRelayedSessionCount() {
    return relayedSessionCount;
  }

  int getSocketCount() {
    return socketCount;
  }

  int getSessionCount() {
    return sessionCount;
  }

  long getSentBytes() {
    return sentBytes;
  }

  /** Returns the duration of the task so far, plus that of the writes which it has caused. */
  long estimateDurationNanos() {
    return loop.getMonotonicNanos() - startNanos + estimateWriteNanos();
  }

  long estimateWriteNanos() {
    return socketCount * NANOS_PER_WRITE + sentBytes / BYTES_PER_NANO;
  }
}
