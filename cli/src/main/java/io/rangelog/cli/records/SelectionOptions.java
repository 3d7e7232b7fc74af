package io.rangelog.cli.records;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.json.Selections;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code consume} that select records by time, key or headers. */
final class SelectionOptions {
  @Option(
      names = "--until",
      paramLabel = "ISO-TIME",
      description =
          "Stop before the records appended at this time. A future time acts as --until-end.")
  private @Nullable String until;

  @Option(names = "--key", paramLabel = "KEY", description = "Read only the records of this key.")
  private @Nullable String key;

  @Option(names = "--key-base64", paramLabel = "BASE64", description = "The same for a binary key.")
  private @Nullable String keyBase64;

  @Option(
      names = "--filter",
      paramLabel = "NAME=VALUE[,VALUE...]",
      description =
          "Read only the records with such a header. VALUE* is a prefix. Repeated filters must all match.")
  private List<String> filters = new ArrayList<>();

  ConsumerOptions applySelection(ConsumerOptions options, StandardStreams streams) {
    Instant untilTime = Selections.parseTime("--until", until);
    if (untilTime != null && untilTime.isAfter(Instant.now())) {
      streams
          .error()
          .println("--until is in the future, so the output ends with the present records.");
    }
    return options
        .withFilter(HeaderFilter.parseConditions(filters))
        .withUntil(untilTime)
        .withKey(Selections.parseKey("--key", key, "--key-base64", keyBase64));
  }

  /** Saving a cursor that was narrowed to one key would lose the positions of all other keys. */
  static void requireWholeCursor(StartPosition start, Consumer consumer) {
    if (start instanceof StartPosition.AfterCursor(Cursor saved)
        && !saved.hasSameKeys(consumer.getCursor())) {
      throw new IllegalArgumentException(
          "--cursor-file covers other keys than --key; use a file of its own for the key");
    }
  }
}
