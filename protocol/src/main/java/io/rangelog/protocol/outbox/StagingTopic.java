package io.rangelog.protocol.outbox;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The topic in which one group's workers stage their outputs. No other topic's name has a tilde.
 *
 * @param instanceId keeps a later group of the same name from sharing the topic
 */
public record StagingTopic(String inputTopic, String group, long instanceId) {
  private static final String PREFIX = "outbox~";
  private static final String NAME = "([A-Za-z0-9_][A-Za-z0-9._-]*)";
  private static final Pattern PATTERN =
      Pattern.compile(PREFIX + NAME + "~" + NAME + "~([0-9a-f]{16})");

  /** Returns null for any other topic. */
  public static @Nullable StagingTopic parseName(String name) {
    Matcher matcher = name.startsWith(PREFIX) ? PATTERN.matcher(name) : null;
    return matcher != null && matcher.matches()
        ? new StagingTopic(
            matcher.group(1), matcher.group(2), HexFormat.fromHexDigitsToLong(matcher.group(3)))
        : null;
  }

  public String formatName() {
    return PREFIX + inputTopic + "~" + group + "~" + HexFormat.of().toHexDigits(instanceId);
  }
}
