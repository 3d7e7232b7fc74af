package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Location;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the position of one key past the archived streams whose Bloom filters exclude it. It tests
 * many streams at once, where a consumer would visit them in series. Without an answer from the
 * store, it skips nothing.
 */
final class KeyLocator {

  private static final int INITIAL_WINDOW_SIZE = 16;
  private static final int WINDOW_GROWTH_PER_STREAM = 4;

  /** The probes beyond a stream that has the key serve its consumer's next lookup. */
  private static final int MAX_CACHED_PROBE_COUNT = 2048;

  /** A client uses its previous route if a lookup takes over a second. */
  private static final long TIMEOUT_NANOS = 400_000_000;

  private record ProbeKey(ArchiveRef archive, long keyHash) {}

  private record Step(long endPosition, CompletableFuture<Boolean> isKeyAbsent) {}

  private final CoordinatorContext services;
  private final Backups backups;
  private final LinkedHashMap<ProbeKey, CompletableFuture<Boolean>> probes = new LinkedHashMap<>();

  KeyLocator(CoordinatorContext services, Backups backups) {
    this.services = services;
    this.backups = backups;
  }

  /**
   * Passes, possibly inline, a position through which {@code keyHash} has no record after {@code
   * position}.
   */
  void skipStreams(Topic topic, long keyHash, long position, LongConsumer callback) {
    new Search(topic, keyHash, position, callback).advanceSearch();
  }

  private final class Search {
    private final Topic topic;
    private final long keyHash;
    private final LongConsumer callback;
    private final long deadlineNanos = services.loop().getMonotonicNanos() + TIMEOUT_NANOS;
    private final ArrayDeque<Step> window = new ArrayDeque<>();
    private int windowSize = INITIAL_WINDOW_SIZE;
    private long position;

    Search(Topic topic, long keyHash, long position, LongConsumer callback) {
      this.topic = topic;
      this.keyHash = keyHash;
      this.position = position;
      this.callback = callback;
    }

    void advanceSearch() {
      fillWindow();
      while (!window.isEmpty() && window.getFirst().isKeyAbsent().getNow(false)) {
        position = window.removeFirst().endPosition();
        windowSize = Math.min(windowSize + WINDOW_GROWTH_PER_STREAM, Backups.MAX_KEY_PROBE_COUNT);
        fillWindow();
      }
      if (window.isEmpty()
          || window.getFirst().isKeyAbsent().isDone()
          || services.loop().getMonotonicNanos() - deadlineNanos >= 0) {
        callback.accept(position);
      } else {
        var _ =
            window
                .getFirst()
                .isKeyAbsent()
                .thenRun(() -> services.loop().execute(this::advanceSearch));
      }
    }

    private void fillWindow() {
      while (window.size() < windowSize) {
        Optional<Step> step =
            findStep(window.isEmpty() ? position : window.getLast().endPosition());
        if (step.isEmpty()) {
          return;
        }
        window.add(step.get());
      }
    }

    private Optional<Step> findStep(long afterPosition) {
      Location location =
          topic.locate(new HashInterval(keyHash, keyHash), afterPosition).getFirst().value();
      ClosedStream stream = services.metadata().findClosedStream(location.streamId());
      if (stream == null || !stream.isArchived() || location.lost()) {
        return Optional.empty();
      }
      CompletableFuture<Boolean> probe = findProbe(new ProbeKey(stream.getArchive(), keyHash));
      return probe == null
          ? Optional.empty()
          : stream.runs().stream()
              .filter(
                  run ->
                      run.interval().contains(keyHash)
                          && run.startPosition() <= location.position()
                          && location.position() < run.endPosition())
              .findFirst()
              .map(run -> new Step(run.endPosition(), probe));
    }
  }

  /** Starts the probe unless it is cached, and returns null if too many are running. */
  private @Nullable CompletableFuture<Boolean> findProbe(ProbeKey key) {
    if (probes.size() > MAX_CACHED_PROBE_COUNT) {
      probes.pollFirstEntry();
    }
    return backups.canProbeKey() ? probes.computeIfAbsent(key, this::startProbe) : probes.get(key);
  }

  private CompletableFuture<Boolean> startProbe(ProbeKey key) {
    CompletableFuture<Boolean> isKeyAbsent = new CompletableFuture<>();
    EventLoop.Timer timer =
        services.loop().schedule(TIMEOUT_NANOS, () -> isKeyAbsent.complete(false));
    ArchiveGenerations generations =
        new ArchiveGenerations(
            List.copyOf(services.metadata().getArchiveLedger().getLaterGenerations()));

    ArchiveStore.deliverOutcome(
        backups.probeKey(generations, key.archive(), key.keyHash()),
        services.loop(),
        result -> {
          timer.cancel();

          isKeyAbsent.complete(result);
        },
        _ -> isKeyAbsent.complete(false));
    return isKeyAbsent;
  }
}
