package io.rangelog.broker.archive;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object that one broker process writes for one round of {@link ArchiveProbe}. A copy of the
 * store lacks the markers of later rounds.
 *
 * @param incarnation tells apart the clusters that share an ID, such as a drill and its original
 */
record RoundMarker(int brokerId, long round, long incarnation) {
  /**
   * The first digit of a round is limited, so that no listed key can make the next one overflow.
   */
  private static final Pattern KEY =
      Pattern.compile(".*/(0|[1-9][0-9]{0,9})-([0-3][0-9a-f]{15})-([0-9a-f]{16})");

  /** Returns nothing for any other key. */
  static Optional<RoundMarker> parseKey(String key) {
    return Optional.of(KEY.matcher(key))
        .filter(Matcher::matches)
        .filter(parts -> Long.parseLong(parts.group(1)) <= Integer.MAX_VALUE)
        .map(
            parts ->
                new RoundMarker(
                    Integer.parseInt(parts.group(1)),
                    HexFormat.fromHexDigitsToLong(parts.group(2)),
                    HexFormat.fromHexDigitsToLong(parts.group(3))));
  }

  String formatKey(ArchiveStore store) {
    return "%s-%016x-%016x".formatted(store.getMarkerKey(brokerId), round, incarnation);
  }
}
