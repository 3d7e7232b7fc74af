package io.rangelog.bench.group;

import io.rangelog.bench.group.GroupBenchMessages.Admission;
import io.rangelog.bench.group.GroupBenchMessages.Join;
import io.rangelog.bench.group.GroupBenchMessages.Status;
import io.rangelog.bench.group.GroupBenchMessages.Update;
import io.rangelog.bench.measure.RunClock;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the coordinator, with one platform thread per connection to answer probes promptly. */
final class CoordinatorServer implements Closeable {
  /** Room for connections that are not, or not yet, members. */
  private static final int SPARE_CONNECTION_COUNT = 64;

  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Coordinator coordinator;
  private final Join expected;
  private final String topicSuffix;
  private final RunClock clock;
  private final Consumer<String> log;

  CoordinatorServer(
      InetSocketAddress address,
      Coordinator coordinator,
      Join expected,
      String topicSuffix,
      RunClock clock,
      Consumer<String> log)
      throws IOException {
    this.coordinator = coordinator;
    this.expected = expected;
    this.topicSuffix = topicSuffix;
    this.clock = clock;
    this.log = log;
    try {
      listener.bind(address, expected.count() + SPARE_CONNECTION_COUNT);
    } catch (IOException e) {
      listener.close();
      throw new IOException("the coordinator cannot listen on " + address + ": " + e, e);
    }
    Thread.ofPlatform().name("bench-coordinator").daemon().start(this::acceptConnections);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        if (sockets.size() >= expected.count() + SPARE_CONNECTION_COUNT) {
          socket.close();
          continue;
        }
        sockets.add(socket);
        Thread.ofPlatform().name("bench-member").daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        log.accept("The coordinator accepts no more connections: " + e);
      }
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      MessageSocket messages = new MessageSocket(socket);
      Join join = messages.readMessage(Join.class, clock::getReferenceNanos);
      String refusal = admitOrRefuse(join);
      if (refusal == null) {
        serveMember(messages, join.index());
      } else {
        log.accept("Refused generator " + join.index() + ": " + refusal);
        messages.writeMessage(new Admission("", refusal));
      }
    } catch (IOException e) {
      log.accept("Dropped the connection from " + socket.getRemoteSocketAddress() + ": " + e);
    } finally {
      sockets.remove(socket);
    }
  }

  private @Nullable String admitOrRefuse(Join join) {
    if (join.version() != expected.version()) {
      return "protocol version " + join.version() + " is not " + expected.version();
    }
    if (join.count() != expected.count()) {
      return "worker count " + join.count() + " is not " + expected.count();
    }
    if (!expected.scenario().equals(join.scenario())) {
      return "the scenario or its overrides differ from those of generator 0";
    }
    return coordinator.admitMember(join.index())
        ? null
        : "worker index " + join.index() + " has already joined or is out of range";
  }

  private void serveMember(MessageSocket messages, int index) {
    try {
      messages.writeMessage(new Admission(topicSuffix, null));
      while (true) {
        Status status = messages.readMessage(Status.class, clock::getReferenceNanos);
        Update update = coordinator.exchangeStatus(index, status);
        if (status.isLast()) {
          return;
        }
        messages.writeMessage(update);
      }
    } catch (IOException | RuntimeException e) {
      coordinator.removeMember(index, e);
    }
  }
}
