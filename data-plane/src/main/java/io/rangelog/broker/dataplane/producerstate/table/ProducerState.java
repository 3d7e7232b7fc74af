package io.rangelog.broker.dataplane.producerstate.table;

import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.ProducerLookupReply;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferRequest.LookUpProducers;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendClock;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.StateLoss;
import io.rangelog.runtime.EventLoop;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One topic's producer table with its coverage, and their exchange as pages. */
public final class ProducerState {
  /**
   * Format 2 has no lowest unresolved sequences. Format 1 also has no automatic IDs, send time
   * floor or watermarks.
   */
  static final int FORMAT_VERSION = 4;

  /**
   * A page that a seal waits for is this many times larger, to save round trips and loop passes.
   */
  private static final int SEAL_PAGE_SIZE_FACTOR = 4;

  /** Bounds the duration of the export and the import of a page that a peer has sized. */
  public static final int MAX_PAGE_SIZE_FACTOR = 16;

  /** A quarter of the shortest time for which an automatic producer is kept. */
  static final long MAX_CLIENT_CLOCK_LAG_SECONDS = 30;

  private static final Logger LOG = LoggerFactory.getLogger(ProducerState.class);

  private final EventLoop loop;
  private final SendClock sendClock = new SendClock();
  private final ExpiryClock expiryClock = new ExpiryClock();
  private final int pageBytes;
  private final long minIdleTimeoutNanos;
  private final long tableId;
  private final ProducerTable table;
  private final ProducerBudget budget;
  private final AutomaticIdSweeper sweeper;
  private final Coverage coverage = new Coverage();
  // The part of the coverage that the rows with a block version stand for, without any import.
  private final Coverage blockCoverage = new Coverage();
  private final LostHistory lostHistory = new LostHistory(coverage);
  private final Runnable onCoverageAdded;
  private final Map<Long, Supplier<IntervalSet>> ledIntervalsByStreamId = new TreeMap<>();
  // Of the scopes that this process has led.
  private final Set<Long> idMasks = new TreeSet<>();
  private final long topicId;
  private @Nullable ProducerLookup lookup;
  private long retentionMillis;

  public ProducerState(
      DataPlaneConfig config,
      ProducerBudget budget,
      long topicId,
      EventLoop loop,
      Runnable onCoverageAdded) {
    this.loop = loop;
    this.topicId = topicId;
    this.minIdleTimeoutNanos = config.producerIdleTimeoutNanos();
    this.pageBytes = config.producerPageBytes();
    this.tableId = loop.getRandom().nextLong();
    this.table = new ProducerTable(budget, topicId, tableId);
    this.budget = budget;
    this.sweeper = new AutomaticIdSweeper(table);
    this.onCoverageAdded = onCoverageAdded;
  }

  public ProducerTable getTable() {
    return table;
  }

  /** {@code ledIntervals} are those in which the stream's leader accepts and commits records. */
  public void addLeader(long streamId, Supplier<IntervalSet> ledIntervals) {
    ledIntervalsByStreamId.put(streamId, ledIntervals);
  }

  public void removeLeader(long streamId) {
    ledIntervalsByStreamId.remove(streamId);
  }

  /** Returns the intervals of which the table includes every committed record (I5). */
  IntervalSet getLedIntervals() {
    return ledIntervalsByStreamId.values().stream()
        .map(Supplier::get)
        .reduce(IntervalSet.EMPTY, IntervalSet::union);
  }

  public void addIdMask(long idMask) {
    idMasks.add(idMask);
  }

  /**
   * Returns the IDs that an unscoped producer has in the scopes that this process has led. Their
   * sequences are valid for the unscoped row, which serves no key that has lost records. The
   * reverse does not hold, because the unscoped row may list those records.
   */
  List<ProducerId> listScopedIds(ProducerId producerId) {
    return producerId.isScoped() ? List.of() : idMasks.stream().map(producerId::withMask).toList();
  }

  public long getTopicId() {
    return topicId;
  }

  public void setLookup(ProducerLookup producerLookup) {
    lookup = producerLookup;
  }

  /** See {@link ProducerLookup#findKnownProducers}. It never calls back inline. */
  public void findKnownProducers(List<ProducerId> producerIds, Consumer<Set<ProducerId>> callback) {
    Objects.requireNonNull(lookup).findKnownProducers(this, producerIds, callback);
  }

  /** Answers a peer's {@link ProducerLookup}. */
  public ProducerLookupReply lookUpProducers(LookUpProducers request) {
    return ProducerLookup.createReply(
        this, request, /* isLocal= */ false, loop.getMonotonicNanos());
  }

