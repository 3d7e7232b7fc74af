package io.rangelog.client.lookup;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.KeyLocations;
import io.rangelog.protocol.proto.KeyRun;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.LookupResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code getLatest}. Every request is sent after the call, so any answer is valid, and
 * a late broker is not given up when another one is asked.
 */
final class KeyLookup {
  private static final long MIN_RETRY_DELAY_NANOS = 5_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 200_000_000;

  /** A broker that has not answered by then may be cut off, or have a hung disk. */
  private static final long LATE_ANSWER_NANOS = 500_000_000;

  /** Each answer allows one more concurrent search in the archive, up to this. */
  private static final int MAX_CONCURRENT_RUN_COUNT = 16;

  /** Stands for the active run, which only its leader knows. */
  private static final KeyRun ACTIVE_RUN = KeyRun.getDefaultInstance();

  private record Target(long topicId, KeyRun run, String address) {}

  private final LookupClient client;
  private final EventLoop loop;
  private final String topicName;
  private final ByteString key;
  private final long keyHash;
  private final CompletableFuture<Optional<ConsumerRecord>> future;
  private final long startNanos;
  private final Backoff backoff;
  private final List<Attempt> pendingAttempts = new ArrayList<>(1);
  private final Set<Target> failedTargets = new HashSet<>();

  /** By sealed run of {@link #page}, the last record in it or in the older runs of its request. */
  private final Map<KeyRun, Optional<ConsumerRecord>> resultsByRun = new HashMap<>();

  private LookupMetadata.@Nullable TopicRoutes routes;

  /** Null until the active run is searched. Every record above its position has another key. */
  private LookupMetadata.@Nullable PageKey pageKey;

  private @Nullable KeyLocations page;
  private int concurrentRunCount = 1;
  private boolean isRefreshing;
  private boolean awaitsForwardedBarrier;
  private String lastProblem = "no broker has answered";

