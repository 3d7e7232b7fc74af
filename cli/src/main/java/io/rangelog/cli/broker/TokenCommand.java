package io.rangelog.cli.broker;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.GrantFormat;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.protocol.Tokens;
import io.rangelog.server.TokensFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog token}. */
@Command(name = "token", description = "Creates and lists client tokens.")
public final class TokenCommand {
  private final StandardStreams streams;

  static final class FileOption {
    @Option(
        names = "--tokens-file",
        required = true,
        paramLabel = "FILE",
        description = "The brokers' tokens file.")
    private Path path = Path.of("");
  }

  public TokenCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(
      name = "create",
      description =
          "Prints a new token, and appends its hash and rights to a tokens file, which is created"
              + " if missing. A token with the name of another keeps its groups and namespace.")
  void createToken(
      @Parameters(paramLabel = "NAME", description = "The service that gets the token.")
          String name,
      @Mixin FileOption file,
      @Mixin GrantOptions options)
      throws IOException {
    try (Closeable _ = TokensFile.lockFile(file.path)) {
      addToken(name, file.path, options);
    }
  }

  private void addToken(String name, Path file, GrantOptions options) throws IOException {
    SecureRandom random = new SecureRandom();
    boolean exists = Files.exists(file);
    String text = exists ? TokensFile.readText(file) : Tokens.createFileHeader(random);
    TokenTable tokens = TokensFile.parseText(file, text);
    String token = Tokens.createToken(random);
    NamespaceHistory history = new NamespaceHistory(text, tokens);
    Grant grant = options.createGrant(name, tokens, history);
    String comments = history.addComments(grant).substring(text.length());
    String line = TokenTable.formatLine(token, grant);
    String newText = text + comments + line + "\n";
    // The brokers would refuse the file for one conflicting line.
    TokensFile.parseText(file, newText);
    long previousSizeBytes = 0;
    if (exists) {
      previousSizeBytes = TokensFile.appendLine(file, text, comments, line);
    } else {
      TokensFile.replaceText(file, newText);
    }
    try {
      streams.printLine(token);
    } catch (IOException e) {
      // Nobody has the token, and its line would turn a repeated command into a rotation.
      if (exists) {
        TokensFile.truncateFile(file, previousSizeBytes);
      } else {
        Files.delete(file);
      }
      throw e;
    }
    if (tokens.findGrantByName(name) != null) {
      streams
          .error()
          .printf("This token shares its producer IDs with the earlier token '%s'.%n", name);
    }
  }

  @Command(
      name = "list",
      description = "Checks a tokens file, and prints its tokens without any secret.")
  void listTokens(@Mixin FileOption file) throws IOException {
    for (Grant grant : TokensFile.readTokens(file.path).listGrants()) {
      streams.printLine((grant.name() + " " + GrantFormat.formatFields(grant)).strip());
    }
  }

  @Command(
      name = "upgrade",
      description =
          "Converts a tokens file to version 2, and changes no token. Run it once, after `cluster"
              + " finalize-upgrade`, and copy the result to every broker.")
  void upgradeFile(@Mixin FileOption file) throws IOException {
    try (Closeable _ = TokensFile.lockFile(file.path)) {
      String text = TokensFile.readText(file.path);
      TokenTable tokens = TokensFile.parseText(file.path, text);
      if (tokens.supportsIsolation()) {
        streams.error().println(file.path + " already has version 2.");
        return;
      }
      // Only blank lines and comments precede the header.
      String newText =
          text.replaceFirst(
              "(?m)^[^#\\r\\n]*" + Tokens.VERSION_1_HEADER,
              Tokens.createFileHeader(new SecureRandom()));
      TokensFile.replaceText(file.path, new NamespaceHistory(newText, tokens).addComments());
    }
    streams
        .error()
        .println(file.path + " now holds a secret key. Back it up, and let only brokers read it.");
  }
}
