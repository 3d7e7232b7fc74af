package io.rangelog.server.process;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens loopback connections and echoes frames on them, so that the JVM has compiled the socket
 * code, which {@link JitWarmUp} does not reach. Its first handoff brings a broker many connections
 * at once (journal/surge-latency.md).
 */
public final class NetworkWarmUp {
  static final int CONNECTION_COUNT = 512;

  private static final Logger LOG = LoggerFactory.getLogger(NetworkWarmUp.class);
  private static final int CONCURRENT_CONNECTION_COUNT = 8;
  private static final int FRAMES_PER_CONNECTION = 16;
  private static final int MAX_FRAME_BYTES = 16 << 10;
  private static final Hello HELLO =
      Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONSUME).build();

  private final Network network;
  private final EventLoop loop;
  private final String address;
  private final CountDownLatch completion = new CountDownLatch(CONNECTION_COUNT);

  private NetworkWarmUp(NettyRuntime runtime, String address) {
    this.network = runtime.getNetwork();
    this.loop = runtime.createLoop("loop");
    this.address = address;
  }

  /** Returns the count of connections that completed within {@code timeout}. */
  public static long run(Duration timeout, Consumer<Throwable> fatalErrorHandler)
      throws InterruptedException {
    if (timeout.isZero()) {
      return 0;
    }
    try (NettyRuntime runtime = new NettyRuntime("warm-up", fatalErrorHandler)) {
      NetworkWarmUp warmUp = new NetworkWarmUp(runtime, findFreeAddress());
      warmUp.start();
      var _ = warmUp.completion.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return CONNECTION_COUNT - warmUp.completion.getCount();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Skipping the network warm-up: {}", e.toString());
      return 0;
    }
  }

  private static String findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }

  private void start() {
    network.listen(
        address, _ -> new Network.Accept(loop, connection -> new Server(loop, connection)));
    for (int i = 0; i < CONCURRENT_CONNECTION_COUNT; i++) {
      loop.execute(Client::new);
    }
  }

  private record Server(EventLoop loop, Connection connection) implements ConnectionHandler {
    @Override
    public void onFrame(FrameType type, byte[] payload) {
      SharedBuffer body = loop.allocateBuffer(payload.length);
      body.createView().put(payload);
      connection.sendShared(type, new byte[0], body);
      body.release();
    }

    @Override
    public void onClose(Failure failure) {}
  }

  private final class Client implements ConnectionHandler {
    private final Connection connection = network.connect(loop, address, HELLO, this);
    private int frameCount;

    @Override
    public void onOpen() {
      sendFrame();
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      if (frameCount < FRAMES_PER_CONNECTION) {
        loop.schedule(0, this::sendFrame);
        return;
      }
      connection.close();
      completion.countDown();
      if (completion.getCount() > 0) {
        loop.execute(Client::new);
      }
    }

    @Override
    public void onClose(Failure failure) {}

    private void sendFrame() {
      connection.send(FrameType.DELIVERY, new byte[MAX_FRAME_BYTES >> (frameCount++ / 2)]);
    }
  }
}
