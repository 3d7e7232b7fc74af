package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.gateway.Gateway;
import io.rangelog.gateway.GatewayLimits;
import io.rangelog.gateway.http.OriginPolicy;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.runtime.netty.TlsContext;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gateway's clients trust what their broker has loaded, and never read the CA file. */
class GatewayTrustTest {
  @TempDir private Path directory;

  @Test
  void clientsFollowTheReloadedCertificatesOfTheBroker() throws Exception {
    LocalCredentials current = createCredentials("current");
    TlsContext tls = createContext(createCredentials("previous"));
    String peerAddress;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      peerAddress = "127.0.0.1:" + probe.getLocalPort();
    }
    ClientSecurity security = ClientSecurity.createTls(directory.resolve("missing.pem"));
    try (NettyRuntime peer =
            new NettyRuntime(
                "peer", Assertions::fail, createContext(current), ClientLimits.createDefault());
        Gateway gateway =
            new Gateway(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                tls,
                new OriginPolicy(List.of(), List.of(), /* usesTls= */ true),
                GatewayLimits.createWithin(MemoryBudgets.createDefault(), /* socketCount= */ 1000),
                _ -> ClientConfig.createBuilder(peerAddress).setSecurity(security));
        HttpClient http = HttpClient.newBuilder().sslContext(createTrust(current)).build()) {
      // Only a client that trusts the peer receives this refusal.
      Failure refusal = Failure.newBuilder().setCode(StatusCode.UNAUTHENTICATED).build();
      peer.getNetwork().listen(peerAddress, _ -> new Network.Refuse(refusal));
      gateway.start(List.of());

      tls.replaceCertificates(createContext(current));

      HttpCaller caller = new HttpCaller(http, "https://127.0.0.1:" + gateway.getPort(), "");
      assertThat(caller.sendGet("/v1/topics").formatError()).isEqualTo("401 UNAUTHENTICATED");
    }
  }

  private LocalCredentials createCredentials(String name) throws Exception {
    LocalCredentials credentials =
        new LocalCredentials(Files.createDirectory(directory.resolve(name)));
    credentials.createFiles();
    return credentials;
  }

  private static TlsContext createContext(LocalCredentials credentials) {
    Path certificate = credentials.getCertificateFile();
    return TlsContext.createForBroker(
        certificate, credentials.getKeyFile(), certificate, HostAndPort.parse("127.0.0.1:7400"));
  }

  private static SSLContext createTrust(LocalCredentials credentials) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(credentials.getCertificateFile())) {
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
