package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revocation lists in the CA file, on loopback sockets. */
class RevocationTest {
  private static final String OPENED = "opened";
  private static final String NEW_CERTIFICATE =
      "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=%1$s"
          + " -keyout %1$s.key -out %1$s.pem";

  @TempDir private Path directory;
  private final List<Node> nodes = new ArrayList<>();
  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();

  @BeforeEach
  void createAuthority() throws Exception {
    runOpenSsl(String.format(NEW_CERTIFICATE, "ca"));
    Files.writeString(directory.resolve("index"), "");
    Files.writeString(
        directory.resolve("ca.cnf"), "[ca]\ndefault_ca=ca\ndatabase=index\ndefault_md=sha256\n");
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(node -> node.runtime.close());
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void reloadEndsAndRefusesOnlyTheConnectionsOfTheRevokedCertificate() throws Exception {
    assertRevocation(new Node("broker"), new Node("revoked"), "revoked", "is revoked");
  }

  @Test
  void revokedIntermediateOfTheFileEndsTheTrustInEverythingBelowIt() throws Exception {
    createIntermediate("upper", "ca");
    createIntermediate("lower", "upper");

    assertRevocation(new Node("broker"), new Node("revoked", "lower"), "upper", "not trusted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationEndsTheConnectionsFromBeforeARenewal(boolean connectsAfterRenewal)
      throws Exception {
    Node broker = new Node("broker");
    Node renewed = new Node("renewed");
    Events earlier = renewed.connectTo(broker);
    assertThat(earlier.takeEvent()).isEqualTo(OPENED);
    renewed.tls.replaceCertificates(new Node("renewed").tls);
    if (connectsAfterRenewal) {
      assertThat(renewed.connectTo(broker).takeEvent()).isEqualTo(OPENED);
    }

    revokeCertificate("renewed");
    broker.tls.replaceCertificates(createContext("broker"));

    assertThat(earlier.takeEvent()).startsWith("closed");
  }

  @Test
  void runningClientClosesItsConnectionToARevokedBroker() throws Exception {
    Node revoked = new Node("revoked");
    try (NettyRuntime client =
        new NettyRuntime(
            "client",
            fatalErrors::add,
            TlsContext.createForClient(directory.resolve("ca.pem")),
            ClientLimits.createDefault())) {
      EventLoop loop = client.createLoop("loop");
      Events events = new Events();
      Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONTROL).build();
      loop.execute(() -> client.getNetwork().connect(loop, revoked.address, hello, events));
      assertThat(events.takeEvent()).isEqualTo(OPENED);

      revokeCertificate("revoked");

      assertThat(events.takeEvent()).startsWith("closed");
    }
  }

  @Test
  @Timeout(60)
  void clientWithoutAConnectionReloadsItsCaFile() throws Exception {
    Node revoked = new Node("revoked");
    TlsContext tls = TlsContext.createForClient(directory.resolve("ca.pem"));
    CaFile initialCaFile = tls.getCaFile();
    try (NettyRuntime client =
        new NettyRuntime("client", fatalErrors::add, tls, ClientLimits.createDefault())) {
      EventLoop loop = client.createLoop("loop");

      revokeCertificate("revoked");
      while (Objects.equals(tls.getCaFile(), initialCaFile)) {
        Thread.sleep(10);
      }

      Events events = new Events();
      Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONTROL).build();
      loop.execute(() -> client.getNetwork().connect(loop, revoked.address, hello, events));
      assertThat(events.takeEvent()).contains("TLS_FAILED", "is revoked");
    }
  }

  @Test
  void reloadNeedsNoThreadOfTheCommonPool() throws Exception {
    Path caFile = directory.resolve("ca.pem");

    assertThat(waitForReload(new CaFileWatcher(caFile), /* failureCount= */ 0))
        .isNotInstanceOf(ForkJoinWorkerThread.class);
  }

  @Test
  void reloadContinuesAtTheThreadLimit() throws Exception {
    Executor threadStarter =
        poll -> {
          throw new OutOfMemoryError("unable to create native thread");
        };
    CaFileWatcher watcher = new CaFileWatcher(directory.resolve("ca.pem"), threadStarter);

    assertThat(waitForReload(watcher, /* failureCount= */ 0)).isNotNull();
  }

  @Test
  void failedReloadIsRepeated() throws Exception {
    CaFileWatcher watcher = new CaFileWatcher(directory.resolve("ca.pem"));

    assertThat(waitForReload(watcher, /* failureCount= */ 1)).isNotNull();
  }

  /** Changes the CA file, and returns the thread that installs it after so many failures. */
  private Thread waitForReload(CaFileWatcher watcher, int failureCount) throws Exception {
    createIntermediate("added", "ca");
    CompletableFuture<Thread> installation = new CompletableFuture<>();
    AtomicInteger attemptCount = new AtomicInteger();
    ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    try {
      watcher.watchOnLoop(
          loop,
          ca -> {
            if (attemptCount.getAndIncrement() < failureCount) {
              throw new IllegalArgumentException("cannot set up TLS");
            }
            installation.complete(Thread.currentThread());
          });
      return installation.get(60, TimeUnit.SECONDS);
    } finally {
      loop.shutdownNow();
    }
  }

  @Test
  void brokerWhoseOwnCertificateIsRefusedStillAppliesRevocations() throws Exception {
    Node broker = new Node("broker");
    Node revoked = new Node("revoked");
    Node other = new Node("other");
    Events inbound = revoked.connectTo(broker);
    assertThat(inbound.takeEvent()).isEqualTo(OPENED);
    revokeCertificate("revoked");
    Files.writeString(directory.resolve("broker.key"), "");

    assertThatThrownBy(
            () ->
                broker.tls.reloadFiles(
                    directory.resolve("broker.pem"),
                    directory.resolve("broker.key"),
                    directory.resolve("ca.pem"),
                    HostAndPort.parse("127.0.0.1:1")))
        .hasMessageContaining("PKCS#8");

    assertThat(inbound.takeEvent()).startsWith("closed");
    assertThat(revoked.connectTo(broker).takeEvent()).startsWith("closed");
    assertThat(broker.connectTo(revoked).takeEvent()).startsWith("closed");
    assertThat(other.connectTo(broker).takeEvent()).isEqualTo(OPENED);
  }

  private void assertRevocation(Node broker, Node revoked, String listedName, String expectedError)
      throws Exception {
    Node other = new Node("other");
    Events inbound = revoked.connectTo(broker);
    Events outbound = broker.connectTo(revoked);
    Events kept = other.connectTo(broker);
    for (Events events : List.of(inbound, outbound, kept)) {
      assertThat(events.takeEvent()).isEqualTo(OPENED);
    }

    revokeCertificate(listedName);
    broker.tls.replaceCertificates(createContext("broker"));

    assertThat(inbound.takeEvent()).startsWith("closed");
    assertThat(outbound.takeEvent()).startsWith("closed");
    assertThat(revoked.connectTo(broker).takeEvent()).startsWith("closed");
    assertThat(broker.connectTo(revoked).takeEvent()).contains("TLS_FAILED", expectedError);
    assertThat(broker.connectTo(other).takeEvent()).isEqualTo(OPENED);
    assertThat(kept.queue()).isEmpty();
    assertThatThrownBy(() -> createContext("revoked")).hasMessageContaining(expectedError);
  }

  @Test
  void incompleteListIsAnError() throws Exception {
    Path caFile = directory.resolve("ca.pem");
    Files.writeString(caFile, "-----BEGIN X509 CRL-----\nMIIB", StandardOpenOption.APPEND);

    assertThatThrownBy(() -> TlsContext.createForClient(caFile))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(caFile.toString());
  }

  @Test
  void commentedObjectsAreIgnored() throws Exception {
    Node broker = new Node("broker");
    Node revoked = new Node("revoked");
    Path caFile = directory.resolve("ca.pem");
    String caText = Files.readString(caFile);
    revokeCertificate("broker");
    String comment = Files.readString(caFile).replaceAll("(?m)^", "# ");
    Files.writeString(directory.resolve("index"), "");
    Files.writeString(caFile, "\ufeff" + (comment + caText).replace("\n", "\r\n"));

    assertRevocation(broker, revoked, "revoked", "is revoked");
  }

  @Test
  void listThatIsAppendedToACommentWithoutANewlineApplies() throws Exception {
    Path caFile = directory.resolve("ca.pem");
    Files.writeString(caFile, Files.readString(caFile) + "# no final newline");

    assertRevocation(new Node("broker"), new Node("revoked"), "revoked", "is revoked");
  }

  @Test
  void reformattedListBehindACommentWithoutANewlineIsNotIgnored() throws Exception {
    Path caFile = directory.resolve("ca.pem");
    String caText = Files.readString(caFile);
    new Node("broker");
    revokeCertificate("broker");
    String list = Files.readString(directory.resolve("crl"));

    for (String lineBreak : List.of(" \n", "\n  ")) {
      Files.writeString(caFile, caText + "# no final newline" + list.replace("\n", lineBreak));

      assertThatThrownBy(() -> createContext("broker"))
          .hasMessageMatching("(?s).*is (revoked|invalid).*");
    }
  }

  /** The list's next update is overdue, which must neither void it nor refuse other brokers. */
  private void revokeCertificate(String name) throws Exception {
    String command = "ca -config ca.cnf -cert ca.pem -keyfile ca.key ";
    runOpenSsl(command + "-revoke " + name + ".pem");
    runOpenSsl(
        command + "-gencrl -crl_lastupdate 200101000000Z -crl_nextupdate 200102000000Z -out crl");
    appendToCaFile("crl");
  }

  private void createIntermediate(String name, String issuerName) throws Exception {
    runOpenSsl(String.format(NEW_CERTIFICATE + " -CA %2$s.pem -CAkey %2$s.key", name, issuerName));
    appendToCaFile(name + ".pem");
  }

  private void appendToCaFile(String fileName) throws IOException {
    Files.write(
        directory.resolve("ca.pem"),
        Files.readAllBytes(directory.resolve(fileName)),
        StandardOpenOption.APPEND);
  }

  private TlsContext createContext(String name) {
    return TlsContext.createForBroker(
        directory.resolve(name + ".pem"),
        directory.resolve(name + ".key"),
        directory.resolve("ca.pem"),
        HostAndPort.parse("127.0.0.1:1"));
  }

  private void runOpenSsl(String arguments) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(("openssl " + arguments).split(" ", -1));
    assertThat(builder.directory(directory.toFile()).start().waitFor()).as(arguments).isZero();
  }

