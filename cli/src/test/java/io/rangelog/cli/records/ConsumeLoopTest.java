package io.rangelog.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.common.StandardStreams;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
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

  @Test
  void failedSaveIsNotRepeated() {
    FailingSource source = new FailingSource();
    StandardStreams streams =
        new StandardStreams(
            InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err);
    ConsumeLoop loop = new ConsumeLoop(source, streams, /* includeAppendTime= */ false);
    assertThatThrownBy(() -> loop.printRecords(Long.MAX_VALUE)).hasMessage("sync failed");
    assertThat(source.saveCount).isEqualTo(2);
  }
}
