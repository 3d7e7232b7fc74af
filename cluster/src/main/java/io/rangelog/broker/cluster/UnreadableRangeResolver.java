package io.rangelog.broker.cluster;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.storage.engine.UnreadableRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a read error that keeps the storage from opening. Nothing on the disk tells whether the
 * error is transient, so the sectors are kept until they are readable again, or until a peer
 * confirms that the cluster needs nothing of this broker. They are then erased, and repaired like
 * any damage.
 */
public final class UnreadableRangeResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableRangeResolver.class);
  private static final long RETRY_DELAY_NANOS = 3_000_000_000L;
  private static final String ERASURE_ADVICE =
      "If the error is permanent, `rangelog broker erase-sectors` gives those sectors up";

  private final ClusterConfig config;
  private final EventLoop loop;
  private final Network network;
  private final UnreadableFileException failure;
  private final UnreadableRange range;
  private final DiskQueue queue;
  private final List<String> peerAddresses;
  private int queryCount;

  /**
   * Creates a resolver that does nothing until {@link #start}.
   *
   * @throws IOException if the seeds name no other broker
   */
  public UnreadableRangeResolver(
      ClusterConfig config,
      EventLoop loop,
      Network network,
      Disk disk,
      UnreadableFileException failure)
      throws IOException {
    this.config = config;
    this.loop = loop;
    this.network = network;
    this.failure = failure;
    this.range =
        new UnreadableRange(
            disk, failure.getFileName(), failure.getOffsetBytes(), failure.getSizeBytes());
    this.queue = disk.createQueue("unreadable");
    this.peerAddresses =
        config.seeds().stream().filter(seed -> !seed.equals(config.advertisedAddress())).toList();
    if (peerAddresses.isEmpty()) {
      throw new IOException(
          ("%s. The unreadable sectors at offsets %s are kept, because the seeds name no other"
                  + " broker that could confirm a copy of their data. "
                  + ERASURE_ADVICE)
              .formatted(failure.getMessage(), range.listUnreadableOffsets()),
          failure);
    }
  }

  /**
   * Runs {@code onReadable} on a disk thread once the range is readable. Any thread may call this.
   */
  public void start(Runnable onReadable) {
    LOGGER.error(
        "Waiting until a read succeeds or the other brokers hold all data: {}",
        failure.getMessage());
    loop.execute(() -> scheduleRead(onReadable));
  }

  private void scheduleRead(Runnable onReadable) {
    List<Long> offsets = new ArrayList<>();
    loop.schedule(
        RETRY_DELAY_NANOS,
        () ->
            queue.submit(
                () -> offsets.addAll(range.listUnreadableOffsets()),
                () -> {
                  if (offsets.isEmpty()) {
                    onReadable.run();
                  } else {
                    loop.execute(() -> queryNextPeer(offsets, onReadable));
                  }
                }));
  }

  private void queryNextPeer(List<Long> offsets, Runnable onReadable) {
    String address = peerAddresses.get(queryCount++ % peerAddresses.size());
    new RedundancyQuery(
        config,
        loop,
        network,
        address,
        reason -> {
          if (reason.isEmpty()) {
            queue.submit(range::eraseSectors, onReadable);
            return;
          }
          LOGGER.warn(
              "Keeping the unreadable sectors at offsets {} of {}, because {} confirms no copy: {}. Start the other brokers. "
                  + ERASURE_ADVICE,
              offsets,
              failure.getFileName(),
              address,
              reason.get());
          scheduleRead(onReadable);
        });
  }
}