  private final class Node {
    private final TlsContext tls;
    private final NettyRuntime runtime;
    private final EventLoop loop;
    private final String address;

    Node(String name) throws Exception {
      this(name, "ca");
    }

    Node(String name, String issuerName) throws Exception {
      runOpenSsl(
          String.format(NEW_CERTIFICATE + " -CA %2$s.pem -CAkey %2$s.key", name, issuerName)
              + " -addext subjectAltName=IP:127.0.0.1");
      tls = createContext(name);
      runtime = new NettyRuntime(name, fatalErrors::add, tls, ClientLimits.createDefault());
      loop = runtime.createLoop("loop");
      try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        address = "127.0.0.1:" + probe.getLocalPort();
      }
      runtime
          .getNetwork()
          .listen(address, hello -> new Network.Accept(loop, connection -> new Events()));
      nodes.add(this);
    }

    Events connectTo(Node target) {
      Events events = new Events();
      Hello hello = Hello.newBuilder().setKind(ConnectionKind.PEER_TRANSFER).build();
      loop.execute(() -> runtime.getNetwork().connect(loop, target.address, hello, events));
      return events;
    }
  }

  private record Events(BlockingQueue<String> queue) implements ConnectionHandler {
    Events() {
      this(new LinkedBlockingQueue<>());
    }

    String takeEvent() throws InterruptedException {
      return String.valueOf(queue.poll(30, TimeUnit.SECONDS));
    }

    @Override
    public void onOpen() {
      queue.add(OPENED);
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {}

    @Override
    public void onClose(Failure failure) {
      queue.add("closed: " + failure);
    }
  }
}
