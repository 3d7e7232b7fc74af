package io.rangelog.protocol.outbox;

import io.rangelog.protocol.GroupLimits;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The topic in which one group's workers stage their outputs. No other topic's name has a tilde.
 *
 * @param inputTopics all topics of the group in ascending order, from which brokers derive the
 *     rights
 * @param instanceId keeps a later group of the same name from sharing the topic
 */
public record StagingTopic(List<String> inputTopics, String group, long instanceId) {
  private static final String PREFIX = "outbox~";

  /** Bits 40 to 55 of each staging topic's ID have this value. */
  private static final long ID_TAG = 0x0b0fL << 40;

  private static final long ID_TAG_MASK = 0xffffL << 40;
  private static final String NAME = "[A-Za-z0-9_][A-Za-z0-9._-]*";
  private static final String NAMES =
      NAME + "(?:~" + NAME + "){0," + (GroupLimits.MAX_TOPICS_PER_GROUP - 1) + "}";
  private static final Pattern PATTERN =
      Pattern.compile(PREFIX + "(" + NAMES + ")~(" + NAME + ")~([0-9a-f]{16})");

  /** Returns null for any other topic. */
  public static @Nullable StagingTopic parseName(String name) {
    Matcher matcher = name.startsWith(PREFIX) ? PATTERN.matcher(name) : null;
    return matcher != null && matcher.matches()
        ? new StagingTopic(
            List.of(matcher.group(1).split("~", -1)),
            matcher.group(2),
            HexFormat.fromHexDigitsToLong(matcher.group(3)))
        : null;
  }

  /** Returns {@code randomId}, with the tag of a staging topic if {@code topicName} is one. */
  public static long tagTopicId(String topicName, long randomId) {
    return parseName(topicName) == null ? randomId : (randomId & ~ID_TAG_MASK) | ID_TAG;
  }

  /** Is true for each staging topic, and by chance for 1 in 65,536 other topics. */
  public static boolean hasIdTag(long topicId) {
    return (topicId & ID_TAG_MASK) == ID_TAG;
  }

  public String formatName() {
    return PREFIX
        + String.join("~", inputTopics)
        + "~"
        + group
        + "~"
        + HexFormat.of().toHexDigits(instanceId);
  }
}
