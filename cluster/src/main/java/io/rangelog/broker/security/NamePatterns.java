package io.rangelog.broker.security;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  /** Returns the patterns of the names that match both lists. It is {@code first} if that fits. */
  static List<String> intersectPatterns(List<String> first, List<String> second) {
    return first.stream()
        .flatMap(
            pattern ->
                second.stream().anyMatch(other -> coversPattern(other, pattern))
                    ? Stream.of(pattern)
                    : second.stream().filter(other -> coversPattern(pattern, other)))
        .toList();
  }

  /** A name has no {@code *}, so only a prefix matches the text of another prefix. */
  private static boolean coversPattern(String outer, String inner) {
    return matchesName(List.of(outer), inner);
  }

  /** Returns whether some name matches both lists. */
  public static boolean haveCommonName(List<String> first, List<String> second) {
    return first.stream().anyMatch(pattern -> matchesName(second, pattern.replace("*", "")))
        || second.stream().anyMatch(pattern -> matchesName(first, pattern.replace("*", "")));
  }
}
