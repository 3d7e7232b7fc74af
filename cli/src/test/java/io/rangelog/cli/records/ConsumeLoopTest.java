package io.rangelog.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.RangelogException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConsumeLoopTest {
  /** Fails its first periodic save. As with a write-back error, a repetition would succeed. */
  private static final class FailingSource implements RecordSource {
    int saveCount;

    @Override
    public int printBatch(Duration timeout, int maxRecordCount, Printer printer) {
      return 0;
    }

    @Override
    public boolean isAtEnd() {
      return false;
    }

    @Override
    public void saveProgress() throws IOException {
      if (++saveCount == 2) {
        throw new IOException("sync failed");
      }
    }

    @Override
    public void close() {}
  }

  /** Its only write blocks until the earlier progress has been saved. */
  private static final class BlockedSource implements RecordSource {
    private final Semaphore saves = new Semaphore(0);

    @Override
    public int printBatch(Duration timeout, int maxRecordCount, Printer printer) {
      saves.drainPermits();
      saves.acquireUninterruptibly();
      return 1;
    }

    @Override
    public boolean isAtEnd() {
      return false;
    }

    @Override
    public void saveProgress() {
      saves.release();
    }

    @Override
    public void close() {}
  }

  /** Its commits time out, except the initial one and those after {@code timeoutCount}. */
  private static final class UnavailableSource implements RecordSource {
    private final int timeoutCount;
    private final Semaphore commits = new Semaphore(0);
    int saveCount;

    UnavailableSource(int timeoutCount) {
      this.timeoutCount = timeoutCount;
    }

    @Override
    public int printBatch(Duration timeout, int maxRecordCount, Printer printer) {
      commits.acquireUninterruptibly();
      return 1;
    }

    @Override
    public boolean isAtEnd() {
      return false;
    }

    @Override
    public void saveProgress() {
      if (++saveCount > 1) {
        if (saveCount - 1 <= timeoutCount) {
          throw new RangelogException(ErrorCode.TIMEOUT, "no coordinator");
        }
        commits.release();
      }
    }

    @Override
    public void close() {}
  }

  @Test
  void workerContinuesAfterAPeriodicCommitTimesOut() {
    UnavailableSource source = new UnavailableSource(/* timeoutCount= */ 1);

    assertTimeoutPreemptively(Duration.ofSeconds(30), () -> createLoop(source).printRecords(1));

    assertThat(source.saveCount).isGreaterThanOrEqualTo(4);
  }

  @Test
  void timeoutOfTheLastCommitIsAnError() {
    ConsumeLoop loop = createLoop(new UnavailableSource(Integer.MAX_VALUE));

    assertThatThrownBy(() -> loop.printRecords(0)).hasMessageContaining("TIMEOUT");
  }

  private static ConsumeLoop createLoop(RecordSource source) {
    StandardStreams streams =
        new StandardStreams(
            InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err);
    return new ConsumeLoop(source, streams, /* includeAppendTime= */ false);
  }

  @Test
  void progressIsSavedWhileAWriteIsBlocked() {
    ConsumeLoop loop = createLoop(new BlockedSource());

    assertTimeoutPreemptively(Duration.ofSeconds(30), () -> loop.printRecords(1));
  }

  @Test
  void workerPollsOnlySmallBatches() {
    List<Object> limits = new ArrayList<>();
    GroupConsumer worker =
        (GroupConsumer)
            Proxy.newProxyInstance(
                GroupConsumer.class.getClassLoader(),
                new Class<?>[] {GroupConsumer.class},
                (_, _, arguments) -> {
                  limits.add(arguments[1]);
                  throw new IllegalStateException("no batch");
                });
    GroupSource source = new GroupSource(worker, StandardStreams.openProcessStreams());

    assertThatThrownBy(() -> source.printBatch(Duration.ZERO, 1024, _ -> {}))
        .hasMessage("no batch");

    assertThat(limits).containsExactly(16);
  }

  @Test
  void failedSaveIsNotRepeated() {
    FailingSource source = new FailingSource();
    ConsumeLoop loop = createLoop(source);
    assertThatThrownBy(() -> loop.printRecords(Long.MAX_VALUE)).hasMessage("sync failed");
    assertThat(source.saveCount).isEqualTo(2);
  }
}
