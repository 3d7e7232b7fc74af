package io.rangelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.common.ClientSecurityOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The files that users write, as editors and PowerShell save them. */
class TextFileEncodingTest {
  @TempDir Path directory;

  @Test
  void tokenFileMayHaveAByteOrderMark() throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "\ufeffrl_secret\r\n");

    ClientSecurityOptions options =
        CommandLine.populateCommand(new ClientSecurityOptions(), "--token-file=" + file);

    assertThat(options.createSecurity().token()).isEqualTo("rl_secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "token create a --tokens-file FILE",
        "broker run --config FILE",
        "topic list --bootstrap 127.0.0.1:1 --token-file FILE",
        "cursor merge FILE FILE",
        "bench run FILE"
      })
  void fileInUtf16IsNamedInAnErrorThatSystemdDoesNotRetry(String commandLine) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "text", StandardCharsets.UTF_16);

    CommandResult result =
        CommandResult.runCommand(
            Stream.of(commandLine.split(" ", -1))
                .map(argument -> argument.replace("FILE", file.toString()))
                .toArray(String[]::new));

    result.requireFailure("INVALID_ARGUMENT", file + " is not UTF-8");
    assertThat(result.exitCode()).isEqualTo(CommandLine.ExitCode.USAGE);
  }
}
