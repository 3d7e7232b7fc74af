package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FramePacerTest {
  private static final int FRAME_BYTES = 1 << 20;
  private static final int FIRST_PART_BYTES = 900_000;
  private static final int SLOW_PART_BYTES = 16 << 10;
  private static final int SOCKET_COUNT = 40;

  private final CountDownLatch startedFrames = new CountDownLatch(SOCKET_COUNT);
  private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();

  @Test
  void clientsTakeTurnsAndAReleasedWaitIsNeverGranted() {
    FramePacer pacer = new FramePacer(1, () -> 100, () -> 0);
    List<FramePacer.Permit> granted = new ArrayList<>();
    List<FramePacer.Permit> permits = new ArrayList<>();
    for (String clientName : List.of("a", "a", "a", "a", "b")) {
      permits.add(pacer.new Permit(clientName, 1, false, granted::add));
      assertThat(permits.get(permits.size() - 1).tryAcquire()).isEqualTo(permits.size() == 1);
    }

    for (int index : new int[] {2, 0, 0, 1, 4}) {
      permits.get(index).release();
    }

    assertThat(granted).containsExactly(permits.get(1), permits.get(4), permits.get(3));
  }

  @Test
  void slowFramesReserveAtMostWhatTheirClientLeavesFree() {
    FramePacer pacer = new FramePacer(1, () -> 4, () -> 0);
    List<FramePacer.Permit> granted = new ArrayList<>();
    List<FramePacer.Permit> permits = new ArrayList<>();
    List<Boolean> results = new ArrayList<>();
    for (String clientName : List.of("a", "a", "a", "b", "c", "d")) {
      FramePacer.Permit permit = pacer.new Permit(clientName, 1, false, granted::add);
      permits.add(permit);
      results.add(permit.tryAcquire());
      permit.endTurn();
    }
    assertThat(results).containsExactly(true, true, false, true, true, false);
    assertThat(granted).isEmpty();

    permits.get(0).release();

    assertThat(granted).containsExactly(permits.get(5));
  }

  @Test
  void priorityFramesBypassSlowFramesUpToThePoolLimitWithoutStarvingThem() {
    FramePacer pacer = new FramePacer(1, () -> 2, () -> 2);
    List<FramePacer.Permit> granted = new ArrayList<>();
    List<FramePacer.Permit> permits = new ArrayList<>();
    List<Boolean> results = new ArrayList<>();
    for (boolean hasPriority : List.of(false, false, false, true, true, true)) {
      FramePacer.Permit permit = pacer.new Permit("a", 1, hasPriority, granted::add);
      permits.add(permit);
      results.add(permit.tryAcquire());
      permit.endTurn();
    }
    assertThat(results).containsExactly(true, false, false, true, false, false);

    permits.get(3).release();
    permits.get(4).endTurn();
    permits.get(0).release();

    assertThat(granted).containsExactly(permits.get(4), permits.get(1));
  }

  /** A connection's first frame above {@link FramePacer#MAX_SMALL_FRAME_BYTES} has no priority. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-uploads-evict-each-other.md",
      withExceptions = AssertionError.class)
  void firstLargeFrameOfAConnectionBypassesSlowFramesOfItsClient() {
    FramePacer pacer = new FramePacer(1, () -> 2, () -> 2);
    FramePacer.Permit slowPermit = pacer.new Permit("a", 1, /* hasPriority= */ false, unused -> {});
    slowPermit.tryAcquire();
    slowPermit.endTurn();

    assertThat(pacer.new Permit("a", 1, /* hasPriority= */ false, unused -> {}).tryAcquire())
        .isTrue();
  }

  @Test
  void concurrentFramesAboveTheBufferLimitAllArrive() throws Exception {
    requireAllFramesArrive(this::sendFrame);
  }

  @Test
  void framesThatOutlastTheirTurnsDoNotEvictEachOther() throws Exception {
    // Each second starts a quarter of the buffer limit, so the limit is reached after 4 s.
    long endNanos = System.nanoTime() + 6 * FramePacer.TURN_NANOS;
    requireAllFramesArrive(socket -> sendFrameSlowly(socket, endNanos));
  }

  @Test
  void slowFramesDoNotBlockAFastConnectionOfTheSameClient() throws Exception {
    runWithSockets(
        sockets -> {
          Socket fastSocket = sockets.get(0);
          List<Socket> slowSockets = sockets.subList(1, SOCKET_COUNT);
          for (Socket socket : slowSockets) {
            writeFrameHeader(socket, FRAME_BYTES);
          }
          // The slow frames advance throughout, and exhaust the shared pool in 2 s.
          for (int step = 0; outcomes.size() < 2 && step < 200; step++) {
            for (Socket socket : slowSockets) {
              socket.getOutputStream().write(new byte[512]);
            }
            if (step == 30) {
              new Thread(() -> sendSmallThenLargeFrame(fastSocket)).start();
            }
            Thread.sleep(100);
          }

          assertThat(outcomes).containsExactly("frame", "frame");
        });
  }

  private void sendSmallThenLargeFrame(Socket socket) {
    try {
      for (int sizeBytes : new int[] {FramePacer.MAX_SMALL_FRAME_BYTES, FRAME_BYTES}) {
        writeFrameHeader(socket, sizeBytes).write(new byte[sizeBytes]);
      }
    } catch (IOException e) {
      outcomes.add(e.toString());
    }
  }

  private static DataOutputStream writeFrameHeader(Socket socket, int sizeBytes)
      throws IOException {
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(sizeBytes);
    output.writeByte(FrameType.PRODUCE.getCode());
    return output;
  }

  private void sendFrameSlowly(Socket socket, long endNanos) {
    try {
      DataOutputStream output = writeFrameHeader(socket, FRAME_BYTES);
      int remainingBytes = FRAME_BYTES;
      while (System.nanoTime() < endNanos) {
        output.write(new byte[SLOW_PART_BYTES]);
        remainingBytes -= SLOW_PART_BYTES;
        Thread.sleep(100);
      }
      output.write(new byte[remainingBytes]);
    } catch (IOException | InterruptedException e) {
      outcomes.add(e.toString());
    }
  }

  private void requireAllFramesArrive(Consumer<Socket> sender) throws Exception {
    runWithSockets(
        sockets -> {
          sockets.forEach(socket -> new Thread(() -> sender.accept(socket)).start());

          for (int index = 0; index < SOCKET_COUNT; index++) {
            assertThat(outcomes.take()).isEqualTo("frame");
          }
        });
  }

  private void runWithSockets(ThrowingConsumer<List<Socket>> scenario) throws Exception {
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    List<Socket> sockets = new ArrayList<>();
    try (NettyRuntime runtime =
        new NettyRuntime("test", Assertions::fail, null, new ClientLimits(64, 64, 16 << 20))) {
      EventLoop loop = runtime.createLoop("server");
      runtime
          .getNetwork()
          .listen("127.0.0.1:" + port, hello -> new Network.Accept(loop, unused -> new Receiver()));
      for (int index = 0; index < SOCKET_COUNT; index++) {
        sockets.add(openSocket(port));
      }

      scenario.accept(sockets);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static Socket openSocket(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    ByteBuf hello =
        Handshake.encodeHello(Hello.newBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).build());
    output.write(ByteBufUtil.getBytes(hello));
    hello.release();
    assertThat(socket.getInputStream().read()).isNotNegative();
    return socket;
  }

  /** No frame is complete before the server has seen the start of all. */
  private void sendFrame(Socket socket) {
    try {
      DataOutputStream output = writeFrameHeader(socket, FRAME_BYTES);
      output.write(new byte[FIRST_PART_BYTES]);
      startedFrames.await();
      Thread.sleep(100);
      output.write(new byte[FRAME_BYTES - FIRST_PART_BYTES]);
    } catch (IOException | InterruptedException e) {
      outcomes.add(e.toString());
    }
  }

  private final class Receiver implements ConnectionHandler {
    private boolean hasStarted;

    @Override
    public void onPartialFrame() {
      if (!hasStarted) {
        hasStarted = true;
        startedFrames.countDown();
      }
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      outcomes.add("frame");
    }

    @Override
    public void onClose(Failure failure) {
      outcomes.add(failure.getMessage());
    }
  }
}
