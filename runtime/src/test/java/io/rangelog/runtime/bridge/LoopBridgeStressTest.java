package io.rangelog.runtime.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs both ends of bridged connections on real threads and loopback sockets. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopBridgeStressTest {
  private static final Hello HELLO =
      Hello.newBuilder().setKind(ConnectionKind.PEER_REPLICATION).build();
  private static final int IO_LOOP_COUNT = 3;
  private static final int SCALE = Integer.getInteger("rangelog.stressScale", 1);
  private static final int MAX_QUEUED_BYTES = 256 << 10;
  private static final byte[] EMPTY_HEADER = {};

  private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
  private final NettyRuntime runtime = new NettyRuntime("test", fatalErrors::add);
  private final SharedHeapBudget heapBudget = new SharedHeapBudget();
  private final EventLoop senderLoop = runtime.createLoop("sender");
  private final EventLoop receiverLoop = runtime.createLoop("receiver");
  private final Network senderNetwork = createIoLoops(senderLoop).wrapNetwork(runtime.getNetwork());
  private final IoLoops receiverIoLoops = createIoLoops(receiverLoop);
  private final AtomicLong parsedBytes = new AtomicLong();
  private String address = "";

  @AfterEach
  void stopRuntime() {
    runtime.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void framesKeepTheirOrderAndBytesWhileReceiversPause() throws Exception {
    listen(Receiver::new);
    int frameCount = 1_000 * SCALE;
    List<Sender> senders = startSenders(12, frameCount, /* maxSizeBits= */ 19);

    waitUntil(() -> senders.stream().allMatch(sender -> sender.echoCount == frameCount));

    waitUntil(() -> heapBudget.getChargedBytes() == 0);
    for (Sender sender : senders) {
      waitUntil(() -> callOn(senderLoop, sender.connection::getQueuedBytes) == 0);
    }
  }

  @Test
  void hungHandlerLoopBoundsItsInputAndLosesNoFrame() throws Exception {
    AtomicInteger acceptedCount = new AtomicInteger();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    int connectionCount = 2 * IO_LOOP_COUNT;
    int frameCount = 3_000;
    listen(
        connection -> {
          if (acceptedCount.incrementAndGet() == connectionCount) {
            receiverLoop.execute(resumed::join);
          }
          return new Receiver(connection);
        });
    List<Sender> senders = startSenders(connectionCount, frameCount, /* maxSizeBits= */ 17);
    waitUntil(() -> acceptedCount.get() == connectionCount);
    long startBytes = parsedBytes.get();

    // Without backpressure, the senders would pass 150 MB in this time.
    Thread.sleep(1_500);

    long queuedBytes = parsedBytes.get() - startBytes;
    resumed.complete(null);
    assertThat(queuedBytes).isLessThan(IO_LOOP_COUNT * MemoryBudgets.INPUT_QUEUE_BYTES_PER_BRIDGE);
    waitUntil(() -> senders.stream().allMatch(sender -> sender.echoCount == frameCount));
  }

  @Test
  void closesFromBothEndsRaceWithFramesAndReleaseEveryBuffer() throws Exception {
    AtomicInteger openReceiverCount = new AtomicInteger();
    AtomicInteger liveBufferCount = new AtomicInteger();
    AtomicInteger openSenderCount = new AtomicInteger();
    listen(
        connection -> {
          ClosingEnd end = new ClosingEnd(receiverLoop, liveBufferCount, openReceiverCount);
          end.connection = connection;
          return end;
        });

    for (int round = 1; round <= 10 * SCALE; round++) {
      CompletableFuture.runAsync(
              () -> {
                for (int index = 0; index < 20; index++) {
                  ClosingEnd end = new ClosingEnd(senderLoop, liveBufferCount, openSenderCount);
                  end.connection = senderNetwork.connect(senderLoop, address, HELLO, end);
                  end.sendOrClose();
                }
              },
              senderLoop::execute)
          .join();
      waitUntil(() -> openSenderCount.get() == 0);
    }

    waitUntil(() -> openReceiverCount.get() == 0 && liveBufferCount.get() == 0);
  }

  private IoLoops createIoLoops(EventLoop dataLoop) {
    return new IoLoops(
        dataLoop,
        IntStream.range(0, IO_LOOP_COUNT).mapToObj(index -> runtime.createLoop("io")).toList(),
        heapBudget);
  }

  private void listen(Function<Connection, ConnectionHandler> handlerFactory) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + socket.getLocalPort();
    }
    FrameParser parser =
        (type, payload) -> {
          parsedBytes.addAndGet(payload.length);
          return computeChecksum(payload);
        };
    runtime
        .getNetwork()
        .listen(
            address,
            hello ->
                receiverIoLoops.bridgeAdmission(
                    hello, new Network.Accept(receiverLoop, handlerFactory), parser));
  }

  private List<Sender> startSenders(int senderCount, int frameCount, int maxSizeBits) {
    return callOn(
        senderLoop,
        () ->
            IntStream.range(0, senderCount)
                .mapToObj(seed -> new Sender(seed, frameCount, maxSizeBits))
                .toList());
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      assertThat(fatalErrors).isEmpty();
      Thread.sleep(1);
    }
  }

  private static <T> T callOn(EventLoop loop, Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, loop::execute).join();
  }

  private static long computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return checksum.getValue();
  }

  /** Sends random frames as fast as its queue drains, and checks the echo of each checksum. */
  private final class Sender implements ConnectionHandler {
    private final SplittableRandom random;
    private final int frameCount;
    private final int maxSizeBits;
    private final List<Long> checksums = new ArrayList<>();
    private final Connection connection;
    private volatile int echoCount;

    Sender(int seed, int frameCount, int maxSizeBits) {
      this.random = new SplittableRandom(seed);
      this.frameCount = frameCount;
      this.maxSizeBits = maxSizeBits;
      this.connection = senderNetwork.connect(senderLoop, address, HELLO, this);
      sendFrames();
    }

    private void sendFrames() {
      while (checksums.size() < frameCount && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
        byte[] payload = new byte[random.nextInt(1 << random.nextInt(maxSizeBits + 1))];
        random.nextBytes(payload);
        checksums.add(computeChecksum(payload));
        if (random.nextBoolean()) {
          connection.send(FrameType.STREAM_APPEND, payload);
          // The caller may reuse its array at once.
          random.nextBytes(payload);
        } else {
          SharedBuffer buffer = senderLoop.wrapArray(payload, 0, payload.length);
          connection.sendShared(FrameType.STREAM_APPEND, EMPTY_HEADER, buffer);
          buffer.release();
        }
      }
      if (checksums.size() < frameCount) {
        connection.notifyWhenDrained(MAX_QUEUED_BYTES / 2, this::sendFrames);
      }
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      int index = echoCount;
      assertThat(ByteBuffer.wrap(payload).getLong()).isEqualTo(checksums.get(index));
      echoCount = index + 1;
    }

    @Override
    public void onClose(Failure failure) {
      throw new AssertionError("the connection failed: " + failure.getMessage());
    }
  }

  /** Echoes the checksum of each frame, and often stops reading for a moment. */
  private final class Receiver implements ConnectionHandler {
    private final Connection connection;

    Receiver(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      throw new AssertionError("the parser has skipped a frame of " + payload.length + " bytes");
    }

    @Override
    public void onParsedFrame(FrameType type, byte[] payload, Object parsed) {
      assertThat(parsed).isEqualTo(computeChecksum(payload));
      connection.send(type, ByteBuffer.allocate(Long.BYTES).putLong((long) parsed).array());
      if (receiverLoop.getRandom().nextInt(50) == 0) {
        connection.setReadEnabled(false);
        receiverLoop.schedule(
            receiverLoop.getRandom().nextInt(1_000_000), () -> connection.setReadEnabled(true));
      }
    }

    @Override
    public void onClose(Failure failure) {}
  }

  /** Answers each frame with two, until it closes or rejects a frame. It ends exactly once. */
  private static final class ClosingEnd implements ConnectionHandler {
    private final EventLoop loop;
    private final AtomicInteger liveBufferCount;
    private final AtomicInteger openCount;
    private Connection connection;
    private boolean ended;

    ClosingEnd(EventLoop loop, AtomicInteger liveBufferCount, AtomicInteger openCount) {
      this.loop = loop;
      this.liveBufferCount = liveBufferCount;
      this.openCount = openCount;
      openCount.incrementAndGet();
    }

    void sendOrClose() {
      for (int index = 0; index < 2; index++) {
        liveBufferCount.incrementAndGet();
        SharedBuffer buffer =
            new SharedBuffer(ByteBuffer.allocate(loop.getRandom().nextInt(4096))) {
              @Override
              protected void deallocate() {
                liveBufferCount.decrementAndGet();
              }
            };
        connection.sendShared(FrameType.STREAM_APPEND, EMPTY_HEADER, buffer);
        buffer.release();
      }
      if (loop.getRandom().nextInt(20) == 0) {
        connection.close();
        markEnded();
      }
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      assertThat(ended).isFalse();
      if (loop.getRandom().nextInt(100) == 0) {
        throw new MalformedDataException("the test rejects this frame");
      }
      sendOrClose();
    }

    @Override
    public void onClose(Failure failure) {
      markEnded();
    }

    private void markEnded() {
      assertThat(ended).isFalse();
      ended = true;
      openCount.decrementAndGet();
    }
  }
}
