package io.rangelog.cli.broker;

import io.rangelog.cli.common.CommandException;
import io.rangelog.client.ErrorCode;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.TlsContext;
import io.rangelog.server.FileWatcher;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateNotYetValidException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The TLS, token and client limit options of {@code broker run}. */
final class SecurityOptions {
  private static final ClientLimits DEFAULT_LIMITS = ClientLimits.createDefault();

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "PEM certificate chain for the advertised host. Turns on TLS.")
  private @Nullable Path certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PEM key, in PKCS #8.")
  private @Nullable Path keyFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "PEM certificates. Whoever has a certificate from them counts as a broker.")
  private @Nullable Path caFile;

  @Option(
      names = "--tokens-file",
      paramLabel = "FILE",
      description = "Hashes and rights of the client tokens. Requires TLS.")
  private @Nullable Path tokensFile;

  // It spares a trial its certificates and tokens. It is off because every host can then read and
  // change everything, so turn it on only in an isolated network (journal/switches.md).
  // Without a fallback value, the flag would invert "insecure = true" of the --config file.
  @Option(
      names = "--insecure",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description = "Allow listening beyond loopback without TLS or without tokens.")
  private boolean insecure;

  @Option(
      names = "--max-client-handshakes",
      paramLabel = "N",
      description = "Unauthenticated connections from one address (default: 4096).")
  private int maxHandshakeCount = DEFAULT_LIMITS.maxHandshakeCount();

  @Option(
      names = "--max-client-connections",
      paramLabel = "N",
      description = "Connections of one token name or, without tokens, address (default: 16384).")
  private int maxConnectionCount = DEFAULT_LIMITS.maxConnectionCount();

  @Option(
      names = "--max-client-buffered-bytes",
      paramLabel = "N",
      description =
          "Incomplete requests and unread responses of one client (default: 128 MiB with the default heap).")
  private @Nullable Long maxBufferedBytes;

  private @Nullable FileWatcher tlsWatcher;

  /** Throws unless {@code listenAddress} is loopback, secured, or allowed by {@code --insecure}. */
  void requireProtection(String listenAddress) {
    HostAndPort address = HostAndPort.parse(listenAddress);
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      // Not an invalid configuration: name resolution may work after a restart.
      throw new UncheckedIOException(
          "cannot listen on " + address + ": unknown host",
          new UnknownHostException(address.host()));
    }
    if (!(requiresTokens() || insecure || resolved.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "listening on "
              + address.host()
              + ", beyond loopback, requires --tls-cert, --tls-key, --tls-ca and --tokens-file."
              + " On a trusted network, pass --insecure instead");
    }
  }

  boolean requiresTokens() {
    return tokensFile != null;
  }

  /** Returns the CA file, or null without TLS. */
  @Nullable Path getCaFile() {
    return caFile;
  }

  /** All clients together buffer twice as much as one, in the memory that the tail cache leaves. */
  ClientLimits createLimits(MemoryBudgets memory, long tailCacheBytes) {
    long bufferedBytes =
        Objects.requireNonNullElse(
            maxBufferedBytes, memory.computeClientBufferBytes(tailCacheBytes));
    long maximumBytes = memory.computeMaxClientBufferBytes(tailCacheBytes);
    if (bufferedBytes > maximumBytes) {
      throw new IllegalArgumentException(
          "max-client-buffered-bytes must be at most %d beside a tail cache of %d bytes, but is %d: %s"
              .formatted(maximumBytes, tailCacheBytes, bufferedBytes, memory.describeSizes()));
    }
    return new ClientLimits(maxHandshakeCount, maxConnectionCount, bufferedBytes, memory);
  }

  /** Returns null without TLS. The context follows later changes of its files. */
  @Nullable TlsContext loadTls(String advertisedAddress) {
    if (Stream.of(certificateFile, keyFile, caFile, tokensFile).allMatch(Objects::isNull)) {
      return null;
    }
    Path certificate = requireTlsOption("--tls-cert", certificateFile);
    Path key = requireTlsOption("--tls-key", keyFile);
    Path ca = requireTlsOption("--tls-ca", caFile);
    if (tokensFile != null && !Files.isReadable(tokensFile)) {
      throw new IllegalArgumentException("cannot read the tokens file " + tokensFile);
    }
    HostAndPort address = HostAndPort.parse(advertisedAddress);
    TlsContext tls;
    try {
      tls = TlsContext.createForBroker(certificate, key, ca, address);
    } catch (IllegalArgumentException e) {
      // The clock may not be synchronized yet, so the exit code must allow a restart.
      if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
          .anyMatch(CertificateNotYetValidException.class::isInstance)) {
        throw new CommandException(ErrorCode.TLS_FAILED.name(), e);
      }
      throw e;
    }
    tlsWatcher =
        FileWatcher.startWatching(
            List.of(certificate, key, ca), () -> tls.reloadFiles(certificate, key, ca, address));
    return tls;
  }

  /** Returns null unless {@link #loadTls} has returned a context. */
  @Nullable FileWatcher getTlsWatcher() {
    return tlsWatcher;
  }

  @Nullable Path getTokensFile() {
    return tokensFile;
  }

  private static Path requireTlsOption(String name, @Nullable Path file) {
    if (file == null) {
      throw new IllegalArgumentException(
          name + " is missing: TLS and --tokens-file require --tls-cert, --tls-key and --tls-ca");
    }
    return file;
  }
}
