package io.rangelog.runtime.bridge;

import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/**
 * The loops that own the sockets of a data loop's connections. Without any, the data loop owns them
 * itself. Thread-safe, except where a method says otherwise.
 */
public final class IoLoops {
  /** One unanswered tick may only mean a long pass, and two are shorter than any peer's timeout. */
  private static final int MAX_UNANSWERED_TICK_COUNT = 1;

  private record Flow(ConnectionKind kind, boolean isInbound) {}

  /** Half of what a follower reads from one socket in a pass. */
  private static final long MAX_ADMITTED_BYTES_PER_PASS = 1 << 20;

  private static final int REPORTS_PER_PASS = 4;

  private final EventLoop dataLoop;
  private final List<EventLoop> loops;
  private final List<LoopBridge> bridges;

  /** Per connection kind and direction, since connections of one kind carry similar loads. */
  private final Map<Flow, Integer> connectionCounts = new ConcurrentHashMap<>();

  private final AtomicInteger unansweredProbeCount = new AtomicInteger();
  private int unansweredTickCount;

  /** Per I/O loop, the value of {@link #reportedBytes} that it has reached. */
  private final AtomicLongArray reachedBytes;

  private long admittedBytes;
  private long reportedBytes;

  public IoLoops(EventLoop dataLoop, List<EventLoop> loops, SharedHeapBudget heapBudget) {
    this.dataLoop = dataLoop;
    this.loops = List.copyOf(loops);
    this.reachedBytes = new AtomicLongArray(loops.size());
    this.bridges =
        loops.stream().map(loop -> new LoopBridge(loop, dataLoop, heapBudget, () -> 0)).toList();
  }

  /** Returns the I/O loops, which never include the data loop. */
  public List<EventLoop> getLoops() {
    return loops;
  }

  /** Returns the one loop of all forwarding links, so that a pair of brokers needs only one. */
  public EventLoop getForwardingLoop() {
    return loops.isEmpty() ? dataLoop : loops.get(0);
  }

  /** Only the data loop may call this. Without I/O loops, {@code task} runs inline. */
  public void runOnForwardingLoop(Runnable task) {
    if (loops.isEmpty()) {
      task.run();
    } else {
      getForwardingLoop().execute(task);
    }
  }

  /** Moves the socket of a connection that the data loop has accepted to an I/O loop. */
  public Network.Admission bridgeAdmission(
      Hello hello, Network.Admission admission, FrameParser parser) {
    if (admission instanceof Network.Accept accept && loops.contains(accept.loop())) {
      // A link carries the records of other leaders, which must not wait for this data loop.
      dataLoop.stopSharingThread();
    }
    if (!(admission instanceof Network.Accept accept) || !needsBridge(accept.loop())) {
      return admission;
    }
    LoopBridge bridge = selectBridge(hello, /* isInbound= */ true);
    return new Network.Accept(
        bridge.getSocketLoop(),
        socket -> bridge.acceptConnection(socket, parser, accept.handlerFactory()),
        accept.tokenName());
  }

  /** Returns a view of {@code network} that opens the data loop's sockets on I/O loops. */
  public Network wrapNetwork(Network network) {
    return new Network() {
      @Override
      public Connection connect(
          EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
        if (!needsBridge(loop)) {
          return network.connect(loop, address, hello, handler);
        }
        LoopBridge bridge = selectBridge(hello, /* isInbound= */ false);
        BridgedConnection connection =
            new BridgedConnection(bridge, FrameParser.NONE, WireVersion.MIN_CLIENT);
        connection.setHandler(handler);
        SocketHandler socketHandler = connection.getSocketHandler();
        bridge.runOnSocketLoop(
            () ->
                socketHandler.attachSocket(
                    network.connect(bridge.getSocketLoop(), address, hello, socketHandler)));
        return connection;
      }

      @Override
      public void listen(String address, Function<Hello, Admission> acceptor) {
        network.listen(address, acceptor);
      }

      @Override
      public CompletableFuture<List<String>> resolveHost(String host) {
        return network.resolveHost(host);
      }

      @Override
      public boolean usesTls() {
        return network.usesTls();
      }

      @Override
      public boolean isShortOfDescriptors() {
        return network.isShortOfDescriptors();
      }

      @Override
      public int getMaxWireVersion() {
        return network.getMaxWireVersion();
      }
    };
  }

  /**
   * Returns how many bytes of records the data loop may admit now, which may be negative. A data
   * loop that outran its I/O loops would overflow the queues to its followers, and then have to
   * read their blocks from the disk again. Only the data loop may call this.
   */
  public long computeAdmissibleBytes() {
    long allowedBytes = Long.MAX_VALUE;
    for (int index = 0; index < loops.size(); index++) {
      allowedBytes =
          Math.min(
              allowedBytes, reachedBytes.get(index) + MAX_ADMITTED_BYTES_PER_PASS - admittedBytes);
    }
    return allowedBytes;
  }

  /** Only the data loop may call this. */
  public void addAdmittedBytes(long sizeBytes) {
    admittedBytes += sizeBytes;
    if (admittedBytes - reportedBytes >= MAX_ADMITTED_BYTES_PER_PASS / REPORTS_PER_PASS) {
      long totalBytes = admittedBytes;
      reportedBytes = totalBytes;
      for (int index = 0; index < loops.size(); index++) {
        int loopIndex = index;
        bridges.get(index).runOnSocketLoop(() -> reachedBytes.set(loopIndex, totalBytes));
      }
    }
  }

  /** Probes the I/O loops. The data loop calls this once per tick. */
  public void onTick() {
    if (unansweredProbeCount.get() > 0) {
      unansweredTickCount++;
      return;
    }
    unansweredTickCount = 0;
    unansweredProbeCount.set(loops.size());
    loops.forEach(loop -> loop.execute(unansweredProbeCount::decrementAndGet));
  }

  /**
   * Returns whether an I/O loop hangs. The data loop then cannot tell a silent peer from an unread
   * socket, so it must act as if it were paused: count no silence, and send no heartbeat. Only the
   * data loop may call this.
   */
  public boolean isStalled() {
    return unansweredTickCount > MAX_UNANSWERED_TICK_COUNT;
  }

  private boolean needsBridge(EventLoop handlerLoop) {
    return !loops.isEmpty() && handlerLoop.equals(dataLoop);
  }

  /** Starts at the last loop, because the first one also forwards. */
  private LoopBridge selectBridge(Hello hello, boolean isInbound) {
    int count = connectionCounts.merge(new Flow(hello.getKind(), isInbound), 1, Integer::sum);
    return bridges.get(Math.floorMod(-count, bridges.size()));
  }
}
