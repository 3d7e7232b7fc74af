package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The connections that one listener accepts share a {@link FramePacer} of its {@link ClientLimits}.
 * No timer of the serving loop fires, so the order of its events does not depend on real time.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PacedListenerTest implements ConnectionHandler {
  private static final int FRAME_BYTES = 1 << 20;

  /** A quarter of the buffer limit has a turn at one time. */
  private static final int TURN_COUNT = 4;

  private static final ClientLimits LIMITS = new ClientLimits(64, 64, 16 * FRAME_BYTES);

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final BlockingQueue<Boolean> partialReads = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final NettyRuntime runtime = new NettyRuntime("test", Assertions::fail, null, LIMITS);
  private final NettyLoop loop =
      new NettyLoop("server", Transport.selectBest(), Assertions::fail) {
        @Override
        public Timer schedule(long delayNanos, Runnable task) {
          if (delayNanos == FramePacer.TURN_NANOS) {
            events.add("turn");
          }
          return () -> {};
        }
      };

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    runtime.close();
    loop.requestStop();
  }

  @Test
  void frameBeyondTheTurnsStartsWhenAnotherConnectionCompletesOne() throws Exception {
    int port = startListener();
    for (int index = 0; index <= TURN_COUNT; index++) {
      startFrame(port);
    }
    assertThat(drainEvents()).hasSize(TURN_COUNT).containsOnly("turn");

    sockets.get(0).getOutputStream().write(new byte[FRAME_BYTES - 1]);

    assertThat(List.of(events.take(), events.take())).containsExactly("frame", "turn");
  }

  private int startListener() throws IOException {
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    runtime
        .getNetwork()
        .listen("127.0.0.1:" + port, hello -> new Network.Accept(loop, unused -> this));
    return port;
  }

  /** Sends a frame's header and first byte on a new connection, and waits until they are read. */
  private void startFrame(int port) throws Exception {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    ByteBuf hello =
        Handshake.encodeHello(Hello.newBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).build());
    socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
    hello.release();
    assertThat(socket.getInputStream().read()).isNotNegative();
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + 2)
                .putInt(FRAME_BYTES)
                .put((byte) FrameType.PRODUCE.getCode())
                .array());
    partialReads.take();
  }

  /** Returns the events up to the end of the loop's present task. */
  private List<String> drainEvents() {
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          List<String> drained = new ArrayList<>();
          events.drainTo(drained);
          result.complete(drained);
        });
    return result.join();
  }

  @Override
  public void onPartialFrame() {
    partialReads.add(true);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    events.add("frame");
  }

  @Override
  public void onClose(Failure failure) {
    events.add(failure.getMessage());
  }
}
