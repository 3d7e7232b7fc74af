package io.rangelog.cli.broker;

import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.gateway.Gateway;
import io.rangelog.gateway.GatewayLimits;
import io.rangelog.gateway.http.OriginPolicy;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.netty.SocketBudget;
import io.rangelog.runtime.netty.TlsContext;
import io.rangelog.server.HttpListener;
import io.rangelog.server.LocalClients;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The HTTP options of {@code broker run}. */
final class HttpOptions {
  private static final int DEFAULT_PORT_OFFSET = 1000;
  private static final String ANY_PORT_SUFFIX = ":0";

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT|off",
      description =
          "Address of the HTTP API and the console. Port 0 selects a free one (default: the listen"
              + " address with its port + 1000, or a free port if that is in use).")
  private @Nullable String listenAddress;

  @Option(
      names = "--http-url-file",
      paramLabel = "FILE",
      description =
          "Receives the URL. With port 0, a restart keeps the port in it if that is free.")
  private @Nullable Path urlFile;

  @Option(
      names = "--http-allow-hosts",
      paramLabel = "NAME",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Further host names by which HTTP requests may address this broker.")
  private List<String> allowedHosts = List.of();

  // It lets web pages call the API. It is off because a page acts with its visitor's access to the
  // broker, so turn it on only for origins that you control (journal/switches.md).
  @Option(
      names = "--http-allow-origins",
      paramLabel = "ORIGIN",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Origins, such as https://app.example, whose web pages may call the HTTP API.")
  private List<String> allowedOrigins = List.of();

  private interface Binder {
    Gateway bindPort(int port) throws IOException;
  }

  /** Binds the HTTP address, and returns empty if HTTP is off. */
  Optional<HttpListener> openListener(
      ClusterConfig cluster,
      SecurityOptions security,
      @Nullable TlsContext tls,
      MemoryBudgets memory,
      LocalClients clients)
      throws IOException {
    if ("off".equals(listenAddress)) {
      if (urlFile != null) {
        Files.deleteIfExists(urlFile);
      }
      return Optional.empty();
    }
    HostAndPort nativeAddress = HostAndPort.parse(cluster.listenAddress());
    boolean usesAnyPort = listenAddress != null && listenAddress.endsWith(ANY_PORT_SUFFIX);
    // HostAndPort has no port 0, so the native port stands in for it.
    HostAndPort address =
        listenAddress == null
            ? nativeAddress
            : HostAndPort.parse(
                listenAddress.replaceFirst(ANY_PORT_SUFFIX + "$", ":" + nativeAddress.port()));
    security.requireProtection(address.toString());
    String advertisedHost = HostAndPort.parse(cluster.advertisedAddress()).host();
    List<String> hosts = new ArrayList<>(allowedHosts);
    hosts.addAll(List.of(address.host(), advertisedHost));
    OriginPolicy originPolicy = new OriginPolicy(hosts, allowedOrigins, tls != null);
    Binder binder =
        port ->
            new Gateway(
                new InetSocketAddress(address.host(), port),
                tls,
                originPolicy,
                GatewayLimits.createWithin(memory, SocketBudget.PROCESS.getMaxSocketCount()),
                clients::createConfig);
    Gateway gateway;
    if (listenAddress == null) {
      gateway = bindPreferredPort(binder, nativeAddress.port() + DEFAULT_PORT_OFFSET);
    } else {
      gateway =
          usesAnyPort
              ? bindPreferredPort(binder, readPreviousPort())
              : binder.bindPort(address.port());
    }
    boolean isWildcard = new InetSocketAddress(address.host(), 0).getAddress().isAnyLocalAddress();
    String url =
        (tls == null ? "http://" : "https://")
            + new HostAndPort(isWildcard ? advertisedHost : address.host(), gateway.getPort());
    if (urlFile != null) {
      Files.writeString(urlFile, url + "\n");
    }
    return Optional.of(new HttpListener(gateway, url));
  }

  /** A port that the operator did not choose must not keep the broker from starting. */
  private static Gateway bindPreferredPort(Binder binder, int port) throws IOException {
    try {
      return binder.bindPort(port);
    } catch (IOException | IllegalArgumentException e) {
      Gateway gateway = binder.bindPort(0);
      LoggerFactory.getLogger(HttpOptions.class)
          .warn("HTTP uses port {} instead of {}: {}", gateway.getPort(), port, e.getMessage());
      return gateway;
    }
  }

  private int readPreviousPort() throws IOException {
    try {
      return urlFile == null
          ? 0
          : Math.max(0, URI.create(Files.readString(urlFile).strip()).getPort());
    } catch (NoSuchFileException | IllegalArgumentException e) {
      return 0;
    }
  }
}
