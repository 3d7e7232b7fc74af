package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.archive.ArchiveReader;
import io.rangelog.archive.StoreClient;
import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.broker.archive.GuardedObjectStore.Operation;
import io.rangelog.broker.archive.StoreProbeResult.Access;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MissingObjectException;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.runtime.StoreUnavailableException;
import io.rangelog.runtime.UnreadableObjectException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one cluster in the object store. Every request has a deadline, and passes through a
 * {@link GuardedObjectStore}. Thread-safe.
 */
public final class ArchiveStore {
  private static final String TOMBSTONE_NAME = "expired";
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_READ_MARKER_COUNT = 3;
  private static final long RETRY_DELAY_NANOS = 100_000_000;
  private static final Pattern MANIFEST_NAME = Pattern.compile(".*/([0-9a-f]{16})-([0-9a-f]{8})");

  /** A call to S3 ends by itself after 30 s, with a more precise error. */
  private static final RequestDeadline.Timeouts REQUEST_TIMEOUTS =
      new RequestDeadline.Timeouts(TimeUnit.SECONDS.toNanos(40), TimeUnit.MINUTES.toNanos(5));

  private static final RequestDeadline.Timeouts PROBE_TIMEOUTS =
      new RequestDeadline.Timeouts(TimeUnit.SECONDS.toNanos(10), TimeUnit.SECONDS.toNanos(10));

  private final ObjectStoreQueue queue;
  private final Function<String, ObjectStore> storeOpener;

  private final LongAdder requestCount;
  private final LongAdder failureCount;
  private final LongAdder readBytes;
  private final ReadBudget readBudget;
  private volatile LongSupplier clusterId = () -> ClusterIds.NONE;
  private volatile StoreProbeResult verdict = StoreProbeResult.PENDING;
  private final AtomicInteger storeChangeCount = new AtomicInteger();

  /** Null selects the store of {@link #queue}. */
  private final @Nullable String uri;

  /**
   * Creates the store of a broker.
   *
   * @param storeOpener returns the store at the URI of a restore's source, on the threads of {@code
   *     queue}
   */
  public ArchiveStore(ObjectStoreQueue queue, Function<String, ObjectStore> storeOpener) {
    Map<String, ObjectStore> storesByUri = new ConcurrentHashMap<>();
    this.queue = queue;
    this.storeOpener = sourceUri -> storesByUri.computeIfAbsent(sourceUri, storeOpener);

    requestCount = new LongAdder();
    failureCount = new LongAdder();
    readBytes = new LongAdder();
    readBudget = new ReadBudget();
    uri = null;
  }

  private ArchiveStore(ArchiveStore own, RestoreFromArchive source) {
    queue = own.queue;
    storeOpener = own.storeOpener;

    requestCount = own.requestCount;
    failureCount = own.failureCount;
    readBytes = own.readBytes;
    readBudget = own.readBudget;
    uri = source.getUri();
    clusterId = source::getSourceClusterId;
  }

  /** Must precede all requests. */
  public void setClusterIdSupplier(LongSupplier supplier) {
    clusterId = supplier;
  }

  /** Returns the keys of the cluster that {@code source} names. */
  public ArchiveStore selectSource(RestoreFromArchive source) {
    return new ArchiveStore(this, source);
  }

  /** Returns the keys of the cluster that has written {@code generation}. */
  public ArchiveStore selectWriter(ArchiveGenerations generations, int generation) {
    return selectSource(generations.findWriter(generation));
  }

  private ArchiveStore selectSource(Optional<RestoreSource> source) {
    return source.map(present -> selectSource(present.getRequest())).orElse(this);
  }

