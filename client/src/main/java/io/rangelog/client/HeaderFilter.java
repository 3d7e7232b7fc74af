package io.rangelog.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects records by their headers. A record matches if it meets every condition, and it meets a
 * condition if any of its headers of that name has one of the values or prefixes. Immutable.
 *
 * <p>Methods that create a filter throw {@link IllegalArgumentException} for an empty name or
 * value, and for more than 16 conditions or 4 KiB.
 */
public final class HeaderFilter {
  /** The filter without conditions. */
  public static final HeaderFilter MATCH_ALL = parseConditions(List.of());

  private final io.rangelog.protocol.HeaderFilter matcher;

  private HeaderFilter(io.rangelog.protocol.HeaderFilter matcher) {
    this.matcher = matcher;
  }

  /** Returns a filter for the records with a header {@code name} that equals any of the values. */
  public static HeaderFilter matchValues(String name, String... values) {
    return new HeaderFilter(io.rangelog.protocol.HeaderFilter.matchValues(name, values));
  }

  /** Returns a filter for the records with a header {@code name} that starts with the prefix. */
  public static HeaderFilter matchPrefix(String name, String prefix) {
    return new HeaderFilter(io.rangelog.protocol.HeaderFilter.matchPrefix(name, prefix));
  }

  /**
   * Parses one condition, {@code NAME=VALUE[,VALUE...]}. {@code VALUE*} is a prefix. A backslash
   * escapes any of {@code \ = , *}, and {@code \xHH} is one byte of a binary value.
   */
  public static HeaderFilter parse(String condition) {
    return parseConditions(List.of(condition));
  }

  /** Parses conditions that must all be met, each as in {@link #parse}. */
  public static HeaderFilter parseConditions(List<String> conditions) {
    return new HeaderFilter(io.rangelog.protocol.HeaderFilter.parseConditions(conditions));
  }

  /** Returns a filter for the records that match both this filter and {@code other}. */
  public HeaderFilter and(HeaderFilter other) {
    return new HeaderFilter(matcher.and(other.matcher));
  }

  /** Returns whether the filter has no condition. */
  public boolean matchesAll() {
    return matcher.matchesAll();
  }

  /** Returns the conditions as {@link #parseConditions} takes them. */
  public List<String> formatConditions() {
    return matcher.formatConditions();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HeaderFilter filter && matcher.equals(filter.matcher);
  }

  @Override
  public int hashCode() {
    return matcher.hashCode();
  }

  @Override
  public String toString() {
    return matcher.toString();
  }
}
