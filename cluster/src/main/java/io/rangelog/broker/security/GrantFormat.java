package io.rangelog.broker.security;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;

/** The fields that follow a token's name and hash in a tokens file. */
public final class GrantFormat {
  private static final String CLUSTER_ADMIN = "cluster-admin";
  private static final String GROUPS = "groups=";
  private static final String NAMESPACE = "namespace=";
  private static final String PRODUCE_RATE = "produce-rate=";
  private static final String CONSUME_RATE = "consume-rate=";

  private GrantFormat() {}

  /** Throws an {@link IllegalArgumentException} that quotes no field. */
  static Grant parseGrant(
      String name, List<String> fields, Function<String, ProducerNamespace> namespaceFactory) {
    Map<Right, List<String>> patternsByRight = new EnumMap<>(Right.class);
    List<String> groupPatterns = new ArrayList<>();
    ProducerNamespace namespace = null;
    Quotas quotas = Quotas.NONE;
    for (String field : fields) {
      String prefix = field.substring(0, field.indexOf('=') + 1);
      String value = field.substring(prefix.length());
      if (prefix.equals(GROUPS)) {
        groupPatterns.addAll(splitPatterns(value));
      } else if (prefix.equals(NAMESPACE)) {
        if (namespace != null) {
          throw new IllegalArgumentException("a token can have only one namespace");
        }
        namespace = parseNamespace(value, namespaceFactory);
      } else if (prefix.equals(PRODUCE_RATE)) {
        quotas = new Quotas(parseRate(value), quotas.consumeRate());
      } else if (prefix.equals(CONSUME_RATE)) {
        quotas = new Quotas(quotas.produceRate(), parseRate(value));
      } else if (!field.equals(CLUSTER_ADMIN)) {
        patternsByRight
            .computeIfAbsent(parseRight(prefix), _ -> new ArrayList<>())
            .addAll(splitPatterns(value));
      }
    }
    return new Grant(
        name,
        patternsByRight,
        fields.contains(CLUSTER_ADMIN),
        new Isolation(groupPatterns.isEmpty() ? Isolation.ALL_GROUPS : groupPatterns, namespace),
        quotas);
  }

  public static String formatFields(Grant grant) {
    StringJoiner fields = new StringJoiner(" ");
    for (Right right : Right.values()) {
      if (!grant.getPatterns(right).isEmpty()) {
        fields.add(right.getKeyword() + "=" + String.join(",", grant.getPatterns(right)));
      }
    }
    if (grant.clusterAdmin()) {
      fields.add(CLUSTER_ADMIN);
    }
    Isolation isolation = grant.isolation();
    if (!isolation.groupPatterns().equals(Isolation.ALL_GROUPS)) {
      fields.add(GROUPS + String.join(",", isolation.groupPatterns()));
    }
    if (isolation.namespace() != null) {
      fields.add(NAMESPACE + isolation.namespace());
    }
    if (grant.quotas().produceRate() != 0) {
      fields.add(PRODUCE_RATE + grant.quotas().produceRate());
    }
    if (grant.quotas().consumeRate() != 0) {
      fields.add(CONSUME_RATE + grant.quotas().consumeRate());
    }
    return fields.toString();
  }

  /**
   * Returns the text whose hash the brokers compare. Without isolation it must stay that of release
   * 0.2.0, or an upgraded broker would count as impaired beside older ones.
   */
  static String formatForHash(Grant grant) {
    return "Grant[name=%s, patternsByRight=%s, clusterAdmin=%s]%s"
        .formatted(
            grant.name(),
            grant.patternsByRight(),
            grant.clusterAdmin(),
            grant.hasOnlyRights() ? "" : grant.isolation() + " " + grant.quotas());
  }

  /** The fingerprint keeps a line from mapping the IDs differently under another file's key. */
  private static ProducerNamespace parseNamespace(
      String value, Function<String, ProducerNamespace> namespaceFactory) {
    ProducerNamespace namespace = namespaceFactory.apply(value.replaceFirst(":.*", ""));
    if (!namespace.toString().equals(value)) {
      throw new IllegalArgumentException(
          "the namespace's fingerprint is missing, or belongs to another namespace-key; restore the"
              + " first line of the file in which the token was created");
    }
    return namespace;
  }

  private static long parseRate(String value) {
    if (!value.matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException("a rate must be a whole number of bytes per second");
    }
    return Long.parseLong(value);
  }

  private static List<String> splitPatterns(String value) {
    return List.of(value.split(",", -1));
  }

  private static Right parseRight(String prefix) {
    return Stream.of(Right.values())
        .filter(right -> prefix.equals(right.getKeyword() + "="))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "a right must be produce=PATTERNS, consume=PATTERNS, admin=PATTERNS or"
                        + " cluster-admin, and any other field groups=PATTERNS, namespace=NAME:FINGERPRINT,"
                        + " produce-rate=BYTES or consume-rate=BYTES"));
  }
}
