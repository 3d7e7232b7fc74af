package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.CommandResult;
import io.rangelog.localcluster.LocalCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RecreatedTokensIT {
  @RegisterExtension private final TestCluster cluster = new TestCluster();
  @TempDir private Path directory;

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void brokerStartsOnlyWithTheNamespacesThatItsDataHas() throws Exception {
    cluster.startCluster(directory, 1, "--secure", "--set=warm-up=0s");
    cluster.killBrokers();
    Path tokensFile = new LocalCredentials(directory).getTokensFile();
    Path original = Files.move(tokensFile, directory.resolve("original-tokens"));
    CommandResult.runCommand(
            "", List.of("token", "create", "admin", "--produce=*", "--tokens-file=" + tokensFile))
        .requireSuccess();

    assertThatThrownBy(() -> cluster.startMissingBrokers(1))
        .hasMessageContaining("the namespace of token 'admin' must stay");

    Files.move(original, tokensFile, StandardCopyOption.REPLACE_EXISTING);
    cluster.startMissingBrokers(1);
  }

  @Test
  void refusedReplacementRevokesTheOldTokenShowsInTheHealthAndAllowsARestart() throws Exception {
    cluster.startCluster(directory, 1, "--secure", "--set=warm-up=0s");
    Path tokensFile = new LocalCredentials(directory).getTokensFile();
    String original = Files.readString(tokensFile);
    String leakedOption = createToken(tokensFile, "leaked", "--no-isolation");
    waitUntil("the token works", () -> isAccepted(leakedOption));

    // Without the comment of `token create`, only the broker knows the name's namespace.
    Path copy = Files.writeString(directory.resolve("copy"), original);
    String replacementOption = createToken(copy, "replacement", "--groups=a");
    Files.move(copy, tokensFile, StandardCopyOption.ATOMIC_MOVE);

    waitUntil("the token is revoked", () -> !isAccepted(leakedOption));
    waitUntil("the health reports the file", this::isFileReported);
    assertThat(readMetrics()).contains("rangelog_degraded{subject=\"files\"} 1");
    cluster.killBrokers();
    cluster.startMissingBrokers(1);
    waitUntil("the restarted broker reports the file", this::isFileReported);
    assertThat(isAccepted(replacementOption)).isFalse();

    Files.writeString(tokensFile, original);
    waitUntil("the report ends", () -> !isFileReported());
  }

  /** Returns the client's option for the new token. */
  private String createToken(Path tokensFile, String fileName, String option) throws IOException {
    String token =
        CommandResult.runCommand(
                "token", "create", "scanner", "--produce=*", option, "--tokens-file=" + tokensFile)
            .requireSuccess()
            .output();
    return "--token-file=" + Files.writeString(directory.resolve(fileName), token);
  }

  private String readMetrics() throws Exception {
    String url = Files.readString(directory.resolve("http-urls")).strip() + "/metrics";
    String caFile = new LocalCredentials(directory).getCertificateFile().toString();
    Process curl =
        new ProcessBuilder("curl", "-sS", "--noproxy", "*", "--cacert", caFile, url).start();
    return new String(curl.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private boolean isAccepted(String tokenOption) {
    return runClient(tokenOption, "topic", "list").exitCode() == 0;
  }

  private boolean isFileReported() {
    String tokenOption = "--token-file=" + new LocalCredentials(directory).getAdminTokenFile();
    return runClient(tokenOption, "cluster", "status").output().contains("is not in use");
  }

  private CommandResult runClient(String tokenOption, String noun, String verb) {
    return CommandResult.runCommand(
        noun,
        verb,
        tokenOption,
        "--bootstrap=" + cluster.getBroker(0).getAddress(),
        "--tls-ca=" + new LocalCredentials(directory).getCertificateFile());
  }
}
