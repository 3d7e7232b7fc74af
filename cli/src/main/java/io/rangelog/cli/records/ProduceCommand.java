package io.rangelog.cli.records;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.produce.KeyAvailability;
import io.rangelog.client.produce.SendTimeoutControl;
import io.rangelog.gateway.json.LineReader;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.server.process.SignalHook;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog produce}. */
@Command(
    name = "produce",
    description =
        "Sends the JSON Lines {\"key\": \"...\", \"value\": \"...\"} on stdin, and prints how many"
            + " were appended, were duplicates and failed.")
public final class ProduceCommand implements Callable<Integer> {
  /** A JSON escape takes up to six bytes for each byte of a record. */
  private static final int MAX_LINE_BYTES = 8 * Limits.MAX_RECORD_BYTES;

  private static final long MIN_OUTSTANDING_BYTES = 256 << 10;
  private static final long MAX_OUTSTANDING_BYTES = 32 << 20;
  private static final long MAX_SPILLED_BYTES = 2L << 30;

  /** Each spilled line of a named producer is a gap in its sequences, which brokers must store. */
  private static final long MAX_SPILLED_SEQUENCE_COUNT = 500_000;

  private static final long DRAIN_INTERVAL_MILLIS = 20;

  private final StandardStreams streams;

  @Parameters(paramLabel = "TOPIC")
  private String topic = "";

  @Option(
      names = "--producer-id",
      paramLabel = "ID",
      description = "Makes the input safe to send again. Requires --first-sequence.")
  private @Nullable String producerId;

  @Option(
      names = "--first-sequence",
      paramLabel = "N",
      description = "Sequence of the first line. Each further non-blank line takes the next one.")
  private @Nullable Long firstSequence;

  @Mixin private ClientOptions clientOptions = new ClientOptions();

  public ProduceCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Override
  public Integer call() throws IOException {
    if ((producerId == null) != (firstSequence == null)) {
      throw new IllegalArgumentException(
          "--producer-id and --first-sequence require each other: a sequence that was already used"
              + " marks a record as a duplicate, so there is no safe default");
    }
    if (firstSequence != null && firstSequence < 0) {
      throw new IllegalArgumentException(
          "--first-sequence must be at least 0, but is " + firstSequence);
    }
    // A full send buffer would refuse the records of unavailable keys before their timeout, so
    // LineDispatcher bounds the outstanding records instead.
    ClientConfig config =
        clientOptions.createConfigBuilder().setSendBufferBytes(Integer.MAX_VALUE).build();
    try (RangelogClient client = RangelogClient.connect(config)) {
      ProduceProgress progress = new ProduceProgress(streams);
      try (LineDispatcher dispatcher = createDispatcher(client, progress, config.sendTimeout());
          ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
          SignalHook _ = new SignalHook(progress::finishAfterSignal)) {
        var _ =
            timer.scheduleWithFixedDelay(
                dispatcher::sendSpilledLines, 0, DRAIN_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        try {
          sendLines(dispatcher, progress);
        } finally {
          progress.finish();
        }
      }
      return progress.hasFailures() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
  }

  private LineDispatcher createDispatcher(
      RangelogClient client, ProduceProgress progress, Duration timeout) {
    Function<InputLine, CompletableFuture<SendResult>> sender;
    KeyAvailability availability;
    if (producerId == null || firstSequence == null) {
      Producer producer = client.createProducer(topic);
      availability = (KeyAvailability) producer;
      sender = line -> producer.send(line.record().key, line.record().value, line.record().headers);
    } else {
      SequencedProducer producer = client.createProducer(topic, producerId);
      long baseSequence = firstSequence;
      availability = (KeyAvailability) producer;
      sender =
          line ->
              producer.send(
                  baseSequence + line.index(),
                  line.record().key,
                  line.record().value,
                  line.record().headers);
    }
    ((SendTimeoutControl) availability).excludeQueueTime();
    SpilledLines spilled =
        new SpilledLines(
            Path.of(System.getProperty("java.io.tmpdir")),
            MAX_SPILLED_BYTES,
            producerId == null ? Long.MAX_VALUE : MAX_SPILLED_SEQUENCE_COUNT);
    return new LineDispatcher(
        sender,
        availability,
        progress,
        new OutstandingBytes(
            new ReadAheadLimit(
                MIN_OUTSTANDING_BYTES, MAX_OUTSTANDING_BYTES, timeout, System::nanoTime)),
        spilled,
        timeout);
  }

  private void sendLines(LineDispatcher dispatcher, ProduceProgress progress) throws IOException {
    LineReader lines = new LineReader(streams.input(), MAX_LINE_BYTES);
    // A failed line keeps its index, so the corrected input repeats the other lines' sequences.
    for (long index = 0; lines.readLine() && progress.startLine(); index++) {
      long lineNumber = lines.getLineNumber();
      if (lines.isOversized()) {
        progress.recordFailure(
            lineNumber,
            ErrorCode.RECORD_TOO_LARGE.name(),
            "the line exceeds %d bytes, and the limit for a record is %d bytes"
                .formatted(MAX_LINE_BYTES, Limits.MAX_RECORD_BYTES));
        continue;
      }
      try {
        ByteBuffer text = ByteBuffer.wrap(lines.getArray(), lines.getOffset(), lines.getLength());
        dispatcher.dispatchLine(InputLine.parse(index, lineNumber, text));
      } catch (MalformedDataException e) {
        progress.recordFailure(lineNumber, "MALFORMED_INPUT", String.valueOf(e.getMessage()));
      } catch (IllegalArgumentException e) {
        progress.recordFailure(
            lineNumber, ErrorCode.INVALID_ARGUMENT.name(), String.valueOf(e.getMessage()));
      }
    }
  }
}
