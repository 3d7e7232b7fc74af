package io.rangelog.server;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.Right;
import io.rangelog.broker.security.TokenTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in the data directory that lists the namespace of every token name that has had the
 * right to produce. The stored producer IDs depend on it, so a backup must remember it without the
 * tokens file.
 */
final class NamespaceFile {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceFile.class);
  private static final String NO_NAMESPACE = "none";

  private final Path file;

  NamespaceFile(Path dataDirectory) {
    file = dataDirectory.resolve("token-namespaces");
  }

  /** Throws {@link IllegalArgumentException} if a name in {@code tokens} had another namespace. */
  void requireSameNamespaces(TokenTable tokens) throws IOException {
    Map<String, String> storedNamespaces = readNamespaces();
    listNamespaces(tokens)
        .forEach(
            (name, namespace) -> {
              String stored = storedNamespaces.getOrDefault(name, namespace);
              if (!stored.equals(namespace)) {
                throw new IllegalArgumentException(
                    ("the namespace of token '%s' must stay %s, but is %s: its producers' retries would be stored twice."
                            + " Use the original tokens file, or give the token a new name."
                            + " If its producers will resend no earlier record, you can delete its line from %s")
                        .formatted(name, stored, namespace, file));
              }
            });
  }

  /** A full disk must not prevent a start or a revocation, so a failed write is only logged. */
  void addNamespaces(TokenTable tokens) throws IOException {
    Map<String, String> namespaces = readNamespaces();
    int storedCount = namespaces.size();
    namespaces.putAll(listNamespaces(tokens));
    if (namespaces.size() == storedCount) {
      return;
    }
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.write(
          temporaryFile,
          namespaces.entrySet().stream()
              .map(entry -> entry.getKey() + " " + entry.getValue())
              .toList(),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot write {}; the next start or change of the tokens file tries again", file, e);
    }
  }

  private Map<String, String> readNamespaces() throws IOException {
    Map<String, String> namespaces = new TreeMap<>();
    if (Files.exists(file)) {
      // This character set decodes any damaged byte.
      for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
        String[] fields = line.split(" ", -1);
        if (fields.length == 2) {
          namespaces.put(fields[0], fields[1]);
        }
      }
    }
    return namespaces;
  }

  private static Map<String, String> listNamespaces(TokenTable tokens) {
    Map<String, String> namespaces = new TreeMap<>();
    for (Grant grant : tokens.listGrants()) {
      if (!grant.getPatterns(Right.PRODUCE).isEmpty()) {
        namespaces.put(grant.name(), Objects.toString(grant.isolation().namespace(), NO_NAMESPACE));
      }
    }
    return namespaces;
  }
}
