package io.rangelog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.common.StandardStreams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of one command that ran in this JVM. */
public record CommandResult(int exitCode, String output, String error) {
  public static CommandResult runCommand(String input, List<String> arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream error = new ByteArrayOutputStream();
    StandardStreams streams =
        new StandardStreams(
            new ByteArrayInputStream(input.getBytes(UTF_8)),
            output,
            new PrintStream(error, true, UTF_8));
    int exitCode = Main.executeCommand(streams, arguments.toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(UTF_8), error.toString(UTF_8));
  }

  public static CommandResult runCommand(String... arguments) {
    return runCommand("", List.of(arguments));
  }

  public CommandResult requireSuccess() {
    assertThat(exitCode).as("exit code; stderr: %s", error).isZero();
    return this;
  }

  public void requireFailure(String expectedCode, String expectedDetail) {
    assertThat(exitCode).as("exit code").isNotZero();
    assertThat(error)
        .startsWith(expectedCode + ": ")
        .contains(expectedDetail)
        .doesNotContain("\tat ");
  }

  public List<String> getOutputLines() {
    return output.lines().toList();
  }

  public JsonNode parseOutput() {
    return JsonMapper.shared().readTree(output);
  }
}
