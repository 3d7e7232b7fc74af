package io.rangelog.cli;

import io.rangelog.cli.admin.ClusterCommand;
import io.rangelog.cli.admin.GroupCommand;
import io.rangelog.cli.admin.TopicCommand;
import io.rangelog.cli.broker.BrokerCommand;
import io.rangelog.cli.broker.TokenCommand;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.cli.records.ConsumeCommand;
import io.rangelog.cli.records.CursorCommand;
import io.rangelog.cli.records.GetCommand;
import io.rangelog.cli.records.ProduceCommand;
import io.rangelog.runtime.Durations;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point and the command tree. */
@Command(
    name = "rangelog",
    description = "A log broker whose key ranges split, merge and move unnoticed by clients.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    versionProvider = Main.VersionProvider.class)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    // Leak detection samples stack traces on the data path. The library leaves it to its
    // application.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    System.exit(executeCommand(StandardStreams.openProcessStreams(), arguments));
  }

  /** Runs one command and returns its exit code. */
  public static int executeCommand(StandardStreams streams, String... arguments) {
    ErrorReporter errorReporter = new ErrorReporter(streams.error());
    for (String argument : arguments) {
      // The JVM decodes all invalid bytes to U+FFFD, so different IDs or files would become one.
      if (argument.indexOf('\uFFFD') >= 0) {
        return errorReporter.reportInvalidArgument(
            "'%s' has bytes that could not be decoded as %s; set a matching locale, such as"
                    .formatted(argument, System.getProperty("native.encoding"))
                + " LC_ALL=C.UTF-8, or pass a binary key with --key-base64");
      }
    }
    CommandLine commandLine = new CommandLine(new Main());
    selectSubcommands(streams, arguments).forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Duration.class, Durations::parseDuration)
        .setExpandAtFiles(false)
        .setOut(new PrintWriter(streams.output(), true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(streams.error(), true, StandardCharsets.UTF_8))
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter)
        .execute(arguments);
  }

  /** Returns only the invoked subcommand, if any. Reflection on all of them delays every start. */
  private static List<Object> selectSubcommands(StandardStreams streams, String[] arguments) {
    List<Object> subcommands =
        List.of(
            new DemoCommand(streams),
            new ClusterCommand(streams),
            new TopicCommand(streams),
            new GroupCommand(streams),
            new ProduceCommand(streams),
            new ConsumeCommand(streams),
            new GetCommand(streams),
            new CursorCommand(streams),
            new BrokerCommand(streams),
            new TokenCommand(streams),
            new BenchCommand(streams));
    String name = arguments.length == 0 ? "" : arguments[0];
    return subcommands.stream()
        .filter(each -> each.getClass().getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .map(List::of)
        .orElse(subcommands);
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"rangelog " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
