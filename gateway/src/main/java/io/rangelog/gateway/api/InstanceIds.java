package io.rangelog.gateway.api;

import io.rangelog.client.group.GroupMembership;
import java.util.HexFormat;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The text forms of the IDs that separate topics, and groups, of one name. */
final class InstanceIds {
  private static final int DIGITS_PER_ID = 16;
  private static final String GENERATION_SCOPE = "generation";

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

  /** Returns the fields with which a response reports a worker's generation. */
  static ObjectNode describeGeneration(long generation) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("generation", Long.toString(generation))
        .put("generationToken", CheckedNumbers.formatNumber(GENERATION_SCOPE, generation));
  }

  static long parseGenerationToken(String text) {
    return CheckedNumbers.parseNumber(GENERATION_SCOPE, "field \"generationToken\"", text);
  }

  private static void requireDigits(String name, String text, int digitCount) {
    if (text.length() != digitCount || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "%s must be the %d hexadecimal digits of an earlier response, but is '%.40s'"
              .formatted(name, digitCount, text));
    }
  }
}
