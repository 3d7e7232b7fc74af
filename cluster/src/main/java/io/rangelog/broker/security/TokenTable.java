package io.rangelog.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.Tokens;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The immutable contents of a tokens file: a header, then one line per token, such as {@code
 * billing sha256:HEX consume=parcels,orders-* groups=billing namespace=billing}. {@code #} starts a
 * comment. The header of version 2 has the key from which the producer namespaces are derived.
 */
public final class TokenTable {
  private static final Pattern HASH = Pattern.compile("sha256:[0-9a-f]{64}");

  private static final String FIELD_START =
      "(sha256|cluster-admin|(produce|consume|admin|groups|namespace|produce-rate|consume-rate)=)";

  /** An invalid line that matches may be the rest of the previous one. */
  private static final Pattern CONTINUATION_LINE = Pattern.compile("^" + FIELD_START);

  /** An invalid line that does not match is a note, and protects nothing. */
  private static final Pattern TOKEN_LINE = Pattern.compile("^\\S+\\s+" + FIELD_START + "|sha256");

  private static final Pattern VERSION_2_HEADER =
      Pattern.compile(Tokens.VERSION_2_HEADER_PREFIX + "([0-9a-f]{64})");

  private final String header;

  /** Null in version 1. */
  private final byte @Nullable [] namespaceKey;

  private final Map<String, Grant> grantsByHash = new LinkedHashMap<>();
  private final Map<String, Grant> lastGrantsByName = new HashMap<>();
  private final Map<String, Grant> grantsByOwnerKey = new HashMap<>();
  private long hash;

  private TokenTable(String header) {
    this.header = header;
    Matcher matcher = VERSION_2_HEADER.matcher(header);
    if (matcher.matches()) {
      namespaceKey = HexFormat.of().parseHex(matcher.group(1));
    } else if (header.equals(Tokens.VERSION_1_HEADER)) {
      namespaceKey = null;
    } else {
      throw new IllegalArgumentException(
          "the first line must be '%s', or '%s' and 64 lowercase hexadecimal digits"
              .formatted(Tokens.VERSION_1_HEADER, Tokens.VERSION_2_HEADER_PREFIX));
    }
  }

  /**
   * Parses a tokens file.
   *
   * @throws IllegalArgumentException with the line number, but without the line's text
   */
  public static TokenTable parse(String text) {
    List<String> lines = stripComments(text);
    String header = lines.stream().filter(line -> !line.isEmpty()).findFirst().orElse("");
    TokenTable table = new TokenTable(header);
    for (int index = lines.indexOf(header) + 1; index < lines.size(); index++) {
      try {
        if (!lines.get(index).isEmpty()) {
          table.addLine(lines.get(index));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    return table.computeHash();
  }

  /** Returns the table of the tokens whose grants pass {@code filter}. */
  public TokenTable filterTokens(Predicate<Grant> filter) {
    TokenTable table = new TokenTable(header);
    grantsByHash.forEach(
        (tokenHash, grant) -> {
          if (filter.test(grant)) {
            table.addGrant(tokenHash, grant);
          }
        });
    return table.computeHash();
  }

  /**
   * Returns this table without the tokens and rights that {@code text}, which may be invalid, has
   * clearly revoked. It never adds a right. A text that has another header, or that ends inside a
   * line, revokes nothing, and neither does an invalid line. One without a hash may be the rest of
   * the previous line, which then revokes nothing either.
   */
  public TokenTable applyRevocations(String text) {
    List<String> lines = stripComments(text).stream().filter(line -> !line.isEmpty()).toList();
    List<Optional<Map.Entry<String, Grant>>> entries =
        lines.stream().map(this::tryParseLine).toList();
    if (lines.size() < 2
        || !lines.getFirst().equals(header)
        || (!text.endsWith("\n") && entries.getLast().map(this::lacksNamespace).orElse(true))) {
      return this;
    }
    Map<String, Grant> editedByHash = new HashMap<>();
    Set<String> uncertainWords = new HashSet<>();
    for (int index = 1; index < lines.size(); index++) {
      Map.Entry<String, Grant> entry = entries.get(index).orElse(null);
      if (entry == null && !TOKEN_LINE.matcher(lines.get(index)).find()) {
        continue;
      }
      if (entry == null) {
        // With a hash, the line belongs to no other token of its name.
        Matcher hashMatcher = HASH.matcher(lines.get(index));
        uncertainWords.addAll(
            hashMatcher.find()
                ? hashMatcher.reset().results().map(MatchResult::group).toList()
                : List.of(lines.get(index).split("\\s+", -1)[0]));
      } else if (index + 1 < lines.size()
          && CONTINUATION_LINE.matcher(lines.get(index + 1)).find()
          && !HASH.matcher(lines.get(index + 1)).find()) {
        // The invalid line may be the rest of this one.
        uncertainWords.add(entry.getKey());
      } else {
        editedByHash.merge(entry.getKey(), entry.getValue(), Grant::intersectRights);
      }
    }
    TokenTable table = new TokenTable(header);
    grantsByHash.forEach(
        (tokenHash, grant) -> {
          Grant edited = editedByHash.get(tokenHash);
          if (edited != null) {
            table.addGrant(tokenHash, grant.intersectRights(edited));
          } else if (uncertainWords.contains(tokenHash) || uncertainWords.contains(grant.name())) {
            table.addGrant(tokenHash, grant);
          }
        });
    return table.computeHash();
  }

  /** Returns the line that gives {@code grant} to {@code token}. It holds only the token's hash. */
  public static String formatLine(String token, Grant grant) {
    return String.join(" ", grant.name(), Tokens.hashToken(token), GrantFormat.formatFields(grant))
        .strip();
  }

  /** Returns whether the file has version 2, which brokers before release 0.3.0 refuse. */
  public boolean supportsIsolation() {
    return namespaceKey != null;
  }

  /** Throws {@link IllegalArgumentException} unless {@link #supportsIsolation}. */
  public ProducerNamespace deriveNamespace(String name) {
    if (namespaceKey == null) {
      throw createVersionError();
    }
    return new ProducerNamespace(namespaceKey, name);
  }

  /** Returns one grant per token, in the order of the file. */
  public List<Grant> listGrants() {
    return List.copyOf(grantsByHash.values());
  }

  /** Returns the grant of the last token with {@code name}. */
  public @Nullable Grant findGrantByName(String name) {
    return lastGrantsByName.get(name);
  }

  public int getTokenCount() {
    return grantsByHash.size();
  }

  public boolean containsToken(String token) {
    return !token.isEmpty() && grantsByHash.containsKey(Tokens.hashToken(token));
  }

  /** Returns 0 for a token that is unknown or has no produce quota. */
  public long getProduceRate(String token) {
    Grant grant = token.isEmpty() ? null : findGrant(Tokens.hashToken(token));
    return grant == null ? 0 : grant.quotas().produceRate();
  }

  /** Returns null for an unknown token, and the empty string for one without a namespace. */
  public @Nullable String findNamespaceFingerprint(String token) {
    Grant grant = token.isEmpty() ? null : findGrant(Tokens.hashToken(token));
    if (grant == null) {
      return null;
    }
    ProducerNamespace namespace = grant.isolation().namespace();
    return namespace == null ? "" : namespace.getFingerprint();
  }

  /** Ignores comments and the order of the lines. */
  public long getHash() {
    return hash;
  }

  @Nullable Grant findGrant(String tokenHash) {
    return grantsByHash.getOrDefault(tokenHash, grantsByOwnerKey.get(tokenHash));
  }

  /** Returns what {@link #findGrant} takes for the combined rights of all tokens of one name. */
  static String formatOwnerKey(long ownerId) {
    return "owner:" + ownerId;
  }

  /** Throws if a token or a name of {@code previous} has another namespace in this table. */
  void requireNamespacesOf(TokenTable previous) {
    grantsByHash.forEach(
        (tokenHash, grant) -> {
          requireSameNamespace(previous.findGrant(tokenHash), grant);
          requireSameNamespace(previous.findGrantByName(grant.name()), grant);
        });
  }

  private static void requireSameNamespace(@Nullable Grant earlier, Grant grant) {
    if (earlier != null && !earlier.formatNamespace().equals(grant.formatNamespace())) {
      throw new IllegalArgumentException(
          ("the namespace of token '%s' must stay %s, but is %s: its producers' retries would be"
                  + " stored twice")
              .formatted(grant.name(), earlier.formatNamespace(), grant.formatNamespace()));
    }
  }

  /** Brokers refuse a file whose last line is cut before its namespace, although it parses. */
  private boolean lacksNamespace(Map.Entry<String, Grant> entry) {
    Grant known = findGrant(entry.getKey());
    return known != null
        && known.isolation().namespace() != null
        && entry.getValue().isolation().namespace() == null;
  }

  private Optional<Map.Entry<String, Grant>> tryParseLine(String line) {
    try {
      return Optional.of(parseLine(line));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static List<String> stripComments(String text) {
    return text.lines().map(line -> line.replaceFirst("#.*", "").strip()).toList();
  }

  private TokenTable computeHash() {
    SortedMap<String, String> textsByHash = new TreeMap<>();
    grantsByHash.forEach(
        (tokenHash, grant) -> textsByHash.put(tokenHash, GrantFormat.formatForHash(grant)));
    hash = Hashes.hashKey(textsByHash.toString().getBytes(UTF_8));
    return this;
  }

  private void addLine(String line) {
    Map.Entry<String, Grant> entry = parseLine(line);
    addGrant(entry.getKey(), entry.getValue());
  }

  /** Returns the token's hash and its grant. */
  private Map.Entry<String, Grant> parseLine(String line) {
    List<String> fields = List.of(line.split("\\s+", -1));
    if (fields.size() < 2 || !HASH.matcher(fields.get(1)).matches()) {
      throw new IllegalArgumentException(
          "field 2 must be 'sha256:' and 64 lowercase hexadecimal digits");
    }
    Grant grant =
        GrantFormat.parseGrant(
            fields.getFirst(), fields.subList(2, fields.size()), this::deriveNamespace);
    if (!supportsIsolation() && !grant.hasOnlyRights()) {
      throw createVersionError();
    }
    return Map.entry(fields.get(1), grant);
  }

  private void addGrant(String tokenHash, Grant grant) {
    if (grantsByHash.put(tokenHash, grant) != null) {
      throw new IllegalArgumentException("an earlier line has the same hash");
    }
    requireSameNamespace(lastGrantsByName.put(grant.name(), grant), grant);
    grantsByOwnerKey.merge(
        formatOwnerKey(grant.computeOwnerId()),
        grant,
        (earlier, later) -> later.addRights(earlier));
  }

  private static IllegalArgumentException createVersionError() {
    return new IllegalArgumentException(
        "a tokens file of version 1 holds only rights: run `rangelog token upgrade` after"
            + " `rangelog cluster finalize-upgrade`, or create the token with --no-isolation");
  }
}
