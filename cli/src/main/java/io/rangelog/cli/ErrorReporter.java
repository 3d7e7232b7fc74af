package io.rangelog.cli;

import io.rangelog.cli.common.CommandException;
import io.rangelog.client.RangelogException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a failure as {@code CODE: cause}, and selects the exit code. */
public final class ErrorReporter
    implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
  private final PrintStream error;

  public ErrorReporter(PrintStream error) {
    this.error = error;
  }

  /** Returns the exit code. */
  int reportInvalidArgument(String message) {
    error.println("INVALID_ARGUMENT: " + message);
    return ExitCode.USAGE;
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    String message =
        exception.getCause() instanceof IllegalArgumentException cause
                && !(cause instanceof NumberFormatException)
                && exception.getArgSpec() instanceof CommandLine.Model.OptionSpec option
            ? option.longestName() + ": " + cause.getMessage()
            : exception.getMessage();
    int exitCode = reportInvalidArgument(String.valueOf(message));
    CommandLine command = exception.getCommandLine();
    if (!UnmatchedArgumentException.printSuggestions(exception, error)) {
      if (command.getSubcommands().isEmpty()) {
        error.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
      } else {
        command.usage(error);
      }
    }
    return exitCode;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, CommandLine.ParseResult parseResult) {
    LoggerFactory.getLogger(ErrorReporter.class).debug("The command failed", exception);
    error.println(describeFailure(exception));
    return exception instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static String describeFailure(Exception exception) {
    String message = String.valueOf(exception.getMessage());
    return switch (exception) {
      case RangelogException _, CommandException _ -> message;
      case IllegalArgumentException _ -> "INVALID_ARGUMENT: " + message;
      case NoSuchFileException _ -> "IO_ERROR: no such file or directory: " + message;
      case AccessDeniedException _ -> "IO_ERROR: permission denied: " + message;
      case FileAlreadyExistsException _ -> "IO_ERROR: a file already exists: " + message;
      case IOException _, UncheckedIOException _ -> "IO_ERROR: " + message;
      default -> "INTERNAL: " + exception + " (RANGELOG_LOG_LEVEL=debug prints the stack trace)";
    };
  }
}
