package io.rangelog.cli.integration;

import io.rangelog.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command of the previous release, which {@code bin/build-previous-release} provides. */
record PreviousRelease(String launcher, Path directory) {
  /** {@code directory} takes the input and output files of the commands. */
  static PreviousRelease build(Path directory) throws IOException, InterruptedException {
    CommandResult result = runProcess(List.of("../bin/build-previous-release"), "", directory);
    return new PreviousRelease(result.requireSuccess().output().strip(), directory);
  }

  /** Runs a command whose arguments are separated by spaces. */
  CommandResult tryCommand(String commandLine, String input)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(commandLine.split(" ", -1)));
    command.addFirst(launcher);
    return runProcess(command, input, directory);
  }

  private static CommandResult runProcess(List<String> command, String input, Path directory)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("stdout");
    Path errorFile = directory.resolve("stderr");
    Process process =
        new ProcessBuilder(command)
            .redirectInput(Files.writeString(directory.resolve("stdin"), input).toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      return new CommandResult(
          process.waitFor(), Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
    }
  }
}
