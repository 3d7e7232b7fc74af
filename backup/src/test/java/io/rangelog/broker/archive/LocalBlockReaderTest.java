package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.storage.Storage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LocalBlockReaderTest {
  @Test
  void readOfAHungDiskFailsAfterItsTimeout() {
    Scheduler scheduler = new Scheduler(1);
    EventLoop loop = scheduler.createProcess("broker").createLoop("upload");
    // No method of this storage calls its callback.
    Storage hungStorage =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, (_, _, _) -> null);

    CompletableFuture<List<Block>> read =
        new LocalBlockReader(hungStorage, 1 << 20, loop).readBlocks(1, 0, 100);

    scheduler.runFor(Duration.ofSeconds(9).toNanos());
    assertThat(read).isNotDone();
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    assertThat(read.exceptionNow()).hasMessageContaining("disk has not answered");
  }

  @Test
  void blockThatDoesNotDecompressEndsTheReadAndIsReported() {
    BlockBuilder builder = new BlockBuilder(1);
    List<Block> blocks = Stream.generate(() -> buildCompressedBlock(builder)).limit(3).toList();
    Block damaged = blocks.get(1);
    damaged.getArray()[damaged.getSizeBytes() - 1] ^= 1;
    List<Object> reportedPositions = new ArrayList<>();
    @SuppressWarnings("unchecked")
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("reportDamage")) {
            reportedPositions.add(arguments[1]);
          } else {
            ((Consumer<List<Block>>) arguments[arguments.length - 1]).accept(blocks);
          }
          return null;
        };
    Storage storage =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, handler);
    EventLoop loop = new Scheduler(1).createProcess("broker").createLoop("upload");

    assertThat(new LocalBlockReader(storage, 1 << 20, loop).readDecompressibleBlocks(1, 0, 100))
        .isCompletedWithValue(blocks.subList(0, 1));
    assertThat(reportedPositions).containsExactly(damaged.getPreviousPosition());
  }

  private static Block buildCompressedBlock(BlockBuilder builder) {
    WireWriter record = new WireWriter();
    RecordView.write(record, new byte[1], new byte[1000], new byte[0]);
    builder.addRecord(0, record.getArray(), 0, record.getSize());
    return builder
        .buildRecordBlock(1, List.of())
        .compress(/* pageBytes= */ 1000, /* keepsPlainBlock= */ false);
  }
}
