package io.rangelog.cli.broker;

import static io.rangelog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.server.TokensFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenCommandTest {
  private static final String RELEASED_LINE = "old sha256:" + "0".repeat(64) + " produce=a";

  private Path file;

  @BeforeEach
  void selectFile(@TempDir Path directory) {
    file = directory.resolve("tokens");
  }

  @Test
  void newTokenGetsItsOwnGroupsAndNamespace() throws IOException {
    runToken("create a --consume=t").requireSuccess();

    assertThat(listTokens())
        .singleElement()
        .asString()
        .matches("a consume=t groups=a,a\\.\\* namespace=a:[0-9a-f]{16}");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void namespaceOutlivesARotationAndARevocation() throws IOException {
    String creation = "create a --groups=x* --produce-rate=1MB --consume-rate=2MB";
    runToken(creation).requireSuccess();
    String expected = listTokens().getFirst();
    assertThat(expected).endsWith(" produce-rate=1000000 consume-rate=2000000");

    runToken("create a").requireSuccess();
    assertThat(listTokens()).containsExactly(expected, expected);

    Files.writeString(file, Files.readAllLines(file).getFirst());
    runToken(creation).requireSuccess();
    assertThat(listTokens()).containsExactly(expected);
  }

  @Test
  void conflictingTokenIsRefusedAndChangesNothing() throws IOException {
    runToken("create a.eu").requireSuccess();
    String text = Files.readString(file);

    runToken("create a").requireFailure("INVALID_ARGUMENT", "overlap");
    runToken("create a.eu.west").requireFailure("INVALID_ARGUMENT", "overlap");
    runToken("create a.eu --namespace=b").requireFailure("INVALID_ARGUMENT", "stored twice");
    runToken("create a.eu --no-isolation").requireFailure("INVALID_ARGUMENT", "stored twice");

    assertThat(file).hasContent(text);
    runToken("create a.europe").requireSuccess();
    runToken("create a --groups=a.eu").requireSuccess();
  }

  @Test
  void version1ChangesOnlyByTheUpgradeAndItsTokensGainNoNamespace() throws IOException {
    Files.writeString(file, "\ufeff# version 1\r\n version 1 # header\r\n" + RELEASED_LINE);

    runToken("create new").requireFailure("INVALID_ARGUMENT", "token upgrade");
    runToken("create old --groups=x").requireFailure("INVALID_ARGUMENT", "token upgrade");
    runToken("create old").requireSuccess();
    runToken("create shared --no-isolation").requireSuccess();
    assertThat(TokensFile.readTokens(file).supportsIsolation()).isFalse();

    runToken("upgrade").requireSuccess();
    String upgraded = Files.readString(file);
    runToken("upgrade").requireSuccess();
    assertThat(file).content().isEqualTo(upgraded).startsWith("# version 1\r\nversion 2 ");

    runToken("create old").requireSuccess();
    runToken("create new").requireSuccess();
    assertThat(listTokens()).startsWith("old produce=a", "old", "shared", "old");
    assertThat(listTokens().getLast()).contains("namespace=new:");
  }

  private List<String> listTokens() {
    return runToken("list").requireSuccess().getOutputLines();
  }

  private CommandResult runToken(String commandLine) {
    return runCommand(
        Stream.concat(
                Stream.of(("token " + commandLine).split(" ", -1)),
                Stream.of("--tokens-file=" + file))
            .toArray(String[]::new));
  }
}