  /** Returns the time of the topic's {@link SendClock}, which is after the send time floor. */
  public long getSendSeconds() {
    return mergeSendSeconds(table.getHighestSendSeconds());
  }

  /**
   * Compares the send clock with that of an automatic producer's client, and advances it if it is
   * behind. Returns whether the client is, and has to learn the time before it is served.
   */
  public boolean synchronizeSendClock(long clientSeconds) {
    return clientSeconds < mergeSendSeconds(clientSeconds) - MAX_CLIENT_CLOCK_LAG_SECONDS;
  }

  /**
   * Refuses the records of automatic producers that are old enough for retention to have deleted.
   */
  public void refuseExpiredRetries() {
    table.raiseSendTimeFloor(
        getSendSeconds() - TimeUnit.MILLISECONDS.toSeconds(retentionMillis) + 1);
  }

  /**
   * Declares that the table may lack the deleted records of {@code interval} through {@code
   * position}. It must precede the coverage that stands in for them.
   */
  public void addLostHistory(HashInterval interval, long position, long operationId) {
    LOG.warn(
        "Every copy of the producer state of topic {} in {} is lost, and retention has deleted its"
            + " records through {}. Until 'rangelog cluster acknowledge-loss', these keys refuse named"
            + " producers unless the producer ID is new and ends with {}<current Unix time in seconds>",
        topicId,
        interval,
        Instant.EPOCH.plusNanos(position),
        ProducerId.FIRST_USE_SEPARATOR);
    lostHistory.addLoss(
        interval,
        new LostHistory.Loss(
            position, getIdleTimeoutNanos(), operationId, loop.getMonotonicNanos()));
    table.raiseMinWatermarkTime(position);
  }

  /** See {@link LostHistory#getLoss}. */
  public LostHistory.@Nullable Loss getLoss(long keyHash) {
    return lostHistory.getLoss(keyHash);
  }

  public boolean hasLostHistory() {
    return !lostHistory.isEmpty();
  }

  /** See {@link LostHistory#listStateLosses}. */
  public List<StateLoss> listStateLosses() {
    return lostHistory.listStateLosses();
  }

  /** See {@link LostHistory#findLastOperationId}. */
  public long findLastLossOperationId(IntervalSet keys) {
    return lostHistory.findLastOperationId(keys);
  }

  /** Returns the positions of the unrecovered losses of the keys that this broker leads. */
  public List<IntervalMap.Entry<Long>> listLedLosses() {
    return lostHistory.getUnrecoveredPositions().getEntries().stream()
        .filter(loss -> !getLedIntervals().intersect(IntervalSet.of(loss.interval())).isEmpty())
        .toList();
  }

  /** Returns whether the scan that starts with {@code firstPage} has rows of lost history. */
  public boolean canRecoverLoss(ProducerStatePage firstPage) {
    return !lostHistory
        .findRecoverablePositions(
            firstPage.getScanStart().getCoverageList(), firstPage.getLostHistoryList())
        .isEmpty();
  }

  private long mergeSendSeconds(long otherSeconds) {
    long nowNanos = loop.getMonotonicNanos();
    long minSeconds = table.getSendTimeFloorSeconds() + MAX_CLIENT_CLOCK_LAG_SECONDS + 1;
    sendClock.advanceTo(minSeconds, nowNanos);
    expiryClock.advanceTo(minSeconds, nowNanos);
    if (otherSeconds > sendClock.getSeconds(nowNanos)) {
      // No correct send time reaches the Unix time, so this only keeps a wrong one from
      // overflowing.
      long maxSeconds = TimeUnit.NANOSECONDS.toSeconds(loop.getWallClockNanos());
      sendClock.advanceTo(Math.min(otherSeconds, maxSeconds), nowNanos);
    }
    return sendClock.getSeconds(nowNanos);
  }

  /** Adds the sequences of a block that is committed, or at or below a closed stream's end. */
  public void addBlock(Block block) {
    long ageNanos = loop.getWallClockNanos() - block.getLastPosition();
    long nowNanos = loop.getMonotonicNanos();
    table.addSummaries(
        block.createSummaryReader(),
        block.getLastPosition(),
        nowNanos,
        sendSeconds -> addBlockTime(sendSeconds, ageNanos, nowNanos));
  }

  private void addBlockTime(ProducerSummary summary, long blockAgeNanos, long nowNanos) {
    if (summary.producerId().isAutomatic()) {
      addBlockTime(summary.sendTimes().maxSeconds(), blockAgeNanos, nowNanos);
    }
  }

