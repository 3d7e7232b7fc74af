package io.rangelog.cli.broker;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.TokenTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The namespaces that the names of a tokens file have, or had before their lines were deleted.
 * Brokers remember them, and refuse any other. A comment therefore records each producing name
 * whose namespace does not follow from it. Namespaces have the form of {@link
 * Grant#formatNamespace}.
 */
final class NamespaceHistory {
  private static final String COMMENT_FORMAT = "# The name %s keeps the namespace %s";
  private static final Pattern COMMENT =
      Pattern.compile("(?m)^" + COMMENT_FORMAT.replace("%s", "(\\S+)"));

  private final String text;
  private final TokenTable tokens;
  private final Map<String, String> recordedByName = new HashMap<>();

  NamespaceHistory(String text, TokenTable tokens) {
    this.text = text;
    this.tokens = tokens;
    COMMENT
        .matcher(text)
        .results()
        .forEach(match -> recordedByName.put(match.group(1), match.group(2)));
  }

  Optional<String> findNamespace(String tokenName) {
    return Optional.ofNullable(tokens.findGrantByName(tokenName))
        .map(Grant::formatNamespace)
        .or(() -> Optional.ofNullable(recordedByName.get(tokenName)));
  }

  boolean containsNamespace(String namespace) {
    return recordedByName.containsValue(namespace) || findUser(namespace).isPresent();
  }

  /** Returns the name of a present token with {@code namespace}. */
  Optional<String> findUser(String namespace) {
    return tokens.listGrants().stream()
        .filter(grant -> grant.formatNamespace().equals(namespace))
        .map(Grant::name)
        .findFirst();
  }

  /** Returns the file's text with the missing comments, also those of {@code newGrants}. */
  String addComments(Grant... newGrants) {
    List<Grant> grants = new ArrayList<>(tokens.listGrants());
    grants.addAll(List.of(newGrants));
    StringBuilder newText = new StringBuilder(text).append(text.endsWith("\n") ? "" : "\n");
    grants.stream()
        .filter(
            grant -> grant.canProduce() && !grant.formatNamespace().startsWith(grant.name() + ":"))
        .filter(grant -> !grant.formatNamespace().equals(recordedByName.get(grant.name())))
        .map(grant -> COMMENT_FORMAT.formatted(grant.name(), grant.formatNamespace()))
        .distinct()
        .forEach(comment -> newText.append(comment).append('\n'));
    return newText.toString();
  }
}
