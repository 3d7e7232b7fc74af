package io.rangelog.runtime;

/** A task that runs once after the current loop pass, however often the pass requests it. */
public final class CoalescedTask {
  private final EventLoop loop;
  private final Runnable task;
  private boolean requested;

  public CoalescedTask(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.task =
        () -> {
          requested = false;
          action.run();
        };
  }

  /** Must be called on the task's loop. */
  public void request() {
    if (!requested) {
      requested = true;
      loop.execute(task);
    }
  }
}
