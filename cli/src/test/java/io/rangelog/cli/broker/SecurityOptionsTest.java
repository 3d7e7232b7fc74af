package io.rangelog.cli.broker;

import static io.rangelog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.common.CommandException;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.runtime.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SecurityOptionsTest {
  @TempDir Path directory;

  @Test
  void requiresSecurityOrTheFlagBeyondLoopback() throws IOException {
    runCommand("broker", "run", "--listen=0.0.0.0:7400", "--advertise=broker-0:7400")
        .requireFailure("INVALID_ARGUMENT", "pass --insecure");
    assertThatThrownBy(() -> checkListen("[::]:7400", "--tls-cert=c", "--tls-key=k", "--tls-ca=a"))
        .hasMessageContaining("--tokens-file");

    String config = "--config=" + Files.writeString(directory.resolve("config"), "insecure = true");
    assertThatCode(
            () -> {
              checkListen("localhost:7400");
              checkListen("[::1]:7400");
              checkListen("0.0.0.0:7400", "--insecure");
              checkListen("0.0.0.0:7400", config);
              checkListen("0.0.0.0:7400", config, "--insecure");
            })
        .doesNotThrowAnyException();
  }

  @Test
  void refusesTokensWithoutTls() {
    runCommand("broker", "run", "--tokens-file=tokens")
        .requireFailure("INVALID_ARGUMENT", "--tls-cert is missing");
  }

  @Test
  void refusesACertificateThatOtherBrokersWouldRefuse() throws Exception {
    LocalCredentials own = createCredentials("own");
    LocalCredentials other = createCredentials("other");
    Path certificate = own.getCertificateFile();

    assertThatThrownBy(() -> loadTls(certificate, own.getKeyFile(), certificate, "broker-0:7400"))
        .hasMessageContaining("is not valid for broker-0");
    assertThatThrownBy(
            () -> loadTls(certificate, own.getKeyFile(), other.getCertificateFile(), "127.0.0.1:1"))
        .hasMessageContaining("is not valid for 127.0.0.1");
    assertThatThrownBy(() -> loadTls(certificate, other.getKeyFile(), certificate, "127.0.0.1:1"))
        .hasMessageContaining("is not valid for 127.0.0.1");
    assertThatThrownBy(() -> loadTls(certificate, certificate, certificate, "127.0.0.1:1"))
        .hasMessageContaining("does not contain valid private key");
  }

  /** The systemd unit does not restart a broker after an {@link IllegalArgumentException}. */
  @Test
  void certificateThatIsNotValidYetIsNoConfigurationError() throws Exception {
    generateKeyPair("-alias ca -dname CN=ca -ext bc");
    generateKeyPair(
        "-alias broker -dname CN=broker -ext san=ip:127.0.0.1 -signer ca -startdate +1d");
    char[] password = "password".toCharArray();
    KeyStore store = KeyStore.getInstance(directory.resolve("store").toFile(), password);
    Path ca = writePem("ca", "CERTIFICATE", store.getCertificate("ca").getEncoded());
    Path certificate = writePem("cert", "CERTIFICATE", store.getCertificate("broker").getEncoded());
    Path key = writePem("key", "PRIVATE KEY", store.getKey("broker", password).getEncoded());

    assertThatThrownBy(() -> loadTls(certificate, key, ca, "127.0.0.1:1"))
        .isInstanceOf(CommandException.class)
        .hasMessageStartingWith("TLS_FAILED");
  }

  @Test
  void missingTokensFileIsAConfigurationError() {
    runCommand("broker", "run", "--tls-cert=c", "--tls-key=k", "--tls-ca=a", "--tokens-file=absent")
        .requireFailure("INVALID_ARGUMENT", "cannot read the tokens file");
  }

  @Test
  void storesOnlyTheHashOfANewToken() throws IOException {
    Path file = directory.resolve("tokens");
    String token =
        runCommand("token", "create", "app", "--tokens-file=" + file, "--consume=a,b*")
            .requireSuccess()
            .output()
            .strip();
    runCommand("token", "create", "x", "--tokens-file=" + file, "--admin=a b")
        .requireFailure("INVALID_ARGUMENT", "admin pattern");

    assertThat(Files.readString(file))
        .matches(
            "version 2 \\S+\napp sha256:\\w{64} consume=a,b\\* groups=app,app.\\* namespace=app:\\w{16}\n");
    ClientSecurity security = ClientSecurity.createTls(null).withToken(token + "\r\n");
    assertThat(security.token()).isEqualTo(token);
    assertThat(ClientConfig.createBuilder("a:1").setSecurity(security).build().toString())
        .doesNotContain(token);
    assertThatThrownBy(() -> ClientSecurity.PLAINTEXT.withToken(token))
        .hasMessageContaining("require tls");
  }

  private LocalCredentials createCredentials(String name) throws Exception {
    LocalCredentials credentials =
        new LocalCredentials(Files.createDirectory(directory.resolve(name)));
    credentials.createFiles();
    return credentials;
  }

  private void generateKeyPair(String options) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    String arguments = "-genkeypair -keyalg EC -keystore store -storepass password " + options;
    command.addAll(List.of(arguments.split(" ", -1)));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  private Path writePem(String name, String label, byte[] contents) throws IOException {
    return Files.writeString(
        directory.resolve(name),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getEncoder().encodeToString(contents), label));
  }

  private static void loadTls(Path certificate, Path key, Path ca, String advertisedAddress) {
    parseOptions("--tls-cert=" + certificate, "--tls-key=" + key, "--tls-ca=" + ca)
        .loadTls(advertisedAddress);
  }

  private static void checkListen(String address, String... arguments) {
    parseOptions(arguments).requireProtection(address);
  }

  private static SecurityOptions parseOptions(String... arguments) {
    RunCommand command = new RunCommand();
    new CommandLine(command)
        .registerConverter(Duration.class, Durations::parseDuration)
        .parseArgs(arguments);
    return command.security;
  }
}
