package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A resumed TLS session checks no certificate, like the listener here that trusts every one. */
class ExpiredPeerCertificateTest {
  private static final String PASSWORD = "password";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"1, false", "30, true"})
  void onlyAnUnexpiredCertificateMakesAPeer(int validityDays, boolean isPeer) throws Exception {
    generateKeyPair("-alias ca -dname CN=ca -ext bc");
    generateKeyPair(
        "-alias broker -dname CN=broker -signer ca -startdate -2d -validity " + validityDays);
    KeyStore store =
        KeyStore.getInstance(directory.resolve("store").toFile(), PASSWORD.toCharArray());
    PrivateKey key = (PrivateKey) store.getKey("broker", PASSWORD.toCharArray());
    X509Certificate certificate = (X509Certificate) store.getCertificate("broker");
    SslHandler listener =
        createHandler(SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE));
    EmbeddedChannel server = new EmbeddedChannel(listener);
    EmbeddedChannel client =
        new EmbeddedChannel(
            createHandler(SslContextBuilder.forClient().keyManager(key, certificate)));

    for (int roundTrip = 0; roundTrip < 3; roundTrip++) {
      transferOutput(client, server);
      transferOutput(server, client);
    }

    assertThat(listener.engine().getSession().getPeerCertificates()).containsExactly(certificate);
    assertThat(TlsContext.hasPeerCertificate(listener)).isEqualTo(isPeer);
    server.finishAndReleaseAll();
    client.finishAndReleaseAll();
  }

  private static SslHandler createHandler(SslContextBuilder builder) throws Exception {
    return builder
        .sslProvider(SslProvider.JDK)
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .build()
        .newHandler(ByteBufAllocator.DEFAULT);
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    Object message;
    while ((message = source.readOutbound()) != null) {
      target.writeInbound(message);
    }
  }

  private void generateKeyPair(String options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    String arguments =
        "-genkeypair -keyalg EC -keystore store -storepass " + PASSWORD + " " + options;
    command.addAll(List.of(arguments.split(" ", -1)));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }
}
