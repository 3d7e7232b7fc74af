package io.rangelog.protocol.outbox;

import io.rangelog.protocol.proto.OutboxProgress;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names one output for operators. */
public record OutputId(long outboxId, long index) {
  private static final Pattern PATTERN = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})");

  public static OutputId findFirstUnpublished(OutboxProgress progress) {
    return new OutputId(progress.getOutboxId(), progress.getPublishedCount());
  }

  public static OutputId parse(String text) {
    Matcher matcher = PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not the ID of an output, as 'group describe' prints it");
    }
    return new OutputId(
        HexFormat.fromHexDigitsToLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(outboxId) + "-" + index;
  }
}
