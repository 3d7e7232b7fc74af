package io.rangelog.cli.broker;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.Isolation;
import io.rangelog.broker.security.NamePatterns;
import io.rangelog.broker.security.ProducerNamespace;
import io.rangelog.broker.security.Quotas;
import io.rangelog.broker.security.Right;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.cli.admin.ByteSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@code token create}. A rotation inherits the isolation and quotas that they do
 * not set.
 */
final class GrantOptions {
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

  @Option(
      names = "--groups",
      split = ",",
      paramLabel = "PATTERN",
      description = "Groups to join (default: NAME and NAME.*).")
  private List<String> groupPatterns = new ArrayList<>();

  @Option(
      names = "--namespace",
      paramLabel = "TOKEN",
      description = "Share the producer IDs of the token with this name.")
  private @Nullable String namespaceName;

  // It keeps the producer IDs and groups of a token of 0.2.0, or of clients without tokens. It is
  // off because two services with one producer ID then lose records, so turn it on only to continue
  // such a service, or before an upgrade is finalized (journal/switches.md).
  @Option(
      names = "--no-isolation",
      description = "Allow all groups, and share producer IDs with all tokens without a namespace.")
  private boolean omitsIsolation;

  @Option(
      names = "--produce-rate",
      paramLabel = "SIZE",
      description = "Bytes per second to each broker, such as 10MB (default: 0, no limit).")
  private @Nullable String produceRate;

  @Option(
      names = "--consume-rate",
      paramLabel = "SIZE",
      description = "Bytes per second from each broker (default: 0, no limit).")
  private @Nullable String consumeRate;

  Grant createGrant(String name, TokenTable tokens, NamespaceHistory history) {
    Grant grant =
        new Grant(
            name,
            Map.of(
                Right.PRODUCE, producePatterns,
                Right.CONSUME, consumePatterns,
                Right.ADMIN, adminPatterns),
            clusterAdmin,
            new Isolation(
                selectGroupPatterns(name, tokens), selectNamespace(name, tokens, history)),
            selectQuotas(tokens.findGrantByName(name)));
    String expected = history.findNamespace(name).orElse(grant.formatNamespace());
    if (!expected.equals(grant.formatNamespace())) {
      throw new IllegalArgumentException(
          "the name '%s' has the namespace %s, and with another its producers' retries would be stored twice: pass %s, or choose another name"
              .formatted(
                  name,
                  expected,
                  expected.equals(Grant.NO_NAMESPACE) ? "--no-isolation" : "--namespace " + name));
    }
    return grant;
  }

  private Quotas selectQuotas(@Nullable Grant rotated) {
    Quotas inherited = rotated == null ? Quotas.NONE : rotated.quotas();
    return new Quotas(
        produceRate == null
            ? inherited.produceRate()
            : ByteSizes.parseSize("--produce-rate", produceRate),
        consumeRate == null
            ? inherited.consumeRate()
            : ByteSizes.parseSize("--consume-rate", consumeRate));
  }

  private @Nullable ProducerNamespace selectNamespace(
      String name, TokenTable tokens, NamespaceHistory history) {
    if (namespaceName != null) {
      return selectSharedNamespace(name, namespaceName, tokens, history);
    }
    if (omitsIsolation) {
      return null;
    }
    Grant rotated = tokens.findGrantByName(name);
    if (rotated != null) {
      return rotated.isolation().namespace();
    }
    ProducerNamespace namespace = tokens.deriveNamespace(name);
    Optional<String> user = history.findUser(namespace.toString());
    if (user.isPresent()) {
      throw new IllegalArgumentException(
          "token '%1$s' uses the namespace '%2$s': choose another name, or pass --namespace %1$s to share its producer IDs"
              .formatted(user.get(), name));
    }
    return namespace;
  }

  private static @Nullable ProducerNamespace selectSharedNamespace(
      String name, String sharedName, TokenTable tokens, NamespaceHistory history) {
    Optional<String> known = history.findNamespace(sharedName);
    if (known.isPresent()) {
      return known.get().equals(Grant.NO_NAMESPACE)
          ? null
          : tokens.deriveNamespace(known.get().replaceFirst(":.*", ""));
    }
    ProducerNamespace namespace = tokens.deriveNamespace(sharedName);
    if (!sharedName.equals(name) && !history.containsNamespace(namespace.toString())) {
      throw new IllegalArgumentException(
          "--namespace names no token and no namespace of the file. If that token was deleted, create it again first");
    }
    return namespace;
  }

  private List<String> selectGroupPatterns(String name, TokenTable tokens) {
    if (!groupPatterns.isEmpty()) {
      return groupPatterns;
    }
    if (omitsIsolation) {
      return Isolation.ALL_GROUPS;
    }
    Grant rotated = tokens.findGrantByName(name);
    if (rotated != null) {
      return rotated.isolation().groupPatterns();
    }
    List<String> ownPatterns = List.of(name, name + ".*");
    for (Grant other : tokens.listGrants()) {
      List<String> otherPatterns = other.isolation().groupPatterns();
      if (!otherPatterns.contains("*") && NamePatterns.haveCommonName(ownPatterns, otherPatterns)) {
        throw new IllegalArgumentException(
            "the groups %s overlap the groups %s of token '%s': choose another name, or pass --groups"
                .formatted(ownPatterns, otherPatterns, other.name()));
      }
    }
    return ownPatterns;
  }
}
