package io.rangelog.runtime.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.rangelog.runtime.HostAndPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * The TLS 1.3 identity and trust of one process, from PEM files. The connecting side always
 * verifies the host name. It uses BoringSSL if netty-tcnative is on the class path. Thread-safe.
 */
public final class TlsContext {
  private static final String PROTOCOL = "TLSv1.3";
  private static final int HANDSHAKE_ROUND_TRIP_COUNT = 3;

  /** A resumed session skips the check of the certificate, which would hide its expiry. */
  private static final long SESSION_TIMEOUT_SECONDS = 1;

  private record Contexts(
      SslContext connecting, @Nullable SslContext listening, @Nullable CaFile ca) {}

  private volatile Contexts contexts;

  private final Map<Channel, List<Certificate>> peerChainsByChannel = new ConcurrentHashMap<>();

  /** Null for a client, which is anonymous itself. */
  private final @Nullable TlsContext anonymousContext;

  /** Null unless this is a client with a CA file. */
  private final @Nullable CaFileWatcher caWatcher;

  private TlsContext(
      Contexts contexts, @Nullable TlsContext anonymousContext, @Nullable CaFileWatcher caWatcher) {
    this.caWatcher = caWatcher;
    this.contexts = contexts;
    this.anonymousContext = anonymousContext;
  }

  /**
   * Creates a context that only connects. It reloads {@code caFile} seconds after a change.
   *
   * @param caFile the trusted certificates, or null for those of the JDK
   * @throws IllegalArgumentException if the file is unreadable or invalid
   */
  public static TlsContext createForClient(@Nullable Path caFile) {
    CaFileWatcher watcher = caFile == null ? null : new CaFileWatcher(caFile);
    return createAnonymous(caFile == null ? null : readCaFile(caFile), watcher);
  }

  private static TlsContext createAnonymous(@Nullable CaFile ca, @Nullable CaFileWatcher watcher) {
    return new TlsContext(
        new Contexts(buildContext(SslContextBuilder.forClient(), ca), null, ca), null, watcher);
  }

  private static CaFile readCaFile(Path file) {
    requireReadable(file);
    return new CaFile(file);
  }

