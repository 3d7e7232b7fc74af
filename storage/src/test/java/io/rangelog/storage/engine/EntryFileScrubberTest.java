package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A failed read of the scrub does not stop the storage, and a failed write or fsync does. */
final class EntryFileScrubberTest {
  private final StorageFixture fixture = new StorageFixture(1);
  private EntryFileScrubber scrubber;

  @BeforeEach
  void createDueScrubber() {
    fixture.restart();
    fixture.writeStream(1, 1, 10);
    fixture.waitForCheckpoint();
    scrubber =
        new EntryFileScrubber(
            fixture.config, fixture.disk.mount(fixture.dataLoop, fixture.fatalErrors::add));
    fixture.scheduler.runFor(fixture.config.scrubIntervalNanos());
  }

  @Test
  void unreadableManifestIsNotFatal() {
    fixture.disk.injectReadError(FileNames.MANIFEST, 0);

    assertThatCode(scrubber::scrubDueFiles).doesNotThrowAnyException();
  }

  @Test
  void failedFsyncOfACorrectionIsFatal() {
    fixture.disk.flipBit(fixture.listFiles("catalog-.*").getFirst(), 20 * Byte.SIZE);
    fixture.disk.failSyncAfter(0);

    assertThatThrownBy(scrubber::scrubDueFiles).hasMessage("injected fsync failure");
  }
}
