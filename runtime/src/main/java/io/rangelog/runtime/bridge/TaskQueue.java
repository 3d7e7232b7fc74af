package io.rangelog.runtime.bridge;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.PacedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Passes tasks from one loop to another, in order. The tasks of a pass, or of an interval, cross as
 * one batch, which costs at most one wake-up. Only the source loop uses an instance.
 */
final class TaskQueue {
  private final EventLoop targetLoop;
  private final PacedTask flushTask;
  private List<Runnable> tasks = new ArrayList<>();

  TaskQueue(EventLoop sourceLoop, EventLoop targetLoop, LongSupplier intervalNanos) {
    this.targetLoop = targetLoop;
    this.flushTask = new PacedTask(sourceLoop, intervalNanos, this::flushTasks);
  }

  void addTask(Runnable task) {
    tasks.add(task);
    flushTask.request();
  }

  private void flushTasks() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>(batch.size());
    targetLoop.execute(() -> batch.forEach(Runnable::run));
  }
}
