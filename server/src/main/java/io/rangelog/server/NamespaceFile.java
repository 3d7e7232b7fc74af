package io.rangelog.server;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in the data directory that lists the namespace of every token name that has had the
 * right to produce. The stored producer IDs depend on it, so a backup must remember it without the
 * tokens file. A directory with data but without the file has served only clients without tokens.
 */
final class NamespaceFile {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceFile.class);

  /** Stands for the clients without a token. Any new token may be that of one of them. */
  private static final String ANONYMOUS_NAME = "*";

  private static final Map<String, String> ANONYMOUS_ENTRY =
      Map.of(ANONYMOUS_NAME, Grant.NO_NAMESPACE);

  /** Keeps a restore from adding the anonymous entry again, after the operator has deleted it. */
  private static final String RESTORED_NAME = "*restored";

  private static final Pattern LINE =
      Pattern.compile(
          "(?<entry>(?<name>[\\w.*-]+) (?<namespace>none|[\\w.-]+:[0-9a-f]{16}))(?: (?<checksum>\\S+))?");

  private final Path file;

  NamespaceFile(Path dataDirectory) {
    file = dataDirectory.resolve("token-namespaces");
  }

  /**
   * Returns the tokens with which the broker starts, and records their namespaces. It leaves out
   * those whose namespace has changed, so that one such line cannot keep every broker from
   * restarting. It must precede the creation of the storage.
   *
   * @param tokens null without a tokens file
   * @throws IllegalArgumentException if no producer could continue, or if turning tokens on or off
   *     changes any namespace
   */
  @Nullable TokenTable selectStartTokens(@Nullable TokenTable tokens) throws IOException {
    if (tokens == null) {
      recordAnonymousClients();
      return null;
    }
    // Release 0.2.0 did not write the file, and its tokens file has no namespaces.
    if (tokens.supportsIsolation()
        && !Files.exists(file)
        && Files.exists(file.resolveSibling("manifest"))) {
      writeNamespaces(ANONYMOUS_ENTRY);
    }
    Map<String, String> stored = readNamespaces();
    TokenTable accepted = tokens.filterTokens(grant -> findConflict(stored, grant).isEmpty());
    if (stored.equals(ANONYMOUS_ENTRY) || listNamespaces(accepted).isEmpty()) {
      requireSameNamespaces(tokens);
    }
    addNamespaces(accepted);
    return accepted;
  }

  /** Throws {@link IllegalArgumentException} if a name in {@code tokens} had another namespace. */
  void requireSameNamespaces(TokenTable tokens) throws IOException {
    Map<String, String> stored = readNamespaces();
    for (Grant grant : tokens.listGrants()) {
      Optional<String> conflict = findConflict(stored, grant);
      if (conflict.isPresent()) {
        throw new IllegalArgumentException(conflict.get());
      }
    }
  }

  void addNamespaces(TokenTable tokens) throws IOException {
    addEntries(listNamespaces(tokens));
  }

  /**
   * Records that the cluster was restored with producers that had no token. A directory that has a
   * namespace has joined after the operator has allowed those.
   */
  void addRestoredAnonymousClients() throws IOException {
    Map<String, String> stored = readNamespaces();
    if (!stored.containsKey(RESTORED_NAME)
        && Set.of(Grant.NO_NAMESPACE).containsAll(stored.values())) {
      addEntries(Map.of(ANONYMOUS_NAME, Grant.NO_NAMESPACE, RESTORED_NAME, Grant.NO_NAMESPACE));
    }
  }

  boolean hasAnonymousClients() throws IOException {
    return readNamespaces().containsKey(ANONYMOUS_NAME);
  }

  private void recordAnonymousClients() throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    if (!Set.of(Grant.NO_NAMESPACE).containsAll(readNamespaces().values())) {
      throw new IllegalArgumentException(
          ("the data directory has producer IDs in the namespaces of tokens, whose retries would be stored twice without --tokens-file."
                  + " Pass the original tokens file. If no producer will resend an earlier record, you can delete %s")
              .formatted(file));
    }
    addEntries(ANONYMOUS_ENTRY);
  }

  private Optional<String> findConflict(Map<String, String> stored, Grant grant) {
    String namespace = grant.formatNamespace();
    String expected =
        stored.getOrDefault(grant.name(), stored.getOrDefault(ANONYMOUS_NAME, namespace));
    if (!grant.canProduce() || expected.equals(namespace)) {
      return Optional.empty();
    }
    String remedy =
        stored.containsKey(grant.name())
            ? "Use the original tokens file, or give the token a new name."
                + " If its producers will resend no earlier record, you can delete its lines from"
            : "The cluster has had producers without tokens, so create the token with --no-isolation."
                + " If none of them will resend an earlier record, you can delete the lines that start with '* none' from";
    return Optional.of(
        "the namespace of token '%s' must stay %s, but is %s: its producers' retries would be stored twice. %s %s"
            .formatted(grant.name(), expected, namespace, remedy, file));
  }

  /** A full disk must not prevent a start or a revocation, so a failed write is only logged. */
  private void addEntries(Map<String, String> entries) throws IOException {
    Map<String, String> namespaces = readNamespaces();
    entries.forEach(namespaces::putIfAbsent);
    if (readText().equals(formatNamespaces(namespaces))) {
      return;
    }
    try {
      writeNamespaces(namespaces);
    } catch (IOException e) {
      LOG.warn("Cannot write {}; the next start or change of the tokens file tries again", file, e);
    }
  }

  /**
   * Writes each entry twice, so that one damaged byte loses none. The second copy has a checksum,
   * and release 0.3.0 reads only the first.
   */
  private void writeNamespaces(Map<String, String> namespaces) throws IOException {
    TextFiles.replaceText(file, formatNamespaces(namespaces));
  }

  private static String formatNamespaces(Map<String, String> namespaces) {
    StringBuilder plainLines = new StringBuilder();
    StringBuilder checkedLines = new StringBuilder();
    namespaces.forEach(
        (name, namespace) -> {
          String entry = name + " " + namespace;
          plainLines.append(entry).append('\n');
          checkedLines.append(entry).append(' ').append(computeChecksum(entry)).append('\n');
        });
    return plainLines + "\n\n" + checkedLines;
  }

  private Map<String, String> readNamespaces() throws IOException {
    Map<String, String> namespaces = new TreeMap<>();
    for (String line : readText().lines().toList()) {
      Matcher matcher = LINE.matcher(line);
      if (!matcher.matches()) {
        continue;
      }
      if (matcher.group("checksum") == null) {
        namespaces.putIfAbsent(matcher.group("name"), matcher.group("namespace"));
      } else if (matcher.group("checksum").equals(computeChecksum(matcher.group("entry")))) {
        namespaces.put(matcher.group("name"), matcher.group("namespace"));
      }
    }
    return namespaces;
  }

  private String readText() throws IOException {
    // This character set decodes any damaged byte.
    return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
  }

  private static String computeChecksum(String entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry.getBytes(StandardCharsets.ISO_8859_1));
    return "%08x".formatted(checksum.getValue());
  }

  private static Map<String, String> listNamespaces(TokenTable tokens) {
    Map<String, String> namespaces = new TreeMap<>();
    for (Grant grant : tokens.listGrants()) {
      if (grant.canProduce()) {
        namespaces.put(grant.name(), grant.formatNamespace());
      }
    }
    return namespaces;
  }
}