  KeyLookup(
      LookupClient client,
      String topicName,
      ByteString key,
      CompletableFuture<Optional<ConsumerRecord>> future) {
    this.client = client;
    this.loop = client.getContext().loop();
    this.topicName = topicName;
    this.key = key;
    this.keyHash = Hashes.hashKey(key.toByteArray());
    this.future = future;
    this.startNanos = loop.getMonotonicNanos();
    this.backoff = new Backoff(loop, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
  }

  void onTick() {
    Duration timeout = client.getContext().config().requestTimeout();
    if (loop.getMonotonicNanos() - startNanos >= timeout.toNanos()) {
      failLookup(
          ErrorCode.TIMEOUT,
          "the key's latest record in topic '%s' was not determined within %d ms: %s"
              .formatted(topicName, timeout.toMillis(), lastProblem));
    } else {
      advance();
    }
  }

  /** Sends whatever request is due, or completes the call. It may be repeated at any time. */
  void advance() {
    if (future.isDone()) {
      client.removeLookup(this);
    } else if (pageKey == null && routes != null) {
      String leaderAddress = Objects.requireNonNull(routes.leaderAddresses().get(keyHash));
      ensureAttempt(routes.topicId(), ACTIVE_RUN, List.of(leaderAddress), /* isInArchive= */ false);
      if (client.isUnreachable(leaderAddress) && !awaitsForwardedBarrier) {
        requestForwardedBarrier(routes, leaderAddress);
      }
    } else if (pageKey != null && page != null) {
      searchPage(pageKey, page);
    } else if (!isRefreshing) {
      isRefreshing = true;
      refreshMetadata();
    }
  }

  /** Any replica can search the active run up to a barrier, as it does a sealed one. */
  private void requestForwardedBarrier(LookupMetadata.TopicRoutes known, String leaderAddress) {
    awaitsForwardedBarrier = true;
    client
        .getForwardedBarriers()
        .requestBarrier(
            known.message(),
            leaderAddress,
            keyHash,
            position -> {
              awaitsForwardedBarrier = false;
              if (position.isPresent() && pageKey == null) {
                startPage(known.topicId(), ACTIVE_RUN, position.getAsLong());
              }
            });
  }

  private void searchPage(LookupMetadata.PageKey currentKey, KeyLocations currentPage) {
    int unansweredCount = 0;
    for (KeyLocations.Location location : currentPage.getLocationsList()) {
      Optional<ConsumerRecord> result = resultsByRun.get(location.getRun());
      if (result == null) {
        ensureAttempt(
            currentKey.topicId(),
            location.getRun(),
            location.getReplicaAddressesList(),
            location.getIsInArchive());
        // The request for a local run also covers the next ones.
        if (++unansweredCount == concurrentRunCount || !location.getIsInArchive()) {
          return;
        }
      } else if (result.isPresent()) {
        if (unansweredCount == 0) {
          completeLookup(result);
        }
        return;
      }
    }
    if (unansweredCount == 0) {
      finishPage(currentKey, currentPage);
    }
  }

  private void finishPage(LookupMetadata.PageKey currentKey, KeyLocations currentPage) {
    switch (currentPage.getEarlierCase()) {
      case NEXT_POSITION ->
          startPage(currentKey.topicId(), currentKey.activeRun(), currentPage.getNextPosition());
      case LOST_RUN ->
          failLookup(
              ErrorCode.DATA_LOST,
              "the key has no record after those of topic '%s' that were appended between %s and %s, which may have been lost with their disks"
                  .formatted(
                      topicName,
                      Instant.ofEpochSecond(0, currentPage.getLostRun().getAfterPosition()),
                      Instant.ofEpochSecond(0, currentPage.getLostRun().getThroughPosition())));
      case ARCHIVE_DAMAGE ->
          failLookup(
              ErrorCode.ARCHIVE_DAMAGED,
              "archived records of topic '%s' cannot be read: %s"
                  .formatted(topicName, currentPage.getArchiveDamage()));
      case EARLIER_NOT_SET -> completeLookup(Optional.empty());
    }
  }

  private void startPage(long topicId, KeyRun activeRun, long throughPosition) {
    if (throughPosition == 0) {
      completeLookup(Optional.empty());
      return;
    }
    pageKey = new LookupMetadata.PageKey(topicId, activeRun, throughPosition);
    page = null;
    resultsByRun.clear();
    isRefreshing = true;
    refreshMetadata();
  }

  /** Asks a further broker for {@code run}, unless an answer may still come in time. */
  private void ensureAttempt(
      long topicId, KeyRun run, List<String> addresses, boolean isInArchive) {
    List<Target> lateTargets = new ArrayList<>();
    for (Attempt attempt : pendingAttempts) {
      if (attempt.target.run().equals(run)) {
        if (!attempt.isLate()) {
          return;
        }
        lateTargets.add(attempt.target);
      }
    }
    List<String> rankedAddresses = new ArrayList<>(addresses);
    rankedAddresses.sort(Comparator.comparing(client::isUnreachable));
    for (String address : rankedAddresses) {
      Target target = new Target(topicId, run, address);
      if (!address.isEmpty() && !lateTargets.contains(target) && !failedTargets.contains(target)) {
        Attempt attempt = new Attempt(target, client.getOrConnect(address, isInArchive));
        pendingAttempts.add(attempt);
        attempt.link.submitCall(attempt);
        return;
      }
    }
    if (!isRefreshing) {
      isRefreshing = true;
      LookupMetadata.PageKey waitingKey = pageKey;
      loop.schedule(
          backoff.computeNextDelayNanos(),
          () -> {
            if (Objects.equals(waitingKey, pageKey)) {
              refreshMetadata();
            }
          });
    }
  }

  private void refreshMetadata() {
    if (future.isDone()) {
      return;
    }
    LookupMetadata.PageKey requestedKey = pageKey;
    if (requestedKey == null) {
      client
          .getMetadata()
          .getRoutes(
              topicName,
              routes,
              result -> finishRefresh(requestedKey, () -> routes = result),
              error -> finishRefresh(requestedKey, () -> handleError(error)));
    } else {
      client
          .getMetadata()
          .getPage(
              requestedKey,
              keyHash,
              page,
              result -> finishRefresh(requestedKey, () -> page = result),
              error -> finishRefresh(requestedKey, () -> handleError(error)));
    }
  }

  /** Ignores the outcome if the search has moved on to another page. */
  private void finishRefresh(LookupMetadata.@Nullable PageKey requestedKey, Runnable applyOutcome) {
    if (Objects.equals(requestedKey, pageKey)) {
      isRefreshing = false;
      failedTargets.clear();
      applyOutcome.run();
      advance();
    }
  }

  /** A shared request may have started, and so time out, before this lookup. */
  private void handleError(RangelogException error) {
    if (error.getCode() == ErrorCode.TIMEOUT) {
      lastProblem = "the topic's coordinator does not answer";
    } else {
      future.completeExceptionally(error);
    }
  }

  private void completeLookup(Optional<ConsumerRecord> result) {
    client.removeLookup(this);
    future.complete(result);
  }

  private void failLookup(ErrorCode code, String detail) {
    client.removeLookup(this);
    future.completeExceptionally(new RangelogException(code, detail));
  }

  private ConsumerRecord parseRecord(LookupResponse.Record record) {
    RecordView view = new RecordView();
    view.read(new WireReader(record.getEncoded().toByteArray()));
    if (!key.equals(
        ByteString.copyFrom(view.getArray(), view.getKeyOffset(), view.getKeyLength()))) {
      throw new MalformedDataException("a lookup has returned a record of another key");
    }
    return new FoundRecord(topicName, record.getPosition(), view);
  }

  /** The request to one broker for one run. */
  private final class Attempt implements LookupLink.Call {
    private final Target target;
    private final LookupLink link;
    private long waitStartNanos = loop.getMonotonicNanos();
    private boolean isSent;
    private LookupMetadata.@Nullable FirstPage expectedPage;
    private List<KeyRun> sealedRuns = List.of();

    Attempt(Target target, LookupLink link) {
      this.target = target;
      this.link = link;
    }

    /** A queue that moves is an overload, which further requests would only increase. */
    boolean isLate() {
      long nowNanos = loop.getMonotonicNanos();
      return nowNanos - waitStartNanos >= LATE_ANSWER_NANOS
          && (isSent || nowNanos - link.getLastSendNanos() >= LATE_ANSWER_NANOS);
    }

    @Override
    public boolean isCancelled() {
      return future.isDone();
    }

    @Override
    public LookupRequest.Builder startRequest() {
      isSent = true;
      waitStartNanos = loop.getMonotonicNanos();
      LookupRequest.Builder request =
          LookupRequest.newBuilder().setTopicId(target.topicId()).setKey(key);
      if (isForActiveRun()) {
        expectedPage = client.getMetadata().findFirstPage(target.topicId(), keyHash);
        request.setActiveRun(expectedPage == null ? ACTIVE_RUN : expectedPage.key().activeRun());
        sealedRuns = listLocalRuns(expectedPage == null ? null : expectedPage.page());
      } else {
        sealedRuns = listLocalRuns(page);
        sealedRuns = sealedRuns.isEmpty() ? List.of(target.run()) : sealedRuns;
      }
      return request.addAllSealedRuns(sealedRuns);
    }

    /** Returns the consecutive runs from the target's on that its broker has a copy of. */
    private List<KeyRun> listLocalRuns(@Nullable KeyLocations locations) {
      return locations == null
          ? List.of()
          : locations.getLocationsList().stream()
              .dropWhile(each -> !isForActiveRun() && !each.getRun().equals(target.run()))
              .takeWhile(
                  each ->
                      !each.getIsInArchive()
                          && each.getReplicaAddressesList().contains(target.address()))
              .limit(Limits.MAX_RUNS_PER_LOOKUP)
              .map(KeyLocations.Location::getRun)
              .toList();
    }

    @Override
    public void onResponse(LookupResponse response) {
      if (response.hasRecord()) {
        addRecord(parseRecord(response.getRecord()));
      } else if (response.hasRefusal()) {
        addFailure(response.getRefusal());
      } else {
        addAbsence(response.getAbsence());
      }
    }

    @Override
    public void onFailure(Failure failure) {
      if (failure.getCode() == StatusCode.UNSUPPORTED_VERSION) {
        failLookup(ErrorCode.UNSUPPORTED_VERSION, failure.getMessage());
      } else {
        addFailure(failure.getMessage());
      }
    }

    private boolean isForActiveRun() {
      return target.run().equals(ACTIVE_RUN);
    }

    private void addRecord(ConsumerRecord record) {
      pendingAttempts.remove(this);
      if (isForActiveRun()) {
        completeLookup(Optional.of(record));
      } else {
        resultsByRun.put(target.run(), Optional.of(record));
        advance();
      }
    }

    private void addAbsence(LookupResponse.Absence absence) {
      KeyRun activeRun = absence.getActiveRun();
      int runCount = absence.getSealedRunCount();
      if (absence.hasActiveRun() != isForActiveRun()
          || activeRun.getAfterPosition() < 0
          || runCount < (isForActiveRun() ? 0 : 1)
          || runCount > sealedRuns.size()) {
        throw new MalformedDataException("a lookup has neither a record nor the requested runs");
      }
      pendingAttempts.remove(this);
      sealedRuns.subList(0, runCount).forEach(run -> resultsByRun.put(run, Optional.empty()));
      if (!isForActiveRun()) {
        concurrentRunCount = Math.min(concurrentRunCount + 1, MAX_CONCURRENT_RUN_COUNT);
        advance();
      } else if (pageKey == null && expectedPage != null && runCount > 0) {
        pageKey = expectedPage.key();
        page = expectedPage.page();
        isRefreshing = false;
        advance();
      } else if (pageKey == null) {
        startPage(target.topicId(), activeRun, activeRun.getAfterPosition());
      }
    }

    private void addFailure(String problem) {
      pendingAttempts.remove(this);
      failedTargets.add(target);
      lastProblem = target.address() + ": " + problem;
      advance();
    }
  }
}
