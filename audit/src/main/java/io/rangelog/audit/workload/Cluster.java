package io.rangelog.audit.workload;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The addresses and credentials of the cluster under audit.
 *
 * @param httpUrls empty for an audit without HTTP clients
 * @param securityDirectory has {@code ca.pem} and a {@code NAME.token} for each authenticated
 *     {@link Credential}; null for a plaintext cluster
 */
public record Cluster(String bootstrap, List<String> httpUrls, @Nullable Path securityDirectory) {
  private static final String CA_FILE_NAME = "ca.pem";

  boolean hasHttp() {
    return !httpUrls.isEmpty();
  }

  ClientConfig.Builder createConfig(Credential credential) {
    ClientConfig.Builder config = ClientConfig.createBuilder(bootstrap);
    if (securityDirectory != null) {
      ClientSecurity tls = ClientSecurity.createTls(securityDirectory.resolve(CA_FILE_NAME));
      config.setSecurity(tls.withToken(readToken(credential)));
    }
    return config;
  }

  /** Returns the empty string if the client sends no token. */
  String readToken(Credential credential) {
    if (securityDirectory == null || credential == Credential.MISSING) {
      return "";
    } else if (credential == Credential.UNKNOWN) {
      return "unknown-token";
    }
    String name = credential.name().toLowerCase(Locale.ROOT).replace('_', '-');
    try {
      return Files.readString(securityDirectory.resolve(name + ".token")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  SSLContext createSslContext() {
    try {
      if (securityDirectory == null) {
        return SSLContext.getDefault();
      }
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      try (InputStream input = Files.newInputStream(securityDirectory.resolve(CA_FILE_NAME))) {
        store.setCertificateEntry(
            "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
      }
      TrustManagerFactory trustFactory = TrustManagerFactory.getInstance("PKIX");
      trustFactory.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustFactory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(
          "cannot load " + CA_FILE_NAME + " from " + securityDirectory, e);
    }
  }
}
