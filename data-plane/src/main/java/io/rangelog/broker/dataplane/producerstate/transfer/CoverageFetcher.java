package io.rangelog.broker.dataplane.producerstate.transfer;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.storage.StateLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the durable producer state that a Prepare or Open of one topic needs. All requests share
 * the incremental scans of a source, so a thousand handoffs between two brokers copy a table once.
 *
 * <p>A Prepare scans all rows and catches up. Its Open, for which the keys wait, then scans only
 * the rows that the source's own blocks have touched since.
 */
public final class CoverageFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(CoverageFetcher.class);
  private static final long MIN_RETRY_DELAY_NANOS = 25_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 400_000_000;
  private static final long COPY_NANOS_PER_PRODUCER = 1_000;

  // How late a page may be before another source is asked. No key waits for a Prepare.
  private static final long MAX_OPEN_PAGE_DELAY_NANOS = 200_000_000;
  private static final long MAX_PREPARE_PAGE_DELAY_NANOS = 1_000_000_000;

  /** Lets a Prepare finish even if the source's rows change faster than they are copied. */
  private static final int MAX_CATCH_UP_SCAN_COUNT = 3;

  /** An older copy is not from the Open's own Prepare, and probably lacks the interval. */
  private static final long MAX_COPY_AGE_NANOS = 15_000_000_000L;

  private final DataContext context;
  private final TransferClient transferClient;
  private final ProducerBudget budget;
  private final long topicId;
  private final ProducerState state;
  private final ProducerStateWriter writer;
  private final Map<Integer, Source> sourcesByBrokerId = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private final CoalescedTask checkTask;

  public CoverageFetcher(
      DataContext context,
      TransferClient transferClient,
      ProducerBudget budget,
      long topicId,
      StateLog log) {
    this.budget = budget;
    this.context = context;
    this.transferClient = transferClient;
    this.topicId = topicId;
    this.checkTask = new CoalescedTask(context.loop(), this::completeRequests);
    this.state =
        new ProducerState(context.config(), budget, topicId, context.loop(), checkTask::request);

    this.writer = new ProducerStateWriter(state, log, context.loop());
  }

  public ProducerState getState() {
    return state;
  }

  public ProducerStateWriter getWriter() {
    return writer;
  }

  /**
   * Runs {@code onDurable}, never inline, once this broker durably covers an Open's interval
   * through its start position, or has the source stream's table for a Prepare. Tries for as long
   * as {@code isNeeded} holds.
   */
  public void fetchCoverage(Operation operation, BooleanSupplier isNeeded, Runnable onDurable) {
    startRequest(
        new Request(operation, isNeeded, /* forLeader= */ false, () -> writer.persist(onDurable)));
  }

  /**
   * Like {@link #fetchCoverage}, but without pacing. It also runs {@code onCovered}, never inline,
   * as soon as the state is in memory.
   */
  public void fetchLeaderCoverage(
      Operation operation, BooleanSupplier isNeeded, Runnable onCovered, Runnable onDurable) {
    Runnable onSatisfied =
        () -> {
          context.loop().execute(onCovered);
          writer.persist(onDurable);
        };
    startRequest(new Request(operation, isNeeded, /* forLeader= */ true, onSatisfied));
  }

  private void startRequest(Request request) {
    if (request.isSatisfied()) {
      request.onSatisfied.run();
      return;
    }
    requests.add(request);
    // A source's own replica is about to provide the coverage, without any transfer.
    // A copy slows both brokers, so it starts only once that replica has stood still for as long as
    // the copy would take.
    long delayNanos = MIN_RETRY_DELAY_NANOS;
    if (request.isLocalSource) {
      delayNanos += state.getTable().getProducerCount() * COPY_NANOS_PER_PRODUCER;
    } else {
      request.pullFromNextSource();
    }
    request.scheduleRetry(Math.min(delayNanos, MAX_RETRY_DELAY_NANOS));
  }

  /**
   * Imports the whole table of one broker. {@code onEnded} gets true if the broker has sent all of
   * it or replied that it has none, and false after a failure.
   */
  public void copyTable(BrokerEndpoint broker, Consumer<Boolean> onEnded) {
    Source source = getSource(broker);
    RemoteScanner.PageClient client =
        (scan, callback) ->
            source.requestPage(
                scan,
                callback.andThen(
                    response -> {
                      if (!response.hasPage()) {
                        onEnded.accept(TransferClient.isReply(response));
                      }
                    }));
    new RemoteScanner(context.loop(), client, writer, null).joinScan(_ -> onEnded.accept(true));
  }

  private Source getSource(BrokerEndpoint broker) {
    return sourcesByBrokerId.computeIfAbsent(broker.getBrokerId(), _ -> new Source(broker));
  }

  private void completeRequests() {
    requests.removeIf(
        request -> {
          if (request.isSatisfied()) {
            request.onSatisfied.run();
            request.finished = true;
          }
          return request.finished;
        });
  }

  private final class Request {
    private final Operation operation;
    private final BooleanSupplier isNeeded;
    private final boolean forLeader;
    private final Runnable onSatisfied;
    private final List<Source> sources = new ArrayList<>();
    private @Nullable RemoteScanner awaitedScanner;
    private boolean copied;
    private boolean isLocalSource;
    private int attemptCount;
    private boolean finished;

    Request(
        Operation operation, BooleanSupplier isNeeded, boolean forLeader, Runnable onSatisfied) {
      this.forLeader = forLeader;
      this.operation = operation;
      this.isNeeded = isNeeded;
      this.onSatisfied = onSatisfied;
      for (BrokerEndpoint endpoint :
          operation.hasOpen()
              ? operation.getOpen().getSourcesList()
              : operation.getPrepare().getSourcesList()) {
        if (endpoint.getBrokerId() == context.getBrokerId()) {
          isLocalSource = true;
        } else {
          sources.add(getSource(endpoint));
        }
      }
      for (BrokerEndpoint endpoint : operation.getOpen().getFallbackSourcesList()) {
        if (endpoint.getBrokerId() != context.getBrokerId()) {
          sources.add(getSource(endpoint));
        }
      }
      if (operation.hasOpen()) {
        // The Prepare may have fallen back to another source than the first.
        sources.sort(
            Comparator.<Source, Boolean>comparing(source -> transferClient.isSilent(source.broker))
                .thenComparing(source -> !source.hasRecentCopy()));
      }
    }

    boolean isSatisfied() {
      if (operation.hasOpen()) {
        return getCoveredPosition() >= operation.getOpen().getStartPosition()
            && operation.getOpen().getScopesList().stream().allMatch(state::hasScope);
      }
      return sources.isEmpty()
          || (isSourceStartCovered() && (isLocalSource || (copied && budget.canAcceptHandoff())));
    }

    /**
     * A listed replica of the source, local or remote, may not have the table yet. Without this
     * check the Open would copy all of it while the interval's records wait.
     */
    private boolean isSourceStartCovered() {
      // An empty table covers position 0, at which a topic's first segments start.
      return getCoveredPosition() >= Math.max(1, operation.getPrepare().getStartPosition());
    }

    private long getCoveredPosition() {
      return state.getCoveredThrough(HashInterval.fromProto(operation.getInterval()), 0);
    }

    /** Returns whether this broker's own blocks will supply the missing coverage. */
    private boolean isLocalReplicaAdvancing(long previousCoveredPosition) {
      return isLocalSource
          && previousCoveredPosition < getCoveredPosition()
          && getCoveredPosition() < operation.getOpen().getStartPosition();
    }

    void pullFromNextSource() {
      if (sources.isEmpty()) {
        return;
      }
      Source source = sources.get(attemptCount++ % sources.size());
      if (!operation.hasOpen()) {
        scanAllRows(source, pageCount -> catchUp(source, pageCount, MAX_CATCH_UP_SCAN_COUNT));
      } else if (sources.stream().anyMatch(Source::hasRecentCopy)) {
        // Any replica's block rows complete the Prepare's copy, in a quarter of the round trips.
        scanBlockRows(source, _ -> scanAllRowsForOpen(source));
      } else {
        scanAllRowsForOpen(source);
      }
    }

    void scheduleRetry(long delayNanos) {
      long pageCount = countPages();
      long coveredPosition = getCoveredPosition();
      long maxPageDelayNanos =
          operation.hasOpen() ? MAX_OPEN_PAGE_DELAY_NANOS : MAX_PREPARE_PAGE_DELAY_NANOS;
      context
          .loop()
          .schedule(
              delayNanos,
              () -> {
                if (finished || !isNeeded.getAsBoolean()) {
                  finished = true;
                  checkTask.request();
                  return;
                }
                // A long copy that is making progress is not started again from another source.
                // Under load a page may take longer than a retry, and each source costs a copy.
                boolean isCopying =
                    awaitedScanner != null
                        && (countPages() > pageCount
                            || awaitedScanner.isPageExpected(maxPageDelayNanos));
                if (!isCopying && !isLocalReplicaAdvancing(coveredPosition)) {
                  pullFromNextSource();
                }
                scheduleRetry(Math.min(delayNanos * 3 / 2, MAX_RETRY_DELAY_NANOS));
              });
    }

    /** Scans until what changed during the previous scan fits in one page. */
    private void catchUp(Source source, int previousPageCount, int remainingScanCount) {
      if (previousPageCount > 1 && remainingScanCount > 0) {
        scanBlockRows(source, pageCount -> catchUp(source, pageCount, remainingScanCount - 1));
      } else {
        copied = true;
        checkTask.request();
      }
    }

    private void scanAllRowsForOpen(Source source) {
      // The scan that this joins may have started before the end marker.
      scanAllRows(source, _ -> scanBlockRows(source, _ -> {}));
    }

    private void scanAllRows(Source source, IntConsumer nextStep) {
      source.fullScanner.joinScan(
          awaitScan(source.fullScanner, nextStep).andThen(source::onCopied));
    }

    private void scanBlockRows(Source source, IntConsumer nextStep) {
      source.blockScanner.startScan(awaitScan(source.blockScanner, nextStep));
    }

    /** Returns a scan's callback, which runs {@code nextStep} if coverage is still missing. */
    private IntConsumer awaitScan(RemoteScanner scanner, IntConsumer nextStep) {
      awaitedScanner = scanner;
      return pageCount -> {
        awaitedScanner = null;
        if (!finished && !isSatisfied()) {
          nextStep.accept(pageCount);
        }
      };
    }

    private long countPages() {
      return sources.stream()
          .mapToLong(
              source ->
                  source.fullScanner.getTotalPageCount() + source.blockScanner.getTotalPageCount())
          .sum();
    }
  }

  /**
   * Another broker's table. Its two scans are independent, so an Open never waits for a Prepare.
   */
  private final class Source {
    private final BrokerEndpoint broker;
    private final RemoteScanner fullScanner;
    private final RemoteScanner blockScanner;
    private @Nullable Long copyNanos;
    private boolean refusalLogged;

    Source(BrokerEndpoint broker) {
      this.broker = broker;
      PacedPageClient client =
          new PacedPageClient(context.loop(), this::requestPage, this::isLeaderWaiting);
      this.fullScanner = new RemoteScanner(context.loop(), client, writer, null);
      this.blockScanner = new RemoteScanner(context.loop(), client, writer, fullScanner);
    }

    private boolean isLeaderWaiting() {
      return requests.stream()
          .anyMatch(request -> request.forLeader && request.sources.contains(this));
    }

    void onCopied(int pageCount) {
      long nowNanos = context.loop().getMonotonicNanos();
      // All requests that have joined a scan end together.
      if (pageCount > 1 && (copyNanos == null || nowNanos - copyNanos > MIN_RETRY_DELAY_NANOS)) {
        LOG.info(
            "Copied {} pages of the producer state of topic {} from broker {}",
            pageCount,
            topicId,
            broker.getBrokerId());
      }
      copyNanos = nowNanos;
    }

    boolean hasRecentCopy() {
      return copyNanos != null
          && context.loop().getMonotonicNanos() - copyNanos < MAX_COPY_AGE_NANOS;
    }

    private void requestPage(FetchProducerState scan, Consumer<TransferResponse> callback) {
      if (!budget.canImportProducers()) {
        // The interval stays closed here, which is safer than exhausting the heap.
        if (!refusalLogged) {
          refusalLogged = true;
          LOG.error(
              "Not importing producer state of topic {} from broker {}: the producer tables are full; raise -Xmx and stored-state-bytes",
              topicId,
              broker.getBrokerId());
        }
        context.loop().execute(() -> callback.accept(TransferResponse.getDefaultInstance()));
        return;
      }
      TransferRequest.Builder request = TransferRequest.newBuilder();
      request.setFetchProducerState(scan.toBuilder().setTopicId(topicId));
      transferClient.send(broker, request, callback);
    }
  }
}
