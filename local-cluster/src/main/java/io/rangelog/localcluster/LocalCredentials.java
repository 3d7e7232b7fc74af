package io.rangelog.localcluster;

import io.rangelog.client.ClientSecurity;
import io.rangelog.protocol.Tokens;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;

/**
 * The certificate and tokens of a local cluster, which is secured if they exist. All brokers share
 * one self-signed certificate for loopback, which is also the CA.
 */
public final class LocalCredentials {
  private static final String CERTIFICATE_FILE_NAME = "cert.pem";
  private static final String KEY_FILE_NAME = "key.pem";
  private static final String TOKENS_FILE_NAME = "tokens";
  private static final String ADMIN_TOKEN_FILE_NAME = "admin.token";
  private static final String KEY_ALIAS = "broker";

  /** Protects nothing: the key store is deleted at once, and keytool demands a password. */
  private static final String KEY_STORE_PASSWORD = "temporary";

  private final Path directory;

  public LocalCredentials(Path clusterDirectory) {
    directory = clusterDirectory.resolve("security");
  }

  public boolean exists() {
    return Files.isDirectory(directory);
  }

  /** Creates the files, in a directory that only this user can read. */
  public void createFiles() throws IOException, InterruptedException {
    Path staging = Files.createTempDirectory(directory.getParent(), "security-");
    writeCertificate(staging);
    String token = Tokens.createToken(new SecureRandom());
    Files.writeString(staging.resolve(ADMIN_TOKEN_FILE_NAME), token + "\n");
    Files.writeString(
        staging.resolve(TOKENS_FILE_NAME),
        "%s\nadmin %s produce=* consume=* admin=* cluster-admin\n"
            .formatted(Tokens.createFileHeader(new SecureRandom()), Tokens.hashToken(token)));
    Files.move(staging, directory, StandardCopyOption.ATOMIC_MOVE);
  }

  public Path getCertificateFile() {
    return directory.resolve(CERTIFICATE_FILE_NAME);
  }

  public Path getKeyFile() {
    return directory.resolve(KEY_FILE_NAME);
  }

  public Path getTokensFile() {
    return directory.resolve(TOKENS_FILE_NAME);
  }

  /** Returns the file of a token that has every right. */
  public Path getAdminTokenFile() {
    return directory.resolve(ADMIN_TOKEN_FILE_NAME);
  }

  /** Returns the settings of a client that may do everything. */
  public ClientSecurity readClientSecurity() throws IOException {
    return exists()
        ? ClientSecurity.createTls(getCertificateFile())
            .withToken(Files.readString(getAdminTokenFile()).strip())
        : ClientSecurity.PLAINTEXT;
  }

  Map<String, String> getBrokerProperties() {
    return exists()
        ? Map.of(
            "tls-cert", getCertificateFile().toString(),
            "tls-key", getKeyFile().toString(),
            "tls-ca", getCertificateFile().toString(),
            "tokens-file", getTokensFile().toString())
        : Map.of();
  }

  /** The JDK has no API that creates a certificate, but every JDK has keytool. */
  private static void writeCertificate(Path target) throws IOException, InterruptedException {
    Path keyStoreFile = target.resolve("key-store.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-groupname",
                "secp256r1",
                "-dname",
                "CN=Rangelog local cluster",
                "-ext",
                "san=ip:" + LoopbackAddresses.HOST,
                "-validity",
                "3650",
                "-alias",
                KEY_ALIAS,
                "-keystore",
                keyStoreFile.toString(),
                "-storepass",
                KEY_STORE_PASSWORD)
            .redirectErrorStream(true)
            .start();
    String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (keytool.waitFor() != 0) {
      throw new IOException("keytool failed: " + output.strip());
    }
    try {
      char[] password = KEY_STORE_PASSWORD.toCharArray();
      KeyStore store = KeyStore.getInstance(keyStoreFile.toFile(), password);
      writePem(
          target.resolve(CERTIFICATE_FILE_NAME),
          "CERTIFICATE",
          store.getCertificate(KEY_ALIAS).getEncoded());
      writePem(
          target.resolve(KEY_FILE_NAME),
          "PRIVATE KEY",
          store.getKey(KEY_ALIAS, password).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read " + keyStoreFile + ": " + e.getMessage(), e);
    }
    Files.delete(keyStoreFile);
  }

  private static void writePem(Path file, String label, byte[] contents) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents);
    Files.writeString(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label));
  }
}
