package io.rangelog.runtime.bridge;

import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Carries the events of any number of connections between the loop of their sockets and the loop of
 * their handlers. A socket may be any {@link Connection}, such as a channel. If both loops are the
 * same, handlers use their sockets directly.
 */
public final class LoopBridge {
  /** Added to the size of each event, so that the limits on bytes also bound the count of tasks. */
  static final int EVENT_OVERHEAD_BYTES = 64;

  private final EventLoop socketLoop;
  private final EventLoop handlerLoop;

  /** Only the handlers' loop uses this. */
  private final TaskQueue outputQueue;

  // Only the sockets' loop uses these.
  private final TaskQueue inputQueue;
  private final InputWindow window;
  private final Set<Runnable> windowListeners = new LinkedHashSet<>();

  /**
   * Any thread may call this.
   *
   * @param inputIntervalNanos the least time between two batches of input, which may be 0
   */
  public LoopBridge(
      EventLoop socketLoop,
      EventLoop handlerLoop,
      SharedHeapBudget heapBudget,
      LongSupplier inputIntervalNanos) {
    this.socketLoop = socketLoop;
    this.handlerLoop = handlerLoop;
    this.outputQueue = new TaskQueue(handlerLoop, socketLoop, () -> 0);
    this.inputQueue = new TaskQueue(socketLoop, handlerLoop, inputIntervalNanos);
    SharedHeapBudget.Account account = heapBudget.createAccount(1);
    this.window =
        new InputWindow(
            () -> account.computeLimitBytes(MemoryBudgets.INPUT_QUEUE_BYTES_PER_BRIDGE),
            this::startRoundTrip,
            account,
            () -> windowListeners.forEach(Runnable::run));
  }

  public EventLoop getSocketLoop() {
    return socketLoop;
  }

  /**
   * Returns the handler of {@code socket}, and calls {@code handlerFactory} on the handlers' loop.
   * Must be called on the sockets' loop.
   */
  public ConnectionHandler acceptConnection(
      Connection socket,
      FrameParser parser,
      Function<Connection, ConnectionHandler> handlerFactory) {
    if (isDirect()) {
      return handlerFactory.apply(socket);
    }
    BridgedConnection connection = new BridgedConnection(this, parser, socket.getWireVersion());
    connection.getSocketHandler().attachSocket(socket);
    runOnHandlerLoop(() -> connection.setHandler(handlerFactory.apply(connection)));
    return connection.getSocketHandler();
  }

  /**
   * Runs {@code task} on the sockets' loop, once the handlers have processed all earlier input and
   * their sockets have received the resulting calls. Whatever answers for a handler, such as a
   * heartbeat or credit, must wait for this. Must be called on the sockets' loop. With a single
   * loop, {@code task} runs inline.
   */
  public void runAfterHandlers(Runnable task) {
    if (isDirect()) {
      task.run();
    } else {
      startRoundTrip(task);
      window.addBytes(EVENT_OVERHEAD_BYTES);
    }
  }

  /**
   * Returns whether the handlers' loop is so far behind that no socket may be read. Must be called
   * on the sockets' loop.
   */
  public boolean isFull() {
    return window.isFull();
  }

  /** Runs {@code listener} on the sockets' loop whenever {@link #isFull} changes. */
  public void addWindowListener(Runnable listener) {
    windowListeners.add(listener);
  }

  void removeWindowListener(Runnable listener) {
    windowListeners.remove(listener);
  }

  InputWindow getWindow() {
    return window;
  }

  void runOnHandlerLoop(Runnable task) {
    inputQueue.addTask(task);
  }

  void runOnSocketLoop(Runnable task) {
    outputQueue.addTask(task);
  }

  void startRoundTrip(Runnable task) {
    runOnHandlerLoop(() -> runOnSocketLoop(task));
  }

  private boolean isDirect() {
    return socketLoop.equals(handlerLoop);
  }
}
