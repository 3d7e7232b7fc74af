package io.rangelog.bench.group;

import io.rangelog.bench.group.GroupBenchMessages.Admission;
import io.rangelog.bench.group.GroupBenchMessages.Join;
import io.rangelog.bench.group.GroupBenchMessages.Status;
import io.rangelog.bench.group.GroupBenchMessages.Update;
import io.rangelog.bench.measure.RunClock;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/** A process's access to the coordinator. */
sealed interface CoordinatorLink extends Closeable {
  Update exchangeStatus(Status status) throws IOException;

  /** The link of generator 0. */
  record Local(Coordinator coordinator, Closeable server) implements CoordinatorLink {
    @Override
    public Update exchangeStatus(Status status) {
      return coordinator.exchangeStatus(0, status);
    }

    @Override
    public void close() throws IOException {
      server.close();
    }
  }

  /** The link of the other generators, which also corrects their clock at each exchange. */
  record Remote(MessageSocket socket, String topicSuffix, RunClock clock, ClockEstimator estimator)
      implements CoordinatorLink {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    /** The first probe also wakes the threads on its path, so the later ones are faster. */
    private static final int PROBE_COUNT = 3;

    static Remote connectLink(InetSocketAddress address, Join join, RunClock clock)
        throws IOException, InterruptedException {
      MessageSocket socket = new MessageSocket(connectSocket(address));
      try {
        socket.writeMessage(join);
        Admission admission = socket.readMessage(Admission.class, clock::getReferenceNanos);
        if (admission.refusal() != null) {
          throw new IllegalArgumentException(
              "the coordinator at " + address + " refused this worker: " + admission.refusal());
        }
        return new Remote(socket, admission.topicSuffix(), clock, new ClockEstimator());
      } catch (IOException | RuntimeException e) {
        socket.close();
        throw e;
      }
    }

    @Override
    public Update exchangeStatus(Status status) throws IOException {
      try {
        for (int i = 0; i < PROBE_COUNT; i++) {
          long startNanos = clock.getLocalNanos();
          estimator.addProbe(startNanos, socket.readPeerClockNanos(), clock.getLocalNanos());
        }
        clock.setOffsetNanos(estimator.getOffsetNanos());
        socket.writeMessage(status);
        return status.isLast()
            ? new Update(List.of(), true, null)
            : socket.readMessage(Update.class, clock::getReferenceNanos);
      } catch (IOException e) {
        throw new IOException("lost the connection to the coordinator: " + e, e);
      }
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    /** Retries, because the processes start in any order. */
    private static Socket connectSocket(InetSocketAddress address)
        throws IOException, InterruptedException {
      long startNanos = System.nanoTime();
      while (true) {
        Socket socket = new Socket();
        try {
          socket.connect(address, CONNECT_TIMEOUT_MILLIS);
          return socket;
        } catch (IOException e) {
          socket.close();
          if (System.nanoTime() - startNanos > MessageSocket.TIMEOUT.toNanos()) {
            throw new IOException("no coordinator listens on " + address + ": " + e, e);
          }
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    }
  }
}
