package io.rangelog.bench.proxy;

import io.rangelog.bench.scenario.SealStep;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Listens on one loopback port per broker, which that broker advertises. Thread-safe. */
public final class FaultProxy implements Closeable {
  /** The endpoint index of every client. */
  static final int CLIENT = -1;

  /** Below the brokers' failure detection timeouts, so that a hold is not a fault of its own. */
  private static final long MAX_HOLD_NANOS = 200_000_000;

  private static final int ACCEPT_BACKLOG = 4096;

  private record Listener(ServerSocket socket, String brokerAddress) {}

  private record ArmedTrigger(SealStep step, CompletableFuture<StepOccurrence> occurrence) {}

  /** Work that blocks on sockets or on a fault. */
  interface BlockingTask {
    void run() throws IOException, InterruptedException;
  }

  private final Map<Integer, Listener> listeners = new TreeMap<>();
  private final List<NetworkFault> faults = new CopyOnWriteArrayList<>();
  private final ProxyStepDetector detector = new ProxyStepDetector(this::onStep);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private @Nullable ArmedTrigger trigger;
  private long holdEndNanos = System.nanoTime();

  /** Returns the address that forwards to a broker, and listens on it from the first call on. */
  public synchronized String getProxyAddress(int brokerIndex, String brokerAddress) {
    ServerSocket socket =
        listeners
            .computeIfAbsent(brokerIndex, _ -> startListener(brokerIndex, brokerAddress))
            .socket();
    return new HostAndPort(socket.getInetAddress().getHostAddress(), socket.getLocalPort())
        .toString();
  }

  public void addFault(NetworkFault fault) {
    faults.add(fault);
  }

  /** Ends a fault, and returns false if it had no effect on any frame. */
  public boolean removeFault(NetworkFault fault) throws InterruptedException {
    try {
      return fault.finishFault(this);
    } finally {
      synchronized (this) {
        faults.remove(fault);
        notifyAll();
      }
    }
  }

  /**
   * Replaces the armed trigger. From the next occurrence of {@code step} until {@link
   * #releaseTrigger}, all frames between brokers wait, so the seal cannot advance past the step.
   */
  public synchronized CompletableFuture<StepOccurrence> armTrigger(SealStep step) {
    trigger = new ArmedTrigger(step, new CompletableFuture<>());
    return trigger.occurrence();
  }

  public synchronized void releaseTrigger() {
    trigger = null;
    holdEndNanos = System.nanoTime();
    notifyAll();
  }

  /** Interrupting a virtual thread closes the socket on which it is blocked. */
  @Override
  public synchronized void close() {
    executor.shutdownNow();
  }

  List<NetworkFault> getFaults() {
    return faults;
  }

  synchronized List<String> listBrokerAddresses() {
    return listeners.values().stream().map(Listener::brokerAddress).toList();
  }

  synchronized void detectSteps(ProxiedFrame frame) {
    detector.inspectFrame(frame);
  }

  synchronized void waitUntilPassable(int source, int destination) throws InterruptedException {
    while (true) {
      long holdNanos = holdEndNanos - System.nanoTime();
      if (holdNanos > 0 && source != CLIENT && destination != CLIENT) {
        TimeUnit.NANOSECONDS.timedWait(this, holdNanos);
      } else if (faults.stream().anyMatch(fault -> fault.holdsFrames(source, destination))) {
        wait();
      } else {
        return;
      }
    }
  }

  synchronized void startThread(BlockingTask task) {
    if (executor.isShutdown()) {
      return;
    }
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException _) {
            // The proxy was closed, the broker is down, or the dialer left before its first frame.
          }
        });
  }

  private void onStep(StepOccurrence occurrence) {
    if (trigger != null
        && trigger.step() == occurrence.step()
        && trigger.occurrence().complete(occurrence)) {
      holdEndNanos = System.nanoTime() + MAX_HOLD_NANOS;
    }
  }

  private Listener startListener(int brokerIndex, String brokerAddress) {
    ServerSocket server;
    try {
      server = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen for broker " + brokerIndex, e);
    }
    startThread(
        () -> {
          try (server) {
            while (true) {
              Socket socket = server.accept();
              startThread(() -> serveConnection(socket, brokerIndex, brokerAddress));
            }
          }
        });
    return new Listener(server, brokerAddress);
  }

  private void serveConnection(Socket socket, int brokerIndex, String brokerAddress)
      throws IOException, InterruptedException {
    try (socket) {
      FrameSocket dialer = new FrameSocket(socket);
      Hello hello = Messages.parse(Hello.parser(), dialer.readFrame().getPayload());
      new ProxiedConnection(this, dialer, brokerIndex, hello).forwardFrames(brokerAddress);
    }
  }
}