  /**
   * Creates a context that presents the certificate both when it listens and when it connects.
   *
   * @throws IllegalArgumentException if a file is unreadable or invalid, or if another broker with
   *     {@code caFile} would refuse the certificate at {@code advertisedAddress}
   */
  public static TlsContext createForBroker(
      Path certificateFile, Path keyFile, Path caFile, HostAndPort advertisedAddress) {
    requireReadable(certificateFile);
    requireReadable(keyFile);
    SslContextBuilder connecting;
    try {
      connecting =
          SslContextBuilder.forClient().keyManager(certificateFile.toFile(), keyFile.toFile());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          e.getMessage() + "; both files must be PEM, and the key unencrypted PKCS#8", e);
    }
    SslContextBuilder listening =
        SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
            .clientAuth(ClientAuth.OPTIONAL);
    CaFile ca = readCaFile(caFile);
    TlsContext context =
        new TlsContext(
            new Contexts(buildContext(connecting, ca), buildContext(listening, ca), ca),
            createAnonymous(ca, /* watcher= */ null),
            /* caWatcher= */ null);
    try {
      context.runHandshakeInMemory(advertisedAddress);
    } catch (DecoderException e) {
      throw new IllegalArgumentException(
          String.format(
              "certificate %s with key %s and CA %s is not valid for %s: %s",
              certificateFile, keyFile, caFile, advertisedAddress.host(), describeError(e)),
          e);
    }
    return context;
  }

  /**
   * Replaces a broker's certificates with those of {@link #createForBroker}. If that throws, a
   * valid {@code caFile} still revokes peers, so that a broker whose own certificate has expired or
   * is revoked does not keep trusting them.
   */
  public void reloadFiles(
      Path certificateFile, Path keyFile, Path caFile, HostAndPort advertisedAddress) {
    try {
      replaceCertificates(createForBroker(certificateFile, keyFile, caFile, advertisedAddress));
    } catch (IllegalArgumentException e) {
      CaFile ca = readCaFile(caFile);
      replaceCertificates(copyWithRevocations(ca));
      throw e;
    }
  }

  /** The result completes the same handshakes, and then closes those that {@code ca} revokes. */
  private TlsContext copyWithRevocations(CaFile ca) {
    Contexts current = contexts;
    return new TlsContext(
        new Contexts(current.connecting(), current.listening(), ca),
        anonymousContext == null ? null : anonymousContext.copyWithRevocations(ca),
        /* caWatcher= */ null);
  }

  /**
   * Makes new connections use the certificates of {@code source}. Open ones continue, unless their
   * peer may be revoked now.
   */
  public void replaceCertificates(TlsContext source) {
    CaFile previousCa = contexts.ca();
    contexts = source.contexts;
    CaFile ca = source.contexts.ca();
    if (ca != null && previousCa != null) {
      closeRenewedPeers(previousCa, ca);
    }
    peerChainsByChannel.forEach(this::closeIfRevoked);
    if (anonymousContext != null) {
      anonymousContext.replaceCertificates(source.getAnonymousContext());
    }
  }

  /**
   * A connection keeps the certificate of its handshake, which its peer may have renewed since. So
   * each connection with the subject of a revoked certificate must repeat its handshake. A
   * revocation list has no subjects, so that applies to all if no connection has the certificate.
   */
  private void closeRenewedPeers(CaFile previousCa, CaFile ca) {
    Map<Channel, List<Certificate>> chainsByChannel = Map.copyOf(peerChainsByChannel);
    List<X509Certificate> certificates =
        chainsByChannel.values().stream()
            .flatMap(List::stream)
            .map(X509Certificate.class::cast)
            .distinct()
            .toList();
    boolean closesAll = ca.revokesUnknownCertificate(previousCa, certificates.stream());
    Set<X500Principal> revokedSubjects =
        certificates.stream()
            .filter(ca::isRevoked)
            .map(X509Certificate::getSubjectX500Principal)
            .collect(Collectors.toSet());
    chainsByChannel.forEach(
        (channel, chain) -> {
          X500Principal subject = ((X509Certificate) chain.get(0)).getSubjectX500Principal();
          if (closesAll || revokedSubjects.contains(subject)) {
            closeChannel(channel);
          }
        });
  }

  /** Closes {@code channel} as soon as the certificate that its peer presents is revoked. */
  void watchForRevocation(Channel channel, SslHandler handler) {
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              List<Certificate> chain = handshake.isSuccess() ? getPeerChain(handler) : List.of();
              if (!chain.isEmpty()) {
                peerChainsByChannel.put(channel, chain);
                channel.closeFuture().addListener(ignored -> peerChainsByChannel.remove(channel));
                // The handshake may have begun before the last reload.
                closeIfRevoked(channel, chain);
              }
            });
  }

  private void closeIfRevoked(Channel channel, List<Certificate> chain) {
    CaFile ca = contexts.ca();
    if (ca != null && chain.stream().anyMatch(ca::isRevoked)) {
      closeChannel(channel);
    }
  }

  /** Returns a context that presents no certificate, and always trusts what this one does. */
  public TlsContext getAnonymousContext() {
    return Objects.requireNonNullElse(anonymousContext, this);
  }

  /** Creates the first handler of an accepted channel, which asks for no certificate. */
  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    SslHandler handler = getListeningContext().newHandler(allocator);
    handler.engine().setWantClientAuth(false);
    return handler;
  }

  SslContext getListeningContext() {
    return Objects.requireNonNull(contexts.listening(), "a client's TLS context cannot listen");
  }

  void addConnectingHandler(Channel channel, HostAndPort target) {
    SslHandler handler = createConnectingHandler(channel.alloc(), target);
    channel.pipeline().addLast(handler);
    watchForRevocation(channel, handler);
  }

  @Nullable CaFile getCaFile() {
    return contexts.ca();
  }

  /** Keeps a client's CA file current until {@code loop} stops, also without a connection. */
  void watchCaFile(NettyLoop loop) {
    if (caWatcher != null) {
      caWatcher.watchOnLoop(
          loop.getExecutor(), ca -> replaceCertificates(createAnonymous(ca, /* watcher= */ null)));
    }
  }

  private SslHandler createConnectingHandler(ByteBufAllocator allocator, HostAndPort target) {
    return contexts.connecting().newHandler(allocator, target.host(), target.port());
  }

  /**
   * A handshake with an untrusted certificate fails, but a resumed one does not check it again, so
   * it may have expired since.
   */
  static boolean hasPeerCertificate(SslHandler handler) {
    List<Certificate> chain = getPeerChain(handler);
    // A full handshake ignores the expiry of a trusted, self-signed certificate too.
    return !chain.isEmpty()
        && chain.get(0) instanceof X509Certificate certificate
        && (certificate.getNotAfter().toInstant().isAfter(Instant.now())
            || certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal()));
  }

  private static List<Certificate> getPeerChain(SslHandler handler) {
    try {
      return List.of(handler.engine().getSession().getPeerCertificates());
    } catch (SSLPeerUnverifiedException e) {
      return List.of();
    }
  }

  /** Closes without close_notify, whose write would keep the buffers of a stalled peer alive. */
  static void closeChannel(Channel channel) {
    var tlsHandlerContext = channel.pipeline().context(SslHandler.class);
    var unused = tlsHandlerContext == null ? channel.close() : tlsHandlerContext.close();
  }

  /** Returns the most specific message: BoringSSL's own says only that the handshake failed. */
  static String describeError(Throwable error) {
    Throwable cause = error;
    boolean isUntrusted = false;
    while (cause.getCause() != null) {
      cause = cause.getCause();
      isUntrusted |= cause instanceof CertificateException;
    }
    return (isUntrusted ? "the certificate is not trusted: " : "") + cause.getMessage();
  }

  private void runHandshakeInMemory(HostAndPort address) {
    ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
    EmbeddedChannel server = new EmbeddedChannel(getListeningContext().newHandler(allocator));
    EmbeddedChannel client = new EmbeddedChannel(createConnectingHandler(allocator, address));
    try {
      for (int i = 0; i < HANDSHAKE_ROUND_TRIP_COUNT; i++) {
        transferOutput(client, server);
        transferOutput(server, client);
      }
    } finally {
      for (EmbeddedChannel channel : new EmbeddedChannel[] {client, server}) {
        closeChannel(channel);
        channel.releaseOutbound();
      }
    }
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    Object message;
    while ((message = source.readOutbound()) != null) {
      target.writeInbound(message);
    }
  }

  private static SslContext buildContext(SslContextBuilder builder, @Nullable CaFile ca) {
    if (ca != null) {
      builder.trustManager(ca.getTrust());
    }
    boolean hasBoringSsl = Transport.isNativeAccessEnabled() && OpenSsl.isAvailable();
    try {
      return builder
          .sslProvider(hasBoringSsl ? SslProvider.OPENSSL : SslProvider.JDK)
          .protocols(PROTOCOL)
          .sessionTimeout(SESSION_TIMEOUT_SECONDS)
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot set up TLS: " + describeError(e), e);
    }
  }

  private static void requireReadable(Path file) {
    if (!Files.isReadable(file)) {
      throw new IllegalArgumentException("TLS file " + file + " is missing or not readable");
    }
  }
}
