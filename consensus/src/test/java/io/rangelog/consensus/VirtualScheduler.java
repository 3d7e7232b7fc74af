package io.rangelog.consensus;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Runs tasks in virtual time. Tasks with the same deadline run in submission order. */
public final class VirtualScheduler {
  public static final long NANOS_PER_MILLI = 1_000_000;

  private record Task(long deadlineNanos, long sequence, Runnable action)
      implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return deadlineNanos != other.deadlineNanos
          ? Long.compare(deadlineNanos, other.deadlineNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long taskCount;

  public long getNanos() {
    return nowNanos;
  }

  public void schedule(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, action));
  }

  public void runForMillis(long durationMillis) {
    long endNanos = nowNanos + durationMillis * NANOS_PER_MILLI;
    while (!tasks.isEmpty() && tasks.peek().deadlineNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.deadlineNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Checks condition every stepMillis until it holds, and returns the elapsed milliseconds. */
  public long runUntil(
      String description, long timeoutMillis, long stepMillis, BooleanSupplier condition) {
    for (long elapsedMillis = 0; elapsedMillis <= timeoutMillis; elapsedMillis += stepMillis) {
      if (condition.getAsBoolean()) {
        return elapsedMillis;
      }
      runForMillis(stepMillis);
    }
    throw new AssertionError("expected " + description + " within " + timeoutMillis + " ms");
  }
}
