package io.rangelog.simulated;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.runtime.UnreadableObjectException;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An object store in memory. Direct calls have no faults. Requests through {@link #createQueue} are
 * slow and can fail before or after they take effect, and objects can be lost or damaged.
 */
public final class SimulatedObjectStore implements ObjectStore {
  /** A request that has timed out takes effect within this multiple of the maximum delay. */
  private static final int LATE_EFFECT_FACTOR = 20;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final TreeMap<String, byte[]> contentsByKey = new TreeMap<>();
  private final Set<String> unreadableKeys = new HashSet<>();
  private long minDelayNanos;
  private long maxDelayNanos;
  private double failureProbability;
  private long requestCount;
  private long readBytes;
  private Consumer<String> putListener = key -> {};

  public SimulatedObjectStore(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Sets the bounds of a request's duration. It takes effect about halfway. */
  public void setDelayNanos(long minNanos, long maxNanos) {
    minDelayNanos = minNanos;
    maxDelayNanos = maxNanos;
  }

  /** Sets the share of the requests that fail. With 1, which is an outage, none takes effect. */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /** Returns the count of the requests through queues. */
  public long getRequestCount() {
    return requestCount;
  }

  public long getReadBytes() {
    return readBytes;
  }

  /** Sets what receives the key of each write. */
  public void setPutListener(Consumer<String> listener) {
    putListener = listener;
  }

  /** Inverts one bit of an existing object. */
  public void damageObject(String key, int offsetBytes) {
    byte[] content = Objects.requireNonNull(contentsByKey.get(key), key);
    content[Math.floorMod(offsetBytes, content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  /** Makes each read of an existing object fail, or lets it succeed again. */
  public void setUnreadable(String key, boolean isUnreadable) {
    if (isUnreadable) {
      unreadableKeys.add(key);
    } else {
      unreadableKeys.remove(key);
    }
  }

  /** Returns an independent store without objects. */
  public SimulatedObjectStore createEmptyStore() {
    return new SimulatedObjectStore(scheduler, random);
  }

  /** Returns an independent store with the present objects. */
  public SimulatedObjectStore createCopy() {
    SimulatedObjectStore copy = createEmptyStore();
    contentsByKey.forEach(copy::putObject);
    return copy;
  }

  /** A request that was submitted takes effect even if its process ends. */
  public ObjectStoreQueue createQueue() {
    return this::submitRequest;
  }

  @Override
  public void putObject(String key, byte[] content) {
    contentsByKey.put(key, content.clone());
    putListener.accept(key);
  }

  @Override
  public byte[] getObject(String key) throws IOException {
    return getRange(key, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException {
    byte[] content = contentsByKey.get(key);
    if (content == null) {
      throw new MissingObjectException(key);
    }
    if (unreadableKeys.contains(key)) {
      throw new UnreadableObjectException(key, "injected I/O error");
    }
    int start = (int) Math.min(offsetBytes, content.length);
    int end = (int) Math.min(offsetBytes + sizeBytes, content.length);
    readBytes += end - start;
    return Arrays.copyOfRange(content, start, end);
  }

  /** Lists in descending order, so that a caller that relies on the usual order fails. */
  @Override
  public List<String> listKeys(String prefix) {
    return List.copyOf(
        contentsByKey.subMap(prefix, true, prefix + Character.MAX_VALUE, true).descendingKeySet());
  }

  @Override
  public void deleteObject(String key) {
    contentsByKey.remove(key);
  }

  private <T> CompletableFuture<T> submitRequest(
      EventLoop loop, ObjectStoreQueue.Request<T> request) {
    requestCount++;
    CompletableFuture<T> future = new CompletableFuture<>();
    if (random.nextDouble() >= failureProbability) {
      scheduler.schedule(drawOneWayNanos(), () -> runRequest(loop, request, future));
      return future;
    }
    if (failureProbability < 1 && random.nextBoolean()) {
      scheduler.schedule(
          random.nextBoolean() ? 0 : random.nextLong(LATE_EFFECT_FACTOR * maxDelayNanos + 1),
          () -> runRequest(loop, request, new CompletableFuture<>()));
    }
    IOException timeout = new IOException("injected timeout of the object store");
    scheduler.schedule(
        drawOneWayNanos(), () -> sendReply(loop, () -> future.completeExceptionally(timeout)));
    return future;
  }

  private <T> void runRequest(
      EventLoop loop, ObjectStoreQueue.Request<T> request, CompletableFuture<T> future) {
    try {
      T result = request.run(this);
      sendReply(loop, () -> future.complete(result));
    } catch (IOException e) {
      sendReply(loop, () -> future.completeExceptionally(e));
    }
  }

  private void sendReply(EventLoop loop, Runnable completion) {
    scheduler.schedule(drawOneWayNanos(), () -> loop.execute(completion));
  }

  private long drawOneWayNanos() {
    return random.nextLong(minDelayNanos, maxDelayNanos + 1) / 2;
  }
}
