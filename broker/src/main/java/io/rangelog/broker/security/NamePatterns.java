package io.rangelog.broker.security;

import java.util.List;
import java.util.regex.Pattern;

/** Patterns for the names of topics and groups: a name, {@code PREFIX*} or {@code *}. */
public final class NamePatterns {
  private static final Pattern SYNTAX = Pattern.compile("[A-Za-z0-9._-]+\\*?|\\*");

  private NamePatterns() {}

  /** The message quotes no pattern, which could be a token that was pasted by mistake. */
  static void requirePatterns(List<String> patterns, String keyword, String subject) {
    if (!patterns.stream().allMatch(SYNTAX.asMatchPredicate())) {
      throw new IllegalArgumentException(
          "each %s pattern must be a %s name, PREFIX* or *".formatted(keyword, subject));
    }
  }

  static boolean matchesName(List<String> patterns, String name) {
    for (String pattern : patterns) {
      if (pattern.endsWith("*")
          ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
          : name.equals(pattern)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether some name matches both lists. */
  public static boolean haveCommonName(List<String> first, List<String> second) {
    return first.stream().anyMatch(pattern -> matchesName(second, pattern.replace("*", "")))
        || second.stream().anyMatch(pattern -> matchesName(first, pattern.replace("*", "")));
  }
}
