package io.rangelog.cli.broker;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.Right;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.protocol.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog token}. */
@Command(name = "token", description = "Creates client tokens.")
public final class TokenCommand {
  private final StandardStreams streams;

  static final class RightOptions {
    @Option(
        names = "--produce",
        split = ",",
        paramLabel = "PATTERN",
        description = "Topics to produce to: NAME, PREFIX* or *.")
    private List<String> producePatterns = new ArrayList<>();

    @Option(
        names = "--consume",
        split = ",",
        paramLabel = "PATTERN",
        description = "Topics to consume.")
    private List<String> consumePatterns = new ArrayList<>();

    @Option(
        names = "--admin",
        split = ",",
        paramLabel = "PATTERN",
        description = "Topics to create, alter and delete.")
    private List<String> adminPatterns = new ArrayList<>();

    @Option(names = "--cluster-admin", description = "Allow operations on brokers.")
    private boolean clusterAdmin;

    Grant createGrant(String name) {
      return new Grant(
          name,
          Map.of(
              Right.PRODUCE, producePatterns,
              Right.CONSUME, consumePatterns,
              Right.ADMIN, adminPatterns),
          clusterAdmin);
    }
  }

  public TokenCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(
      name = "create",
      description = "Prints a new token, and appends its hash and rights to a tokens file.")
  void createToken(
      @Parameters(paramLabel = "NAME", description = "Shown in errors and logs.") String name,
      @Option(
              names = "--tokens-file",
              required = true,
              paramLabel = "FILE",
              description = "Created if missing.")
          Path file,
      @Mixin RightOptions rights)
      throws IOException {
    String token = Tokens.createToken(new SecureRandom());
    String line = TokenTable.formatLine(token, rights.createGrant(name)) + "\n";
    if (Files.exists(file)) {
      SecurityOptions.readTokens(file);
      String separator = Files.readString(file).endsWith("\n") ? "" : "\n";
      Files.writeString(file, separator + line, StandardOpenOption.APPEND);
    } else {
      Files.writeString(file, Tokens.FILE_HEADER + "\n" + line, StandardOpenOption.CREATE_NEW);
    }
    streams.printLine(token);
  }
}
