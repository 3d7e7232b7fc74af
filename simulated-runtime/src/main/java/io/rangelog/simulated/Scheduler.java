package io.rangelog.simulated;

import io.rangelog.runtime.EventLoop;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs events in virtual time on the calling thread. Events with the same time run in scheduling
 * order. An exception that escapes an event propagates to the caller of the run method.
 */
public final class Scheduler {
  /** More events than this at one instant mean that some task requeues itself forever. */
  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  /** Most events have a shorter delay. Their queue stays small without the pending timeouts. */
  private static final long MAX_SHORT_DELAY_NANOS = 2_000_000;

  private final PriorityQueue<Event> shortDelayEvents = new PriorityQueue<>();
  private final PriorityQueue<Event> longDelayEvents = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private int instantEventCount;
  private @Nullable SimulatedLoop currentLoop;

  public Scheduler(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /** Returns the virtual time, which starts at 0. */
  public long getNowNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a new generator whose sequence is independent of the draws from all others. */
  public RandomGenerator splitRandom() {
    return random.split();
  }

  /** Starts a process on {@code host}. A restart is a new process on the same host. */
  public SimulatedProcess createProcess(String host) {
    return new SimulatedProcess(this, host);
  }

  /** Returns the loop whose task is running. After a task has thrown, returns that task's loop. */
  public @Nullable SimulatedLoop getCurrentLoop() {
    return currentLoop;
  }

  void setCurrentLoop(@Nullable SimulatedLoop loop) {
    currentLoop = loop;
  }

  /** Schedules {@code task} outside all processes, so that no pause or crash affects it. */
  public EventLoop.Timer schedule(long delayNanos, Runnable task) {
    long boundedDelayNanos = Math.min(Math.max(0, delayNanos), Long.MAX_VALUE - nowNanos);
    Event event = new Event(nowNanos + boundedDelayNanos, nextSequence++, task);
    (delayNanos <= MAX_SHORT_DELAY_NANOS ? shortDelayEvents : longDelayEvents).add(event);
    return event;
  }

  /** Runs all events of the next {@code durationNanos}; 0 runs those that are due now. */
  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /**
   * Runs events until {@code condition} holds, which is checked after each event.
   *
   * @return false if {@code timeoutNanos} elapsed first
   */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + Math.min(timeoutNanos, Long.MAX_VALUE - nowNanos);
    currentLoop = null;
    while (!condition.getAsBoolean()) {
      PriorityQueue<Event> events = selectEarliestQueue();
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      runEvent(event);
    }
    return true;
  }

  private PriorityQueue<Event> selectEarliestQueue() {
    Event shortDelayEvent = shortDelayEvents.peek();
    Event longDelayEvent = longDelayEvents.peek();
    return shortDelayEvent == null
            || (longDelayEvent != null && longDelayEvent.compareTo(shortDelayEvent) < 0)
        ? longDelayEvents
        : shortDelayEvents;
  }

  private void runEvent(Event event) {
    Runnable task = event.task;
    if (task == null) {
      return;
    }
    if (event.timeNanos > nowNanos) {
      nowNanos = event.timeNanos;
      instantEventCount = 0;
    } else if (++instantEventCount > MAX_EVENTS_PER_INSTANT) {
      throw new IllegalStateException(
          "livelock: " + instantEventCount + " events ran at nowNanos=" + nowNanos);
    }
    eventCount++;
    task.run();
  }

  private static final class Event implements Comparable<Event>, EventLoop.Timer {
    private final long timeNanos;
    private final long sequence;
    private @Nullable Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