  private void addBlockTime(long sendSeconds, long blockAgeNanos, long nowNanos) {
    if (expiryClock.addBlockTime(sendSeconds, blockAgeNanos, nowNanos)) {
      // The next sweep computes it again.
      table.setAutomaticEndSeconds(0);
    }
  }

  /** Declares that all blocks with records of the interval in these positions were added here. */
  public void addCoverage(HashInterval interval, long afterPosition, long throughPosition) {
    coverage.add(interval, afterPosition, throughPosition);
    blockCoverage.add(interval, afterPosition, throughPosition);
    // It has a gap for each time that the interval was elsewhere, so it would grow without bound.
    blockCoverage.retainLastSpans(interval);
    onCoverageAdded.run();
  }

  public void addSummary(ProducerSummary summary, long position) {
    addBlockTime(summary, loop.getWallClockNanos() - position, loop.getMonotonicNanos());
    table.addSummary(summary, position, loop.getMonotonicNanos());
  }

  /** Raises the producer's floor above sequences of which only some may be stored. */
  public void addUncertainSummary(ProducerSummary summary, long position) {
    ProducerSummary empty =
        new ProducerSummary(summary.producerId(), 0, new SpanSet(), summary.sendTimes());
    addBlockTime(summary, loop.getWallClockNanos() - position, loop.getMonotonicNanos());
    table.addSummary(empty, summary.sequences().getEnd(), position, loop.getMonotonicNanos());
  }

  /** Declares that the rows of {@code scope} include all its records through {@code position}. */
  public void addScope(ProducerScope scope, long position) {
    HashInterval interval = HashInterval.fromProto(scope.getInterval());
    ReplayProgress.fillWindow(coverage, scope);
    coverage.add(interval, 0, position);
    coverage.add(interval, getScopePosition(scope) - 1, getScopePosition(scope));
    onCoverageAdded.run();
  }

  /**
   * Covers the lost runs of {@code scope}, which have no records. The rows of its earlier scopes
   * can then prove that a sequence is new. A rebuild also counts deleted history as lost, so that
   * must be covered already.
   */
  public void coverLostRuns(ProducerScope scope) {
    if (getCoveredThrough(HashInterval.fromProto(scope.getInterval()), 0)
        >= scope.getExpiredPosition()) {
      for (SealedRun run : scope.getLostRunsList()) {
        coverage.add(
            HashInterval.fromProto(run.getInterval()),
            run.getStartPosition(),
            run.getEndPosition());
      }
      onCoverageAdded.run();
    }
  }

  public boolean hasScope(ProducerScope scope) {
    long position = getScopePosition(scope);
    return getCoveredThrough(HashInterval.fromProto(scope.getInterval()), position - 1) >= position;
  }

  /**
   * Declares that the rows of {@code scope} include its surviving records through {@code position}.
   */
  public void addReplayProgress(ProducerScope scope, long position) {
    ReplayProgress.addPosition(coverage, scope, position);
  }

  public long getReplayedPosition(ProducerScope scope) {
    return ReplayProgress.getPosition(coverage, scope);
  }

  /**
   * Returns a position above all real ones, whose coverage stands for the scope's rebuilt rows. It
   * is thus stored and copied together with them.
   */
  private static long getScopePosition(ProducerScope scope) {
    return ReservedPositions.SCOPES.getLastPosition() - (scope.getIdMask() >>> 4);
  }

  /** Returns the highest position p for which (afterPosition, p] is covered in all of interval. */
  public long getCoveredThrough(HashInterval interval, long afterPosition) {
    return coverage.getCoveredThrough(interval, afterPosition);
  }

  /** Keeps idle producers for at least this long. A shorter retention never shortens that. */
  public void extendRetention(long topicRetentionMillis) {
    retentionMillis = Math.max(retentionMillis, topicRetentionMillis);
    table.setRetentionNanos(TimeUnit.MILLISECONDS.toNanos(retentionMillis));
  }

  /** Returns the page that a peer's {@link PageCursor} asks for. */
  public ProducerStatePage exportPage(FetchProducerState request) {
    boolean blocksOnly = request.getBlocksOnly();
    return exportPage(request, blocksOnly ? blockCoverage : coverage, blocksOnly);
  }

  /**
   * Returns a page for the state log. It claims the whole coverage even in a scan of block rows, so
   * the log must already hold every imported change.
   */
  public ProducerStatePage exportLogPage(FetchProducerState request, boolean sealWaiting) {
    return exportPage(request, coverage, sealWaiting);
  }

