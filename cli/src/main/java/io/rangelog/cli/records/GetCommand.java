package io.rangelog.cli.records;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.CommandException;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.RangelogClient;
import io.rangelog.gateway.json.Selections;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog get}. */
@Command(name = "get", description = "Prints the latest record of a key as one line of JSON.")
public final class GetCommand implements Callable<Integer> {
  private final StandardStreams streams;

  @Parameters(index = "0", paramLabel = "TOPIC")
  private String topic = "";

  @Parameters(index = "1", arity = "0..1", paramLabel = "KEY")
  private @Nullable String key;

  @Option(names = "--key-base64", paramLabel = "BASE64", description = "A binary key, for KEY.")
  private @Nullable String keyBase64;

  @Option(names = "--append-time", description = "Add the field appendTime.")
  private boolean includeAppendTime;

  @Mixin private ClientOptions clientOptions = new ClientOptions();

  public GetCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Override
  public Integer call() throws IOException {
    byte[] keyBytes = Selections.parseKey("KEY", key, "--key-base64", keyBase64);
    if (keyBytes == null) {
      throw new IllegalArgumentException("KEY or --key-base64 is required");
    }
    try (RangelogClient client =
        RangelogClient.connect(clientOptions.createConfigBuilder().build())) {
      ConsumerRecord record =
          client
              .getLatest(topic, keyBytes)
              .orElseThrow(
                  () ->
                      new CommandException(
                          "KEY_NOT_FOUND", "topic '" + topic + "' retains no record of the key"));
      new RecordPrinter(streams.output(), includeAppendTime).printRecords(List.of(record));
    }
    return ExitCode.OK;
  }
}
