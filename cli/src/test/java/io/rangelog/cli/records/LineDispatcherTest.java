package io.rangelog.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.SendException;
import io.rangelog.client.SendResult;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineDispatcherTest {
  private static final int LIMIT_BYTES = 2000;
  private static final HashInterval LOWER_HALF = HashInterval.ALL.getLowerHalf();
  private static final String FIRST_KEY = findKey(LOWER_HALF.getLowerHalf());
  private static final String SECOND_KEY = findKey(LOWER_HALF.getUpperHalf());
  private static final String HEALTHY_KEY = findKey(HashInterval.ALL.getUpperHalf());

  private record Send(InputLine line, CompletableFuture<SendResult> future) {}

  @TempDir Path directory;
  private final ByteArrayOutputStream errors = new ByteArrayOutputStream();
  private final List<Send> sends = new ArrayList<>();
  private IntervalSet unavailableKeys = IntervalSet.of(LOWER_HALF);
  private LineDispatcher dispatcher;
  private int lineCount;

  @AfterEach
  void closeDispatcher() {
    dispatcher.close();
  }

  @Test
  void unavailableKeysNeitherFailNorBlockAndKeepTheirOrder() {
    startDispatcher(directory, Long.MAX_VALUE);
    for (int i = 0; i < 100; i++) {
      for (String key : List.of(FIRST_KEY, SECOND_KEY, HEALTHY_KEY)) {
        assertThat(tryDispatchLine(key)).isTrue();
        acknowledgeAvailableKeys();
      }
    }
    assertThat(listSentIndexes(HEALTHY_KEY)).hasSize(100);
    assertThat(listSentIndexes(FIRST_KEY)).hasSizeLessThan(10);

    unavailableKeys = IntervalSet.of(LOWER_HALF.getLowerHalf());
    for (int i = 0; i < 100; i++) {
      while (!tryDispatchLine(SECOND_KEY)) {
        acknowledgeAvailableKeys();
      }
    }
    drainLines();
    assertThat(listSentIndexes(SECOND_KEY)).hasSize(200).isSorted();

    unavailableKeys = IntervalSet.EMPTY;
    drainLines();
    assertThat(listSentIndexes(FIRST_KEY)).hasSize(100).isSorted();
    assertThat(errors.toString(UTF_8)).isEmpty();
  }

  @Test
  void inputWaitsWhileAllKeysAreUnavailable() {
    startDispatcher(directory, Long.MAX_VALUE);
    unavailableKeys = IntervalSet.ALL;

    assertThat(dispatchUntilRefusal()).isEqualTo(sends.size());
  }

  @Test
  void inputWaitsAtTheLimitOfSpilledLines() {
    startDispatcher(directory, 5);

    assertThat(dispatchUntilRefusal()).isEqualTo(sends.size() + 5);
  }

  @Test
  void inputWaitsIfTheTemporaryFileCannotBeWritten() {
    startDispatcher(directory.resolve("missing"), Long.MAX_VALUE);

    assertThat(dispatchUntilRefusal()).isEqualTo(sends.size());
    assertThat(errors.toString(UTF_8)).isEmpty();
  }

  @Test
  void spilledLinesFailOnlyAfterASendHasTimedOut() {
    startDispatcher(directory, 5);
    dispatchUntilRefusal();
    drainLines();
    assertThat(errors.toString(UTF_8)).isEmpty();

    sends
        .getFirst()
        .future()
        .completeExceptionally(
            new SendException(ErrorCode.TIMEOUT, SendException.Outcome.NOT_STORED, "planted"));
    dispatcher.sendSpilledLines();

    assertThat(errors.toString(UTF_8).lines())
        .hasSize(6)
        .allMatch(line -> line.startsWith("TIMEOUT: line "));
  }

  private void startDispatcher(Path spillDirectory, long maxSpilledLineCount) {
    StandardStreams streams =
        new StandardStreams(
            InputStream.nullInputStream(),
            OutputStream.nullOutputStream(),
            new PrintStream(errors, true, UTF_8));
    dispatcher =
        new LineDispatcher(
            line -> {
              sends.add(new Send(line, new CompletableFuture<>()));
              return sends.getLast().future();
            },
            () -> unavailableKeys,
            new ProduceProgress(streams),
            new OutstandingBytes(
                new ReadAheadLimit(LIMIT_BYTES, LIMIT_BYTES, Duration.ZERO, () -> 0)),
            new SpilledLines(spillDirectory, Long.MAX_VALUE, maxSpilledLineCount),
            Duration.ZERO);
  }

  private boolean tryDispatchLine(String key) {
    byte[] text = "{\"key\": \"%s\", \"value\": \"v\"}".formatted(key).getBytes(UTF_8);
    boolean accepted =
        dispatcher.tryDispatchLine(
            InputLine.parse(lineCount, lineCount + 1L, ByteBuffer.wrap(text)));
    lineCount += accepted ? 1 : 0;
    return accepted;
  }

  private int dispatchUntilRefusal() {
    while (tryDispatchLine(FIRST_KEY)) {
      assertThat(lineCount).isLessThan(100);
    }
    return lineCount;
  }

  private void acknowledgeAvailableKeys() {
    sends.stream()
        .filter(send -> !unavailableKeys.contains(send.line().keyHash()))
        .forEach(send -> send.future().complete(SendResult.APPENDED));
    dispatcher.sendSpilledLines();
  }

  private void drainLines() {
    for (int i = 0; i < 100; i++) {
      acknowledgeAvailableKeys();
    }
  }

  private List<Long> listSentIndexes(String key) {
    return sends.stream()
        .map(Send::line)
        .filter(line -> key.equals(new String(line.record().key, UTF_8)))
        .map(InputLine::index)
        .toList();
  }

  private static String findKey(HashInterval interval) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> interval.contains(Hashes.hashKey(key.getBytes(UTF_8))))
        .findFirst()
        .orElseThrow();
  }
}
