package io.rangelog.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.Tokens;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable contents of a tokens file: {@link Tokens#FILE_HEADER}, then one line per token,
 * such as {@code billing sha256:HEX consume=parcels,orders-* cluster-admin}. {@code #} starts a
 * comment.
 */
public final class TokenTable {
  private static final String CLUSTER_ADMIN = "cluster-admin";
  private static final Pattern HASH = Pattern.compile("sha256:[0-9a-f]{64}");

  private final Map<String, Grant> grantsByHash = new HashMap<>();

  private long hash;

  private TokenTable() {}

  /**
   * Parses a tokens file.
   *
   * @throws IllegalArgumentException with the line number, but without the line's text
   */
  public static TokenTable parse(String text) {
    TokenTable table = new TokenTable();
    List<String> lines = text.replaceFirst("^\ufeff", "").lines().toList();
    boolean hasHeader = false;
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      if (line.isEmpty()) {
        continue;
      }
      if (hasHeader) {
        try {
          table.addLine(line);
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException("line " + (index + 1) + ": " + e.getMessage(), e);
        }
      } else if (line.equals(Tokens.FILE_HEADER)) {
        hasHeader = true;
      } else {
        break;
      }
    }
    if (!hasHeader) {
      throw new IllegalArgumentException("the first line must be '" + Tokens.FILE_HEADER + "'");
    }
    table.hash = Hashes.hashKey(new TreeMap<>(table.grantsByHash).toString().getBytes(UTF_8));
    return table;
  }

  /** Returns the line that gives {@code grant} to {@code token}. It holds only the token's hash. */
  public static String formatLine(String token, Grant grant) {
    StringJoiner line = new StringJoiner(" ").add(grant.name()).add(Tokens.hashToken(token));
    for (Right right : Right.values()) {
      if (!grant.getPatterns(right).isEmpty()) {
        line.add(right.getKeyword() + "=" + String.join(",", grant.getPatterns(right)));
      }
    }
    return (grant.clusterAdmin() ? line.add(CLUSTER_ADMIN) : line).toString();
  }

  public int getTokenCount() {
    return grantsByHash.size();
  }

  public boolean containsToken(String token) {
    return !token.isEmpty() && grantsByHash.containsKey(Tokens.hashToken(token));
  }

  /** Ignores comments and the order of the lines. */
  public long getHash() {
    return hash;
  }

  @Nullable Grant findGrant(String tokenHash) {
    return grantsByHash.get(tokenHash);
  }

  private void addLine(String line) {
    List<String> fields = List.of(line.split("\\s+", -1));
    if (fields.size() < 2 || !HASH.matcher(fields.get(1)).matches()) {
      throw new IllegalArgumentException(
          "field 2 must be 'sha256:' and 64 lowercase hexadecimal digits");
    }
    Map<Right, List<String>> patternsByRight = new EnumMap<>(Right.class);
    boolean clusterAdmin = false;
    for (String field : fields.subList(2, fields.size())) {
      if (field.equals(CLUSTER_ADMIN)) {
        clusterAdmin = true;
      } else {
        patternsByRight
            .computeIfAbsent(parseRight(field), _ -> new ArrayList<>())
            .addAll(List.of(field.substring(field.indexOf('=') + 1).split(",", -1)));
      }
    }
    Grant grant = new Grant(fields.getFirst(), patternsByRight, clusterAdmin);
    if (grantsByHash.put(fields.get(1), grant) != null) {
      throw new IllegalArgumentException("an earlier line has the same hash");
    }
  }

  private static Right parseRight(String field) {
    return Stream.of(Right.values())
        .filter(right -> field.startsWith(right.getKeyword() + "="))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "a right must be produce=PATTERNS, consume=PATTERNS, admin=PATTERNS or "
                        + CLUSTER_ADMIN));
  }
}
