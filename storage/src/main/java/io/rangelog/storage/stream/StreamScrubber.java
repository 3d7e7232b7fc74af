package io.rangelog.storage.stream;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.Verification;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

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
  private final ArrayDeque<StoredStream> remainingStreams = new ArrayDeque<>();

  public StreamScrubber(StorageConfig config, Disk disk, EventLoop loop, StreamTable streams) {
    this.config = config;
    this.loop = loop;
    this.streams = streams;
    this.reader = new StreamFileReader(config, disk);
    this.queue = disk.createQueue("scrub");
  }

  /** Starts a pass after the scrub interval, and so again after each pass. */
  public void schedulePass() {
    loop.schedule(
        config.scrubIntervalNanos(),
        () -> {
          List<StoredStream> shuffled = new ArrayList<>(streams.listStreams());
          // In a fixed order, restarts would keep a pass from ever reaching the last streams.
          Collections.shuffle(shuffled, loop.getRandom());
          remainingStreams.addAll(shuffled);
          scrubNextStream();
        });
  }

  /** Implements {@code Storage.verify}. */
  public void verify(StoredStream stream, BlockBoundary start, Consumer<Verification> callback) {
    AtomicReference<Verification> result = new AtomicReference<>();
    queue.submit(
        () ->
            streams
                .getFlusher()
                .writeUnlessDiscarded(stream, () -> result.set(reader.verify(stream, start))),
        () -> {
          Verification verification = result.get();
          loop.execute(
              () ->
                  callback.accept(
                      verification == null || stream.discarded
                          ? new Verification(start, Verification.Next.NOTHING)
                          : verification));
        });
  }

  private void scrubNextStream() {
    if (remainingStreams.isEmpty()) {
      schedulePass();
    } else {
      scrubFrom(remainingStreams.remove(), BlockBoundary.START);
    }
  }

  private void scrubFrom(StoredStream stream, BlockBoundary start) {
    verify(
        stream,
        start,
        verification -> {
          BlockBoundary end = verification.end();
          if (verification.next() == Verification.Next.DAMAGED_BLOCK) {
            streams.reportDamage(stream, end);
          }
          // The minimum charges a small file for its seek.
          long costBytes =
              Math.max(end.offsetBytes() - start.offsetBytes(), config.indexIntervalBytes());
          loop.schedule(
              TimeUnit.SECONDS.toNanos(costBytes) / config.scrubBytesPerSecond(),
              verification.next() == Verification.Next.UNVERIFIED_BLOCK
                  ? () -> scrubFrom(stream, end)
                  : this::scrubNextStream);
        });
  }
}
