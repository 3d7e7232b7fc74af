package io.rangelog.broker.security;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The name and rights of a token.
 *
 * @param name appears in errors and logs; tokens with the same name share their limits
 * @param patternsByRight topic names, or prefixes that end in {@code *}
 * @param clusterAdmin allows operations on brokers, and nothing on topics
 */
public record Grant(String name, Map<Right, List<String>> patternsByRight, boolean clusterAdmin) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,63}");
  private static final Pattern TOPIC_PATTERN = Pattern.compile("[A-Za-z0-9._-]+\\*?|\\*");

  public Grant {
    // The messages quote no value, which could be a token that was pasted by mistake.
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a token name must have 1 to 64 ASCII letters, digits, '.', '_' and '-', and must not"
              + " start with '.' or '-'");
    }
    patternsByRight.forEach(
        (right, patterns) -> {
          if (!patterns.stream().allMatch(TOPIC_PATTERN.asMatchPredicate())) {
            throw new IllegalArgumentException(
                "each " + right.getKeyword() + " pattern must be a topic name, PREFIX* or *");
          }
        });
  }

  List<String> getPatterns(Right right) {
    return patternsByRight.getOrDefault(right, List.of());
  }

  boolean allowsAllTopics(Right right) {
    return getPatterns(right).contains("*");
  }

  boolean allowsTopic(Right right, String topicName) {
    for (String pattern : getPatterns(right)) {
      if (pattern.endsWith("*")
          ? topicName.regionMatches(0, pattern, 0, pattern.length() - 1)
          : topicName.equals(pattern)) {
        return true;
      }
    }
    return false;
  }
}
