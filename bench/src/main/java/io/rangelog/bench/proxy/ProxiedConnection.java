package io.rangelog.bench.proxy;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One connection to a broker, with a thread per direction. */
final class ProxiedConnection {
  private final FaultProxy proxy;
  private final FrameSocket dialer;
  private final int brokerIndex;
  private final Hello hello;
  private final int dialerIndex;
  private volatile @Nullable FrameSocket broker;
  private long recordCount;

  ProxiedConnection(FaultProxy proxy, FrameSocket dialer, int brokerIndex, Hello hello) {
    this.proxy = proxy;
    this.dialer = dialer;
    this.brokerIndex = brokerIndex;
    this.hello = hello;
    dialerIndex = hello.hasSender() ? hello.getSender().getBrokerId() : FaultProxy.CLIENT;
  }

  int getBrokerIndex() {
    return brokerIndex;
  }

  Hello getHello() {
    return hello;
  }

  /** Connects to the broker, and returns when the dialer's direction has ended. */
  void forwardFrames(String brokerAddress) throws IOException, InterruptedException {
    // A TCP handshake needs both directions.
    proxy.waitUntilPassable(dialerIndex, brokerIndex);
    proxy.waitUntilPassable(brokerIndex, dialerIndex);
    try (FrameSocket socket = FrameSocket.connect(brokerAddress)) {
      broker = socket;
      socket.writeFrame(new ProxiedFrame(FrameType.HELLO, hello.toByteArray()));
      proxy.startThread(
          () -> {
            forwardDirection(socket, dialer, brokerIndex, dialerIndex);
            dialer.close();
          });
      forwardDirection(dialer, socket, dialerIndex, brokerIndex);
    }
  }

  void close() {
    dialer.close();
    FrameSocket socket = broker;
    if (socket != null) {
      socket.close();
    }
  }

  private void forwardDirection(FrameSocket input, FrameSocket output, int source, int destination)
      throws InterruptedException {
    try {
      while (true) {
        ProxiedFrame frame = input.readFrame();
        proxy.waitUntilPassable(source, destination);
        if (inspectFrame(frame, source, destination)) {
          writeUnlessClosed(output, frame);
        }
      }
    } catch (IOException _) {
      // A cut also hides that a connection has ended.
      proxy.waitUntilPassable(source, destination);
    }
  }

  /** The other direction reads the closed socket to its end, and then passes the closing on. */
  private static void writeUnlessClosed(FrameSocket output, ProxiedFrame frame) {
    try {
      output.writeFrame(frame);
    } catch (IOException _) {
      // The frame is lost with the connection.
    }
  }

  /** Returns false if a fault discards the frame. */
  private boolean inspectFrame(ProxiedFrame frame, int source, int destination)
      throws InterruptedException {
    if (hello.hasSender()) {
      proxy.detectSteps(frame);
      proxy.waitUntilPassable(source, destination);
    } else if (frame.getType() == FrameType.PRODUCE) {
      long firstSerial = recordCount;
      recordCount += countRecords(frame);
      proxy.getFaults().forEach(fault -> fault.onRequest(this, frame, firstSerial, recordCount));
    } else if (hello.getKind() == ConnectionKind.CLIENT_PRODUCE && source == brokerIndex) {
      return proxy.getFaults().stream().noneMatch(fault -> fault.discardsResponse(this, frame));
    }
    return true;
  }

  private static int countRecords(ProxiedFrame frame) {
    ProduceRequest request = new ProduceRequest(frame.getPayload());
    int count = 0;
    while (request.hasNextSection()) {
      request.readSection();
      while (request.readRecord()) {
        count++;
      }
    }
    return count;
  }
}
