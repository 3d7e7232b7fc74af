package io.rangelog.gateway.api;

import io.rangelog.client.group.GroupMembership;
import java.util.HexFormat;

/** The text forms of the IDs that separate topics, and groups, of one name. */
final class InstanceIds {
  private static final int DIGITS_PER_ID = 16;

  private InstanceIds() {}

  static String formatTopicId(long topicId) {
    return HexFormat.of().toHexDigits(topicId);
  }

  static long parseTopicId(String text) {
    requireDigits("parameter topicId", text, DIGITS_PER_ID);
    return HexFormat.fromHexDigitsToLong(text);
  }

  static String formatGroupId(GroupMembership membership) {
    return formatTopicId(membership.topicId())
        + HexFormat.of().toHexDigits(membership.instanceId());
  }

  static GroupMembership parseGroupId(String text, long maxSeenGeneration) {
    requireDigits("field \"groupId\"", text, 2 * DIGITS_PER_ID);
    return new GroupMembership(
        HexFormat.fromHexDigitsToLong(text, 0, DIGITS_PER_ID),
        HexFormat.fromHexDigitsToLong(text, DIGITS_PER_ID, text.length()),
        maxSeenGeneration);
  }

  private static void requireDigits(String name, String text, int digitCount) {
    if (text.length() != digitCount || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "%s must be the %d hexadecimal digits of an earlier response, but is '%.40s'"
              .formatted(name, digitCount, text));
    }
  }
}