  /** Returns a page without coverage. */
  public ProducerStatePage.Builder createPage(WireWriter entries) {
    long sendSeconds = getSendSeconds();
    return ProducerStatePage.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setTableId(tableId)
        .setRetentionMillis(retentionMillis)
        .setSendClockSeconds(sendSeconds)
        .setExpiryLagSeconds(expiryClock.getLagSeconds(sendSeconds, loop.getMonotonicNanos()))
        .addAllLostHistory(lostHistory.toProto(loop.getMonotonicNanos()))
        .setSendTimeFloorSeconds(table.getSendTimeFloorSeconds())
        .setEntries(UnsafeByteOperations.unsafeWrap(entries.getArray(), 0, entries.getSize()));
  }

  private ProducerStatePage exportPage(
      FetchProducerState request, Coverage claimedCoverage, boolean sealWaiting) {
    FetchProducerState scan =
        request.getTableId() == tableId
            ? request
            : request.toBuilder().clearAfterVersion().clearNextRow().build();
    WireWriter entries = new WireWriter();
    int minFactor = sealWaiting ? SEAL_PAGE_SIZE_FACTOR : 1;
    int maxBytes =
        pageBytes * Math.clamp(request.getPageSizeFactor(), minFactor, MAX_PAGE_SIZE_FACTOR);
    ProducerTable.ScanPosition next =
        table.writeEntries(scan, entries, maxBytes, loop.getMonotonicNanos());
    ProducerStatePage.Builder page =
        createPage(entries)
            .setNextRow(next.row())
            .setNextSequence(next.sequence())
            .setIsLast(next.row() == 0);
    if (scan.getNextRow() == 0) {
      page.getScanStartBuilder()
          .setVersion(table.getVersion())
          .addAllCoverage(claimedCoverage.toProto());
    }
    return page.build();
  }

  /**
   * Forms the union with a page, and writes the rows that this changes to {@code changedEntries}.
   * All earlier pages of its table must have been imported.
   */
  public void importPage(ProducerStatePage page, @Nullable WireWriter changedEntries) {
    if (page.getFormatVersion() < 1 || page.getFormatVersion() > FORMAT_VERSION) {
      throw new MalformedDataException(
          "unsupported producer state version " + page.getFormatVersion());
    }
    extendRetention(page.getRetentionMillis());
    table.raiseSendTimeFloor(page.getSendTimeFloorSeconds());
    sendClock.advanceTo(page.getSendClockSeconds(), loop.getMonotonicNanos());
    expiryClock.advanceTo(
        page.getSendClockSeconds() - page.getExpiryLagSeconds(), loop.getMonotonicNanos());
    table.readEntries(
        new WireReader(page.getEntries().toByteArray()),
        page.getFormatVersion(),
        changedEntries,
        loop.getMonotonicNanos());
    lostHistory.addAll(page.getLostHistoryList(), loop.getMonotonicNanos());
    page.getLostHistoryList().forEach(loss -> table.raiseMinWatermarkTime(loss.getPosition()));
    coverage.addAll(page.getCoverageList());
    for (IntervalMap.Entry<Long> loss :
        lostHistory
            .findRecoverablePositions(page.getCoverageList(), page.getLostHistoryList())
            .getEntries()) {
      LOG.info("Recovered the lost producer state of topic {} in {}", topicId, loss.interval());
      lostHistory.markRecovered(loss.interval(), loss.value());
    }
    onCoverageAdded.run();
  }

  public long getTableId() {
    return tableId;
  }

  /**
   * Returns a number that increases whenever the table or the coverage changes. It also counts
   * sweeps, so that checkpoints store the send clock of an idle table.
   */
  public long getChangeCount() {
    return table.getVersion() + coverage.getChangeCount() + sweeper.getSweepCount();
  }

  long getIdleTimeoutNanos() {
    return Math.max(TimeUnit.MILLISECONDS.toNanos(retentionMillis), minIdleTimeoutNanos);
  }

  /** Removes automatic producers. {@link RowReconciler} removes the named ones. */
  public void removeIdleProducers() {
    long sendSeconds = getSendSeconds();
    long timeoutSeconds =
        TimeUnit.NANOSECONDS.toSeconds(
            Math.min(
                getIdleTimeoutNanos(), budget.getAutomaticTimeoutNanos(table.getProducerCount())));
    sweeper.advanceSweep(
        sendSeconds,
        timeoutSeconds,
        expiryClock.updateEndSeconds(sendSeconds, timeoutSeconds, loop.getMonotonicNanos()));
  }
}
