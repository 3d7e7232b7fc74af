package io.rangelog.gateway.api;

import io.rangelog.gateway.http.HttpException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * The bodies of the produce requests that wait for space in a send buffer. They are pinned in the
 * server's budget, so one token's requests to an unavailable topic get only a part of it.
 * Thread-safe.
 */
final class RetainedBodies {
  /** Longer than a request keeps its body once all of its records are in the send buffer. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** Identifies the requests that wait together. */
  record Key(Object session, String topic) {}

  /** One request's body, until it is closed. */
  final class Body implements AutoCloseable {
    private final Key key;
    private final long sizeBytes;
    private final long startNanos = clock.getAsLong();

    private Body(Key key, long sizeBytes) {
      this.key = key;
      this.sizeBytes = sizeBytes;
    }

    @Override
    public void close() {
      synchronized (RetainedBodies.this) {
        bodiesByKey.computeIfPresent(
            key, (_, bodies) -> bodies.remove(this) && bodies.isEmpty() ? null : bodies);
      }
    }
  }

  private final Map<Key, SequencedSet<Body>> bodiesByKey = new HashMap<>();
  private final long maxStalledBytes;
  private final LongSupplier clock;

  RetainedBodies(long maxStalledBytes, LongSupplier clock) {
    this.maxStalledBytes = maxStalledBytes;
    this.clock = clock;
  }

  /** Throws OVERLOADED if the earlier bodies of {@code key} are stalled and fill their limit. */
  synchronized Body addBody(Key key, long sizeBytes) {
    SequencedSet<Body> bodies = bodiesByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    if (!bodies.isEmpty()
        && clock.getAsLong() - bodies.getFirst().startNanos >= STALL_TIMEOUT.toNanos()
        && bodies.stream().mapToLong(body -> body.sizeBytes).sum() >= maxStalledBytes) {
      throw HttpException.createOverloaded(
          "this token's requests to topic '%s' wait for the send buffer with %d bytes or more"
              .formatted(key.topic(), maxStalledBytes));
    }
    Body body = new Body(key, sizeBytes);
    bodies.add(body);
    return body;
  }
}
