package io.rangelog.broker.security;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What separates a token from the other tokens of its topics. Only version 2 of the tokens file can
 * state it.
 *
 * @param groupPatterns the groups that the token may join
 * @param namespace null if the token shares its producer IDs with all tokens without a namespace
 */
public record Isolation(List<String> groupPatterns, @Nullable ProducerNamespace namespace) {
  public static final List<String> ALL_GROUPS = List.of("*");
  public static final Isolation NONE = new Isolation(ALL_GROUPS, null);

  public Isolation {
    NamePatterns.requirePatterns(groupPatterns, "groups", "group");
    groupPatterns = List.copyOf(groupPatterns);
  }

  boolean allowsGroup(String groupName) {
    return NamePatterns.matchesName(groupPatterns, groupName);
  }
}
