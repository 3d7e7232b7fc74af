package io.rangelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.flink.metrics.SimpleCounter;
import org.junit.jupiter.api.Test;

class CursorReaderTest {
  private static final Cursor START = Cursor.parse("ARzghtUuWuYF1eB27_X4o87xr8P8GD8AHBbmqg");
  private static final Cursor AFTER_LOSS = moveCursor(1000);

  @Test
  void dataLossFailsJobByDefault() {
    assertThatThrownBy(() -> createReaderBeforeLoss(false).pollNext(null))
        .isInstanceOf(DataLostException.class);
  }

  @Test
  void checkpointsResumeCursorAfterAcceptedDataLoss() throws Exception {
    CursorReader<String> reader = createReaderBeforeLoss(true);
    reader.pollNext(null);

    assertThat(reader.snapshotState(1)).containsExactly(new CursorSplit("0", AFTER_LOSS, null));
  }

  @Test
  void refusesTheStateOfABoundedJob() {
    CursorReader<String> reader =
        new CursorReader<>(
            null,
            new SourceSettings(
                null, null, "parcels", null, null, /* isBounded= */ false, 1, null, false),
            (_, _) -> {},
            new SimpleCounter(),
            () -> {});

    assertThatThrownBy(() -> reader.addSplits(List.of(new CursorSplit("0", START, AFTER_LOSS))))
        .hasStackTraceContaining("was taken with setBounded(true)");
  }

  @Test
  void restoresSplitsAndRefusesUnknownVersion() throws IOException {
    List<CursorSplit> splits =
        List.of(new CursorSplit("0", START, null), new CursorSplit("1", START, AFTER_LOSS));
    byte[] bytes = SplitSerializers.SPLIT_LIST.serialize(splits);

    assertThat(SplitSerializers.SPLIT_LIST.deserialize(1, bytes)).isEqualTo(splits);
    assertThatThrownBy(() -> SplitSerializers.SPLIT_LIST.deserialize(2, bytes))
        .hasMessageContaining("version 2");
  }

  private static CursorReader<String> createReaderBeforeLoss(boolean continuesAfterDataLoss) {
    Consumer consumer =
        createFake(
            Consumer.class,
            methodName -> {
              if (methodName.equals("pollNow")) {
                throw new DataLostException("records were lost", AFTER_LOSS);
              }
              return null;
            });
    var consumers =
        List.of(CompletableFuture.completedFuture(consumer), new CompletableFuture<Consumer>())
            .iterator();
    CursorReader<String> reader =
        new CursorReader<>(
            createFake(RangelogClient.class, _ -> consumers.next()),
            new SourceSettings(
                null,
                null,
                "parcels",
                null,
                ConsumerOptions::createDefault,
                false,
                1,
                null,
                continuesAfterDataLoss),
            (_, _) -> {},
            new SimpleCounter(),
            () -> {});
    reader.addSplits(List.of(new CursorSplit("0", START, null)));
    reader.notifyNoMoreSplits();
    return reader;
  }

  private static <T> T createFake(Class<T> type, Function<String, Object> resultByMethodName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultByMethodName.apply(method.getName())));
  }

  private static Cursor moveCursor(long position) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, position);
    return Cursor.parse(
        CursorCodec.encode(CursorCodec.decode(START.toBytes()).withPositions(positions)));
  }
}
