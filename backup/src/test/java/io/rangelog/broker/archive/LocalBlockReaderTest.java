package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.storage.Storage;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
}