  /** Returns a client that repeats a failed request a few times. */
  public StoreClient createClient(EventLoop loop) {
    return new StoreClient() {
      @Override
      public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
        return submitRequest(
            loop,
            REQUEST_TIMEOUTS,
            store -> GuardedObjectStore.runRequest(request, store, ArchiveStore.this::checkStore),
            1);
      }
    };
  }

  /**
   * Returns a {@link HedgingStoreClient} for the broker's own store. A restore saturates the link
   * to its source, where repetitions would only add load.
   */
  StoreClient createHedgingClient(EventLoop loop, long transferBytes) {
    StoreClient client = createClient(loop);
    return uri == null ? new HedgingStoreClient(client, loop, transferBytes) : client;
  }

  public CompletableFuture<ArchiveReader> openStream(
      EventLoop loop, ArchiveGenerations generations, ArchiveRef archive) {
    ArchiveStore writer = selectWriter(generations, archive.getGeneration());
    return ArchiveReader.openStream(writer.createClient(loop), writer.getManifestKey(archive))
        .thenApply(
            reader ->
                reader.isInBackup()
                    ? reader.withClient(
                        selectSource(generations.findSource(archive.getGeneration()))
                            .createClient(loop))
                    : reader);
  }

  /** As {@link #openStream}, but falls back to {@link ArchiveReader#openByLastObject}. */
  CompletableFuture<ArchiveReader> openDamagedStream(
      EventLoop loop, StreamDescriptor stream, ArchiveRef archive) {
    ArchiveGenerations generations = ArchiveService.getGenerations(stream);
    ArchiveStore writer = selectWriter(generations, archive.getGeneration());
    return openStream(loop, generations, archive)
        .exceptionallyCompose(
            failure ->
                isDamage(failure) || isUnreadable(failure)
                    ? ArchiveReader.openByLastObject(
                            writer.createClient(loop),
                            writer.getManifestKey(archive),
                            writer.getObjectPrefix(
                                stream.getTopic().getName(), stream.getTopicId(), archive))
                        .exceptionallyCompose(
                            second -> failedFuture(isDamage(second) ? failure : second))
                    : failedFuture(failure));
  }

  /**
   * Deletes the objects of one topic and generation whose stream IDs differ from that of {@code
   * sample} only in their lowest 16 bits, unless their archive {@code isRetained}.
   */
  public CompletableFuture<Boolean> deleteNearbyObjects(
      EventLoop loop,
      String topicName,
      long topicId,
      ArchiveRef sample,
      Predicate<ArchiveRef> isRetained) {
    String topicPrefix = getTopicPrefix(topicName, topicId, sample.getGeneration());
    String prefix = "%s%012x".formatted(topicPrefix, sample.streamId() >>> Short.SIZE);
    return createClient(loop)
        .submit(
            store -> {
              for (String key : store.listKeys(prefix)) {
                Matcher name = MANIFEST_NAME.matcher(key.substring(0, key.lastIndexOf('/')));
                if (name.matches() && !isRetained.test(parseName(name, sample.getGeneration()))) {
                  store.deleteObject(key);
                }
              }
              return true;
            });
  }

  private static ArchiveRef parseName(Matcher name, int generation) {
    return ArchiveRef.fromParts(
        HexFormat.fromHexDigitsToLong(name.group(1)),
        generation,
        HexFormat.fromHexDigits(name.group(2)));
  }

  /** Returns the archives of one shard and generation that have a manifest. */
  public CompletableFuture<List<ArchiveRef>> listArchives(
      EventLoop loop, int shard, int generation) {
    String prefix = getManifestPrefix(shard, generation);
    return createClient(loop)
        .submit(
            store -> {
              requireAnyMarker(store);
              return store.listKeys(prefix).stream()
                  .sorted()
                  .map(MANIFEST_NAME::matcher)
                  .filter(Matcher::matches)
                  .map(name -> parseName(name, generation))
                  .toList();
            });
  }

  /** Returns false if the manifest of {@code archive} is missing or unreadable. */
  public CompletableFuture<Boolean> hasManifest(EventLoop loop, ArchiveRef archive) {
    return hasObject(loop, getManifestKey(archive));
  }

  private CompletableFuture<Boolean> hasObject(EventLoop loop, String key) {
    return createClient(loop)
        .submit(store -> store.getRange(key, 0, 1))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                isDamage(failure) || isUnreadable(failure)
                    ? completedFuture(false)
                    : failedFuture(failure));
  }

  /** Deletes the manifest first, so that no manifest describes deleted objects. */
  public CompletableFuture<Integer> deleteArchive(
      EventLoop loop, String topicName, long topicId, ArchiveRef archive) {
    String manifestKey = getManifestKey(archive);
    String objectPrefix = getObjectPrefix(topicName, topicId, archive);
    return createClient(loop)
        .submit(
            store -> {
              store.deleteObject(manifestKey);
              return deleteKeys(store, objectPrefix);
            });
  }

  /**
   * Deletes an archive whose topic only its manifest names, so the manifest goes last. It leaves
   * one whose manifest is damaged or unreadable.
   */
  public CompletableFuture<Boolean> deleteByManifest(EventLoop loop, ArchiveRef archive) {
    String manifestKey = getManifestKey(archive);
    return ArchiveReader.openStream(createClient(loop), manifestKey)
        .thenApply(reader -> reader.getManifest().getObjectPrefix())
        .thenCompose(
            objectPrefix ->
                createClient(loop)
                    .submit(
                        store -> {
                          if (objectPrefix.startsWith(getClusterPrefix())
                              && objectPrefix.endsWith("/" + archive + "/")) {
                            deleteKeys(store, objectPrefix);
                          }
                          store.deleteObject(manifestKey);
                          return true;
                        }))
        .exceptionallyCompose(
            failure ->
                isDamage(failure) || isUnreadable(failure)
                    ? completedFuture(false)
                    : failedFuture(failure));
  }

  /**
   * Deletes the records of an archive, but not its manifest, which a restore point may name. It
   * leaves a tombstone for {@link #hasTombstone}, unless the store still refuses writes.
   */
  public CompletableFuture<Integer> deleteRecords(
      EventLoop loop, String topicName, long topicId, ArchiveRef archive) {
    String objectPrefix = getObjectPrefix(topicName, topicId, archive);
    return createClient(loop)
        .submit(store -> deleteKeys(store, objectPrefix))
        .thenCompose(
            count ->
                createClient(loop)
                    .putAndReadBack(objectPrefix + TOMBSTONE_NAME, new byte[1])
                    .handle((_, _) -> count));
  }

  /** Returns whether this cluster has deleted the records of {@code manifest} as expired. */
  public CompletableFuture<Boolean> hasTombstone(EventLoop loop, ArchiveManifest manifest) {
    return hasObject(loop, manifest.getObjectPrefix() + TOMBSTONE_NAME);
  }

  /**
   * Fails unless the store has the marker of each of {@code brokerIds}. Only then does a missing
   * object prove anything.
   */
  public CompletableFuture<Boolean> requireMarkers(EventLoop loop, List<Integer> brokerIds) {
    return createClient(loop)
        .submit(
            store -> {
              List<String> keys = listMarkerKeys(store);
              for (int brokerId : brokerIds) {
                if (!keys.contains(getMarkerKey(brokerId))) {
                  throw new IOException(describeMissingMarker(brokerId));
                }
              }
              return true;
            });
  }

  /** Returns whether the store is recognized well enough for listings and deletions. */
  public boolean permitsDeletions() {
    Access access = verdict.access();
    return access == Access.ALL || access == Access.LIST_AND_DELETE;
  }

  /** Counts how often the store has lacked this process's last marker, as an older copy does. */
  public int getStoreChangeCount() {
    return storeChangeCount.get();
  }

  ReadBudget getReadBudget() {
    return readBudget;
  }

  void countStoreChange() {
    storeChangeCount.incrementAndGet();
  }

  void setVerdict(StoreProbeResult newVerdict) {
    verdict = newVerdict;
  }

  /** Fails unless a majority of the brokers is proven to write to this store. */
  CompletableFuture<Boolean> requireProof(EventLoop loop) {
    return submitRequest(
        loop,
        REQUEST_TIMEOUTS,
        store -> {
          checkStore(store, Operation.PUT);
          return true;
        },
        1);
  }

  /** The probe decides the verdict, so no guard applies to it. */
  CompletableFuture<ProbeRequest.Result> submitProbe(EventLoop loop, ProbeRequest request) {
    return submitRequest(loop, PROBE_TIMEOUTS, request, 1);
  }

  /** Blocks, and returns the count of the deleted objects. */
  static int deleteKeys(ObjectStore store, String prefix) throws IOException {
    List<String> keys = store.listKeys(prefix);
    for (String key : keys) {
      store.deleteObject(key);
    }
    return keys.size();
  }

  public long getClusterId() {
    return clusterId.getAsLong();
  }

  public long getRequestCount() {
    return requestCount.sum();
  }

  /** Counts the requests that failed for another reason than a missing object. */
  public long getFailureCount() {
    return failureCount.sum();
  }

  public long getReadBytes() {
    return readBytes.sum();
  }

  /** Returns whether {@code failure} shows that an object is damaged or missing. */
  public static boolean isDamage(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return cause instanceof MalformedDataException || cause instanceof MissingObjectException;
  }

  /** Returns whether {@code failure} shows that a working store refuses to return an object. */
  public static boolean isUnreadable(Throwable failure) {
    return unwrapFailure(failure) instanceof UnreadableObjectException;
  }

  /** Returns whether a request has timed out, or has found the broker's own store unproven. */
  public static boolean isTransient(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return cause instanceof InterruptedIOException || cause instanceof UnprovenStoreException;
  }

  /** Returns whether {@code failure} shows that the store is unreachable or overloaded. */
  public static boolean isOutage(Throwable failure) {
    return unwrapFailure(failure) instanceof StoreUnavailableException;
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return cause.getClass() == IOException.class
            || isTransient(cause)
            || isOutage(cause)
            || isUnreadable(cause)
            || cause instanceof IllegalArgumentException
            || isDamage(cause)
        ? String.valueOf(cause.getMessage())
        : cause.toString();
  }

  /**
   * Passes the outcome of {@code future} to a task of {@code loop}. A callback of the future itself
   * would hide an exception that it throws.
   */
  public static <T> void deliverOutcome(
      CompletableFuture<T> future,
      EventLoop loop,
      Consumer<T> onResult,
      Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (result, failure) ->
                loop.execute(
                    failure == null
                        ? () -> onResult.accept(result)
                        : () -> onFailure.accept(failure)));
  }

  static <T> CompletableFuture<T> runOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<T> result = start.thenCompose(_ -> task.get());
    loop.execute(() -> start.complete(true));
    return result;
  }

  String getManifestKey(ArchiveRef archive) {
    return getManifestPrefix(ShardIds.getShard(archive.streamId()), archive.getGeneration())
        + archive;
  }

  String getObjectPrefix(String topicName, long topicId, ArchiveRef archive) {
    return getTopicPrefix(topicName, topicId, archive.getGeneration()) + archive + "/";
  }

  private String getTopicPrefix(String topicName, long topicId, int generation) {
    return "%s%08x/topics/%s/%016x/".formatted(getClusterPrefix(), generation, topicName, topicId);
  }

  String getMarkerKey(int brokerId) {
    return getClusterPrefix() + "brokers/" + brokerId;
  }

  /** Blocks. */
  List<String> listMarkerKeys(ObjectStore store) throws IOException {
    return store.listKeys(getClusterPrefix() + "brokers/");
  }

  /**
   * Blocks, and throws unless {@code store} returns a marker of the cluster. A store can list its
   * objects while it refuses all reads.
   */
  void requireAnyMarker(ObjectStore store) throws IOException {
    String error = describeMissingMarker(0);
    // The permanent markers have the shortest keys.
    for (String key :
        listMarkerKeys(store).stream()
            .sorted(Comparator.comparingInt(String::length))
            .limit(MAX_READ_MARKER_COUNT)
            .toList()) {
      try {
        store.getObject(key);
        return;
      } catch (MissingObjectException | UnreadableObjectException e) {
        error = "the archive refuses all reads: " + e.getMessage();
      }
    }
    throw new IOException(error);
  }

  String describeMissingMarker(int brokerId) {
    return "the archive lacks the object %s; mount its shared storage, or correct --archive. If the archive is lost for good, create that object"
        .formatted(getMarkerKey(brokerId));
  }

  String getClusterPrefix() {
    return ClusterIds.formatId(getClusterId()) + "/";
  }

  private String getManifestPrefix(int shard, int generation) {
    return "%s%08x/manifests/%02x/".formatted(getClusterPrefix(), generation, shard);
  }

  private <T> CompletableFuture<T> submitRequest(
      EventLoop loop,
      RequestDeadline.Timeouts timeouts,
      ObjectStoreQueue.Request<T> request,
      int attemptNumber) {
    requestCount.increment();
    return RequestDeadline.submitRequest(
            queue, loop, timeouts, store -> uri == null ? store : storeOpener.apply(uri), request)
        .thenApply(
            result -> {
              readBytes.add(result instanceof byte[] bytes ? bytes.length : 0);
              return result;
            })
        .exceptionallyCompose(
            failure -> {
              Throwable cause = unwrapFailure(failure);
              if (cause instanceof UnprovenStoreException unproven) {
                // The probe's own timeouts end a pending verdict.
                return unproven.isPending()
                    ? waitForDelay(loop, MAX_ATTEMPT_COUNT * RETRY_DELAY_NANOS)
                        .thenCompose(_ -> submitRequest(loop, timeouts, request, attemptNumber))
                    : failedFuture(failure);
              }
              if (isDamage(failure)) {
                return failedFuture(failure);
              }
              failureCount.increment();
              return attemptNumber == MAX_ATTEMPT_COUNT || cause instanceof InterruptedIOException
                  ? failedFuture(failure)
                  : waitForDelay(loop, attemptNumber * RETRY_DELAY_NANOS)
                      .thenCompose(_ -> submitRequest(loop, timeouts, request, attemptNumber + 1));
            });
  }

  private static CompletableFuture<Boolean> waitForDelay(EventLoop loop, long delayNanos) {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    loop.schedule(delayNanos, () -> delay.complete(true));
    return delay;
  }

  /** Blocks. No broker writes to the source of a restore, so an old marker proves that store. */
  private void checkStore(ObjectStore store, Operation operation) throws IOException {
    if (uri != null) {
      // A restore lists a store before it knows whose markers to expect.
      if (operation != Operation.LIST) {
        requireAnyMarker(store);
      }
      return;
    }
    StoreProbeResult present = verdict;
    if (present.access() != Access.ALL
        && (operation == Operation.PUT || present.access() != Access.LIST_AND_DELETE)) {
      throw new UnprovenStoreException(present.access(), present.error());
    }
    try {
      store.getObject(present.markerKey());
    } catch (MissingObjectException | UnreadableObjectException e) {
      // This starts a probe.
      failureCount.increment();
      throw new UnprovenStoreException(
          present.access(),
          "the archive is not the checked one, or refuses all reads: " + e.getMessage());
    }
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
