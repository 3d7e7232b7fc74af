package io.rangelog.cli.broker;

import static io.rangelog.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.cli.Main;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.server.TokensFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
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
    runToken("create b").requireSuccess();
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

  @Test
  void namespaceOptionSharesTheNamespaceOfTheNamedToken() {
    runToken("create scanner").requireSuccess();
    runToken("create renamed --namespace=scanner").requireSuccess();
    runToken("create shared --no-isolation").requireSuccess();

    runToken("create second --namespace=renamed").requireSuccess();
    assertThat(listTokens().getLast()).contains("namespace=scanner:");
    runToken("create third --namespace=shared").requireSuccess();
    assertThat(listTokens().getLast()).isEqualTo("third groups=third,third.*");
    runToken("create fourth --namespace=scaner").requireFailure("INVALID_ARGUMENT", "no token");
  }

  @Test
  void newNameDoesNotGetANamespaceThatIsInUse() throws IOException {
    runToken("create scanner").requireSuccess();
    runToken("create depot --namespace=scanner").requireSuccess();
    deleteLines("scanner");

    runToken("create scanner").requireFailure("INVALID_ARGUMENT", "token 'depot' uses");

    runToken("create scanner --namespace=depot").requireSuccess();
    assertThat(listTokens()).hasSize(2).allMatch(line -> line.contains("namespace=scanner:"));
  }

  @Test
  void deletedNameIsCreatedAgainOnlyWithItsNamespace() throws IOException {
    Files.writeString(file, "version 1\n" + RELEASED_LINE);
    runToken("upgrade").requireSuccess();
    runToken("create scanner").requireSuccess();
    runToken("create depot --produce=a --namespace=scanner").requireSuccess();
    for (String name : List.of("old", "scanner", "depot")) {
      deleteLines(name);
    }

    runToken("create old").requireFailure("INVALID_ARGUMENT", "pass --no-isolation");
    runToken("create depot").requireFailure("INVALID_ARGUMENT", "pass --namespace depot");

    runToken("create old --no-isolation").requireSuccess();
    runToken("create depot --namespace=depot").requireSuccess();
    assertThat(listTokens().getLast()).contains("namespace=scanner:");
  }

  @Test
  void creationKeepsTheInodeThatAContainerHasMounted() throws IOException {
    runToken("create a").requireSuccess();
    Path originalInode = Files.createLink(file.resolveSibling("link"), file);

    runToken("create b").requireSuccess();

    assertThat(originalInode).hasSameBinaryContentAs(file);
    assertThat(listTokens()).hasSize(2);
  }

  @Test
  void creationThatExceedsTheFileSizeLimitChangesNothing() throws Exception {
    runToken("create a").requireSuccess();
    String expected = Files.readString(file);

    // The limit admits the line's name and hash, but not its namespace.
    Process process =
        new ProcessBuilder(
                "prlimit",
                "--fsize=" + (Files.size(file) + 80),
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "token",
                "create",
                "b",
                "--tokens-file=" + file)
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("cannot write tokens file");
    assertThat(process.waitFor()).isNotZero();
    assertThat(Files.readString(file)).isEqualTo(expected);
  }

  @Test
  void tokenThatCannotBePrintedLeavesNoLine() throws IOException {
    runToken("create a").requireSuccess();
    String expected = Files.readString(file);
    OutputStream closedOutput = OutputStream.nullOutputStream();
    closedOutput.close();
    StandardStreams streams =
        new StandardStreams(
            InputStream.nullInputStream(),
            closedOutput,
            new PrintStream(OutputStream.nullOutputStream()));

    assertThat(Main.executeCommand(streams, "token", "create", "b", "--tokens-file=" + file))
        .isNotZero();

    assertThat(file).hasContent(expected);
  }

  private void deleteLines(String name) throws IOException {
    Files.write(
        file,
        Files.readAllLines(file).stream().filter(line -> !line.startsWith(name + " ")).toList());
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
