package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs an echo server on loopback, on each transport of this platform. */
@ParameterizedClass
@MethodSource("listTransports")
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyRuntimeTest {
  private static final Hello HELLO =
      Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONTROL).build();
  private static final Hello PEER_HELLO =
      Hello.newBuilder().setKind(ConnectionKind.PEER_TRANSFER).build();
  private static final Failure REFUSAL =
      Failure.newBuilder().setCode(StatusCode.WRONG_CLUSTER).setMessage("refused").build();

  @Parameter Transport transport;
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> serverConnections = new LinkedBlockingQueue<>();
  private final BlockingQueue<Failure> serverFailures = new LinkedBlockingQueue<>();
  private final Semaphore serverPartialReads = new Semaphore(0);
  private NettyRuntime runtime;
  private EventLoop clientLoop;
  private EventLoop serverLoop;
  private int port;

  static List<Transport> listTransports() {
    return Transport.selectBest() == Transport.EPOLL
        ? List.of(Transport.values())
        : List.of(Transport.NIO);
  }

  @BeforeEach
  void startServer() throws IOException {
    runtime = new NettyRuntime("test", fatalErrors::add, transport, Duration.ofSeconds(30));
    clientLoop = runtime.createLoop("client");
    serverLoop = runtime.createLoop("server");
    port = findFreePort();
    runtime
        .getNetwork()
        .listen(
            "127.0.0.1:" + port,
            hello ->
                hello.getKind() == HELLO.getKind() || hello.getKind() == PEER_HELLO.getKind()
                    ? new Network.Accept(serverLoop, EchoHandler::new)
                    : new Network.Refuse(REFUSAL));
  }

  @AfterEach
  void stopServer() {
    runtime.close();
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFramesOfAllSizesInOrder(boolean isPeer) throws Exception {
    int maxBytes = isPeer ? Limits.MAX_FRAME_BYTES : ClientLimits.MAX_REQUEST_BYTES;
    Random random = new Random(1);
    List<byte[]> payloads = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      byte[] payload = new byte[i == 250 ? maxBytes : random.nextInt(1 << random.nextInt(19))];
      random.nextBytes(payload);
      payloads.add(payload);
    }
    Client client = new Client("localhost:" + port, isPeer ? PEER_HELLO : HELLO);
    clientLoop.execute(() -> payloads.forEach(p -> client.connection.send(FrameType.PRODUCE, p)));
    for (byte[] expected : payloads) {
      assertThat(Arrays.equals(client.payloads.take(), expected)).isTrue();
    }
    assertThat(callOnLoop(clientLoop, client.connection::getQueuedBytes)).isZero();
  }

  @Test
  void servesManyConcurrentConnections() throws Exception {
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Client client = new Client("127.0.0.1:" + port, HELLO);
      client.send(FrameType.PRODUCE, new byte[i]);
      clients.add(client);
    }
    for (int i = 0; i < clients.size(); i++) {
      assertThat(clients.get(i).payloads.take()).hasSize(i);
    }
  }

  @Test
  void disabledReadsKeepBytesQueuedAtTheSender() throws Exception {
    Client client = new Client("127.0.0.1:" + port, HELLO);
    Connection serverSide = serverConnections.take();
    serverLoop.execute(() -> serverSide.setReadEnabled(false));
    callOnLoop(serverLoop, () -> true);
    for (int i = 0; i < 64; i++) {
      client.send(FrameType.PRODUCE, new byte[1 << 20]);
    }
    assertEchoWorks();
    assertThat(callOnLoop(clientLoop, client.connection::getQueuedBytes)).isGreaterThan(1 << 20);
    assertThat(client.payloads).isEmpty();
    serverLoop.execute(() -> serverSide.setReadEnabled(true));
    for (int i = 0; i < 64; i++) {
      assertThat(client.payloads.take().length).isEqualTo(1 << 20);
    }
  }

  @Test
  void passesRefusalToTheConnectingSide() throws Exception {
    Hello peerHello = Hello.newBuilder().setKind(ConnectionKind.PEER_CONTROL).build();
    assertThat(new Client("127.0.0.1:" + port, peerHello).failures.take()).isEqualTo(REFUSAL);
  }

  @Test
  void reportsConnectFailures() throws Exception {
    assertThat(new Client("127.0.0.1:" + findFreePort(), HELLO).failures.take().getCode())
        .isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(new Client("missing-port", HELLO).failures.take().getCode())
        .isEqualTo(StatusCode.INVALID_ARGUMENT);
  }

  @Test
  void closeNotifiesOnlyThePeer() throws Exception {
    Client client = new Client("127.0.0.1:" + port, HELLO);
    client.send(FrameType.PRODUCE, new byte[1]);
    client.payloads.take();
    clientLoop.execute(client.connection::close);
    assertThat(serverFailures.take().getCode()).isEqualTo(StatusCode.UNAVAILABLE);
    assertEchoWorks();
    assertThat(client.failures).isEmpty();
  }

  @Test
  void refusesUnsupportedVersion() throws Exception {
    byte[] hello = HELLO.toBuilder().setMinVersion(7).setMaxVersion(9).build().toByteArray();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(encodeMagicAndHeader(hello.length, FrameType.HELLO));
      socket.getOutputStream().write(hello);
      assertThat(readResponse(socket).getFailure().getCode())
          .isEqualTo(StatusCode.UNSUPPORTED_VERSION);
    }
  }

  @Test
  void invalidHandshakeClosesOnlyItsConnection() throws Exception {
    for (byte[] input :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8),
            encodeMagicAndHeader(Handshake.MAX_PAYLOAD_BYTES + 1, FrameType.HELLO),
            encodeMagicAndHeader(0, FrameType.PRODUCE))) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write(input);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    assertEchoWorks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invalidFrameClosesOnlyItsConnection(boolean isPeer) throws Exception {
    int maxBytes = isPeer ? Limits.MAX_FRAME_BYTES : ClientLimits.MAX_REQUEST_BYTES;
    for (byte[] input :
        List.of(
            encodeHeader(maxBytes + 1, FrameType.PRODUCE.getCode()),
            encodeHeader(-1, FrameType.PRODUCE.getCode()),
            encodeHeader(0, 255),
            encodeHeader(0, FrameType.HELLO.getCode()),
            encodeHeader(0, FrameType.CREDIT.getCode()))) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket
            .getOutputStream()
            .write(ByteBufUtil.getBytes(Handshake.encodeHello(isPeer ? PEER_HELLO : HELLO)));
        assertThat(readResponse(socket).getVersion()).isEqualTo(WireVersion.CURRENT);
        socket.getOutputStream().write(input);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        assertThat(serverFailures.take().getMessage()).contains("malformed frame");
      }
    }
    assertEchoWorks();
  }

  @Test
  void reportsEachReadThatCompletesNoFrame() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(Handshake.encodeHello(HELLO)));
      readResponse(socket);
      socket.getOutputStream().write(encodeHeader(2, FrameType.PRODUCE.getCode()));
      serverPartialReads.acquire();
      socket.getOutputStream().write(1);
      serverPartialReads.acquire();
      socket.getOutputStream().write(2);
      assertThat(socket.getInputStream().readNBytes(7)).endsWith(1, 2);
      assertThat(callOnLoop(serverLoop, serverPartialReads::availablePermits)).isZero();
    }
  }

  @Test
  void handshakeTimesOutOnBothSides() throws Exception {
    try (NettyRuntime shortTimeoutRuntime =
            new NettyRuntime("timeout", fatalErrors::add, transport, Duration.ofMillis(50));
        ServerSocket silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int listenPort = findFreePort();
      Network network = shortTimeoutRuntime.getNetwork();
      network.listen("127.0.0.1:" + listenPort, hello -> new Network.Refuse(REFUSAL));
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listenPort)) {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
      Client client = new Client(network, "127.0.0.1:" + silentServer.getLocalPort(), HELLO);
      assertThat(client.failures.take().getMessage()).contains("no handshake within 50 ms");
    }
  }

  @Test
  void listenFailsOnBoundPort() {
    assertThatThrownBy(
            () ->
                runtime
                    .getNetwork()
                    .listen("127.0.0.1:" + port, hello -> new Network.Refuse(REFUSAL)))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("cannot listen on 127.0.0.1:" + port);
  }

  @Test
  void exceptionsOfTasksTimersAndHandlersAreFatal() throws Exception {
    Runnable failingTask =
        () -> {
          throw new IllegalStateException("planted");
        };
    clientLoop.execute(failingTask);
    clientLoop.execute(() -> clientLoop.schedule(1, failingTask));
    new Client("127.0.0.1:" + port, HELLO).send(FrameType.REDIRECT, new byte[0]);
    for (int i = 0; i < 3; i++) {
      assertThat(fatalErrors.take()).hasMessage("planted");
    }
  }

  @Test
  void timersRunInDeadlineOrderUnlessCancelled() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    clientLoop.execute(
        () -> {
          clientLoop.schedule(100_000, () -> events.add("first timer"));
          clientLoop.schedule(200_000, () -> events.add("cancelled timer")).cancel();
          clientLoop.schedule(300_000, () -> events.add("second timer"));
          events.add("task");
        });
    assertThat(List.of(events.take(), events.take(), events.take()))
        .containsExactly("task", "first timer", "second timer");
  }

  @Test
  void taskThatRequeuesItselfDoesNotBlockIoOrClose() throws Exception {
    serverLoop.execute(this::requeueForever);
    assertEchoWorks();
  }

  private void requeueForever() {
    serverLoop.execute(this::requeueForever);
  }

  private void assertEchoWorks() throws InterruptedException {
    Client client = new Client("127.0.0.1:" + port, HELLO);
    client.send(FrameType.PRODUCE, new byte[] {42});
    assertThat(client.payloads.take()).containsExactly(42);
  }

  private static HelloResponse readResponse(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    assertThat(input.readInt()).isEqualTo(Handshake.MAGIC);
    int length = input.readInt();
    assertThat(input.read()).isEqualTo(FrameType.HELLO_RESPONSE.getCode());
    return HelloResponse.parseFrom(input.readNBytes(length));
  }

  private static byte[] encodeHeader(int length, int typeCode) {
    return ByteBuffer.allocate(5).putInt(length).put((byte) typeCode).array();
  }

  private static byte[] encodeMagicAndHeader(int length, FrameType type) {
    return ByteBuffer.allocate(9)
        .putInt(Handshake.MAGIC)
        .put(encodeHeader(length, type.getCode()))
        .array();
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private static <T> T callOnLoop(EventLoop loop, Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, loop::execute).join();
  }

  /** Echoes frames, except that CREDIT is malformed and REDIRECT violates an invariant. */
  private final class EchoHandler implements ConnectionHandler {
    private final Connection connection;

    EchoHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onOpen() {
      serverConnections.add(connection);
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      assertThat(Thread.currentThread().getName()).isEqualTo("test-server");
      switch (type) {
        case CREDIT -> throw new MalformedDataException("planted");
        case REDIRECT -> throw new IllegalStateException("planted");
        default -> connection.send(type, payload);
      }
    }

    @Override
    public void onPartialFrame() {
      serverPartialReads.release();
    }

    @Override
    public void onClose(Failure failure) {
      serverFailures.add(failure);
    }
  }

  private final class Client implements ConnectionHandler {
    final BlockingQueue<byte[]> payloads = new LinkedBlockingQueue<>();
    final BlockingQueue<Failure> failures = new LinkedBlockingQueue<>();
    final Connection connection;

    Client(String address, Hello hello) {
      this(runtime.getNetwork(), address, hello);
    }

    Client(Network network, String address, Hello hello) {
      connection = callOnLoop(clientLoop, () -> network.connect(clientLoop, address, hello, this));
    }

    void send(FrameType type, byte[] payload) {
      clientLoop.execute(() -> connection.send(type, payload));
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      payloads.add(payload);
    }

    @Override
    public void onClose(Failure failure) {
      failures.add(failure);
    }
  }
}
