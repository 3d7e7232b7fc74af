package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.Verification;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * Verifies data files and their indexes, on request and in paced passes over all streams, so that
 * damage is found while other copies are still intact. Runs on the data loop.
 */
public final class StreamScrubber {
  private final StorageConfig config;
  private final EventLoop loop;
  private final StreamTable streams;
  private final StreamFileReader reader;
  private final DiskQueue queue;
  private final LongArrayList remainingStreamIds = new LongArrayList();

  public StreamScrubber(StorageConfig config, Disk disk, EventLoop loop, StreamTable streams) {
    this.config = config;
    this.loop = loop;
    this.streams = streams;
    this.reader = new StreamFileReader(config, disk, ReadErrorPolicy.ZERO_FILL);
    this.queue = disk.createQueue("scrub");
  }

  /** Starts a pass after the scrub interval, and so again after each pass. */
  public void schedulePass() {
    loop.schedule(
        config.scrubIntervalNanos(),
        () -> {
          LongStream.of(streams.listStreamIds()).forEach(remainingStreamIds::addLong);
          // In a fixed order, restarts would keep a pass from ever reaching the last streams.
          Collections.shuffle(remainingStreamIds, loop.getRandom());
          scrubNextStream();
        });
  }

  /** Implements {@code Storage.verify}. */
  public void verify(StoredStream stream, BlockBoundary start, Consumer<Verification> callback) {
    verify(stream, start, /* decompresses= */ true, callback);
  }

  private void verify(
      StoredStream stream,
      BlockBoundary start,
      boolean decompresses,
      Consumer<Verification> callback) {
    AtomicReference<Verification> result = new AtomicReference<>();
    Runnable unpin = streams.pinStream(stream);
    queue.submit(
        () ->
            streams
                .getFlusher()
                .writeUnlessDiscarded(
                    stream, () -> result.set(reader.verify(stream, start, decompresses))),
        () -> {
          Verification verification = result.get();
          loop.execute(
              () -> {
                unpin.run();
                callback.accept(
                    verification == null || stream.discarded
                        ? new Verification(start, Verification.Next.NOTHING)
                        : verification);
              });
        });
  }

  private void scrubNextStream() {
    if (remainingStreamIds.isEmpty()) {
      schedulePass();
    } else {
      scrubFrom(remainingStreamIds.popLong(), BlockBoundary.START);
    }
  }

  private void scrubFrom(long streamId, BlockBoundary start) {
    StoredStream stream = streams.getStream(streamId);
    if (stream == null) {
      loop.execute(this::scrubNextStream);
      return;
    }
    // A block's checksum covers its pages, so a pass need not spend CPU time on them.
    verify(
        stream,
        start,
        /* decompresses= */ false,
        verification -> {
          BlockBoundary end = verification.end();
          if (verification.next() == Verification.Next.DAMAGED_BLOCK) {
            streams.reportDamage(stream, end);
          }
          if (verification.next() == Verification.Next.NOTHING) {
            // Builds the index of an earlier release's stream, and one that a crash has cut.
            streams.getKeyIndexer().requestUpdate(stream);
          }
          // The minimum charges a small file for its seek.
          long costBytes =
              Math.max(end.offsetBytes() - start.offsetBytes(), config.indexIntervalBytes());
          loop.schedule(
              TimeUnit.SECONDS.toNanos(costBytes) / config.scrubBytesPerSecond(),
              verification.next() == Verification.Next.UNVERIFIED_BLOCK
                  ? () -> scrubFrom(streamId, end)
                  : this::scrubNextStream);
        });
  }
}
