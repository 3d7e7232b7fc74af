package io.rangelog.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.outbox.StagingTopic;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The name and rights of a token.
 *
 * @param name appears in errors and logs; tokens with the same name share their limits
 * @param patternsByRight topic names, or prefixes that end in {@code *}
 * @param clusterAdmin allows operations on brokers, and nothing on topics
 */
public record Grant(
    String name,
    Map<Right, List<String>> patternsByRight,
    boolean clusterAdmin,
    Isolation isolation,
    Quotas quotas) {
  public static final String NO_NAMESPACE = "none";

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,63}");

  public Grant {
    requireName("a token name", name);
    patternsByRight.forEach(
        (right, patterns) -> NamePatterns.requirePatterns(patterns, right.getKeyword(), "topic"));
  }

  public Grant(String name, Map<Right, List<String>> patternsByRight, boolean clusterAdmin) {
    this(name, patternsByRight, clusterAdmin, Isolation.NONE);
  }

  public Grant(
      String name,
      Map<Right, List<String>> patternsByRight,
      boolean clusterAdmin,
      Isolation isolation) {
    this(name, patternsByRight, clusterAdmin, isolation, Quotas.NONE);
  }

  /** Returns what the shares of limits are counted by. It is never 0, and survives a rotation. */
  long computeOwnerId() {
    return Hashes.hashKey(name.getBytes(UTF_8)) | 1;
  }

  /** Returns whether version 1 of the tokens file can state this grant. */
  boolean hasOnlyRights() {
    return isolation.equals(Isolation.NONE) && quotas.equals(Quotas.NONE);
  }

  /** The message quotes no value, which could be a token that was pasted by mistake. */
  static void requireName(String subject, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          subject
              + " must have 1 to 64 ASCII letters, digits, '.', '_' and '-', and must not start"
              + " with '.' or '-'");
    }
  }

  public List<String> getPatterns(Right right) {
    return patternsByRight.getOrDefault(right, List.of());
  }

  public boolean canProduce() {
    return !getPatterns(Right.PRODUCE).isEmpty();
  }

  /** Returns the namespace as a tokens file has it, or {@link #NO_NAMESPACE}. */
  public String formatNamespace() {
    return Objects.toString(isolation.namespace(), NO_NAMESPACE);
  }

  /** Returns this grant with only the rights and groups that {@code other} has too. */
  Grant intersectRights(Grant other) {
    Map<Right, List<String>> commonPatterns = new EnumMap<>(Right.class);
    for (Right right : Right.values()) {
      List<String> patterns =
          NamePatterns.intersectPatterns(getPatterns(right), other.getPatterns(right));
      if (!patterns.isEmpty()) {
        commonPatterns.put(right, patterns);
      }
    }
    return new Grant(
        name,
        commonPatterns,
        clusterAdmin && other.clusterAdmin,
        new Isolation(
            NamePatterns.intersectPatterns(
                isolation.groupPatterns(), other.isolation.groupPatterns()),
            isolation.namespace()),
        quotas);
  }

  /** Returns this grant with the rights on topics and the groups of {@code other} added. */
  Grant addRights(Grant other) {
    Map<Right, List<String>> allPatterns = new EnumMap<>(Right.class);
    for (Right right : Right.values()) {
      allPatterns.put(right, concatPatterns(getPatterns(right), other.getPatterns(right)));
    }
    return new Grant(
        name,
        allPatterns,
        clusterAdmin,
        new Isolation(
            concatPatterns(isolation.groupPatterns(), other.isolation.groupPatterns()),
            isolation.namespace()),
        quotas);
  }

  private static List<String> concatPatterns(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  boolean allowsAllTopics(Right right) {
    return getPatterns(right).contains("*");
  }

  /**
   * Returns whether the topic is allowed whatever its name is, so that no metadata is needed.
   *
   * @param topicId null if it is not known either
   */
  boolean allowsWithoutName(Right right, @Nullable Long topicId) {
    boolean allowsStagingTopics =
        right == Right.ADMIN
            || (allowsAllTopics(Right.CONSUME) && isolation.groupPatterns().contains("*"));
    return allowsAllTopics(right)
        && (allowsStagingTopics || (topicId != null && !StagingTopic.hasIdTag(topicId)));
  }

  boolean allowsTopic(Right right, String topicName) {
    StagingTopic staging = StagingTopic.parseName(topicName);
    if (staging == null) {
      return NamePatterns.matchesName(getPatterns(right), topicName);
    }
    // It holds outputs that were never committed, so no pattern applies to its own name.
    return right == Right.ADMIN
        ? allowsTopic(Right.ADMIN, staging.inputTopics().getFirst())
        : staging.inputTopics().stream().allMatch(input -> allowsTopic(Right.CONSUME, input))
            && isolation.allowsGroup(staging.group());
  }
}
