package io.rangelog.broker.producerstate;

import io.rangelog.broker.data.DataContext;
import io.rangelog.broker.data.TransferClient;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.storage.StateLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the durable producer state that a Prepare or Open of one topic needs. All requests share
 * one incremental pull per source, so a thousand handoffs between two brokers copy a table once.
 */
public final class CoverageFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(CoverageFetcher.class);
  private static final long MIN_RETRY_DELAY_NANOS = 25_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 400_000_000;
  private static final long COPY_NANOS_PER_PRODUCER = 1_000;
  private static final long PAGE_TIMEOUT_NANOS = 200_000_000;

  private final DataContext context;
  private final TransferClient transferClient;
  private final ProducerBudget budget;
  private final long topicId;
  private final ProducerState state;
  private final ProducerStateWriter writer;
  private final Map<String, Source> sourcesByAddress = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private final CoalescedTask checkTask;

  CoverageFetcher(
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

  ProducerStateWriter getWriter() {
    return writer;
  }

  /**
   * Runs {@code onDurable}, never inline, once this broker durably covers an Open's interval
   * through its start position, or has copied one source's table for a Prepare. Tries for as long
   * as {@code isNeeded} holds.
   */
  public void fetchCoverage(Operation operation, BooleanSupplier isNeeded, Runnable onDurable) {
    Request request = new Request(operation, isNeeded, onDurable);
    if (request.isSatisfied()) {
      writer.persist(onDurable);
      return;
    }
    requests.add(request);
    // A source's own replica is about to provide the coverage, without any transfer.
    // It gets as long as a copy would take, since a copy slows both brokers during a failover.
    long delayNanos = MIN_RETRY_DELAY_NANOS;
    if (request.isLocalSource) {
      delayNanos += state.getTable().getProducerCount() * COPY_NANOS_PER_PRODUCER;
    } else {
      request.pullFromNextSource();
    }
    request.scheduleRetry(Math.min(delayNanos, MAX_RETRY_DELAY_NANOS));
  }

  private void completeRequests() {
    requests.removeIf(
        request -> {
          if (request.isSatisfied()) {
            writer.persist(request.onDurable);
            request.finished = true;
          }
          return request.finished;
        });
  }

  private final class Request {
    private final Operation operation;
    private final BooleanSupplier isNeeded;
    private final Runnable onDurable;
    private final List<Source> sources = new ArrayList<>();
    private final long initialCopyCount;
    private boolean isLocalSource;
    private int attemptCount;
    private boolean finished;

    Request(Operation operation, BooleanSupplier isNeeded, Runnable onDurable) {
      this.operation = operation;
      this.isNeeded = isNeeded;
      this.onDurable = onDurable;
      for (BrokerEndpoint endpoint :
          operation.hasOpen()
              ? operation.getOpen().getSourcesList()
              : operation.getPrepare().getSourcesList()) {
        if (endpoint.getBrokerId() == context.getBrokerId()) {
          isLocalSource = true;
        } else {
          sources.add(sourcesByAddress.computeIfAbsent(endpoint.getAddress(), Source::new));
        }
      }
      for (BrokerEndpoint endpoint : operation.getOpen().getFallbackSourcesList()) {
        if (endpoint.getBrokerId() != context.getBrokerId()) {
          sources.add(sourcesByAddress.computeIfAbsent(endpoint.getAddress(), Source::new));
        }
      }
      initialCopyCount = countCopies();
    }

    boolean isSatisfied() {
      if (operation.hasOpen()) {
        HashInterval interval = HashInterval.fromProto(operation.getInterval());
        return state.getCoveredThrough(interval, 0) >= operation.getOpen().getStartPosition();
      }
      return isLocalSource
          || sources.isEmpty()
          || (countCopies() > initialCopyCount && budget.canAcceptHandoff());
    }

    void pullFromNextSource() {
      if (!sources.isEmpty()) {
        sources.get(attemptCount++ % sources.size()).pull();
      }
    }

    void scheduleRetry(long delayNanos) {
      long partialPageCount = countPartialPages();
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
                if (countPartialPages() == partialPageCount && !isPageExpected()) {
                  pullFromNextSource();
                }
                scheduleRetry(Math.min(delayNanos * 3 / 2, MAX_RETRY_DELAY_NANOS));
              });
    }

    /**
     * Under load a page may take longer than a retry, and each further source costs a full copy.
     */
    private boolean isPageExpected() {
      long nowNanos = context.loop().getMonotonicNanos();
      return sources.stream()
          .anyMatch(
              source -> source.pulling && nowNanos - source.pullStartNanos < PAGE_TIMEOUT_NANOS);
    }

    private long countCopies() {
      return sources.stream().mapToLong(source -> source.copyCount).sum();
    }

    private long countPartialPages() {
      return sources.stream().mapToLong(source -> source.partialPageCount).sum();
    }
  }

  /** How much of one broker's table has been imported. */
  private final class Source {
    private final String address;
    private final PageCursor cursor = new PageCursor(0, 0);
    private long partialPageCount;
    private long copyCount;
    private long pullStartNanos;
    private boolean refusalLogged;
    private boolean pulling;
    // The scan in progress may predate what the latest request needs.
    private boolean pullAgain;

    Source(String address) {
      this.address = address;
    }

    void pull() {
      pullAgain = pulling;
      if (!pulling) {
        requestPage();
      }
    }

    private void requestPage() {
      if (!budget.canImportProducers()) {
        // The interval stays closed here, which is safer than exhausting the heap.
        if (!refusalLogged) {
          refusalLogged = true;
          LOG.error(
              "Not importing producer state of topic {} from {}: the producer tables are full; raise -Xmx",
              topicId,
              address);
        }
        return;
      }
      pulling = true;
      pullStartNanos = context.loop().getMonotonicNanos();
      TransferRequest.Builder request = TransferRequest.newBuilder();
      request.setFetchProducerState(cursor.createRequest().toBuilder().setTopicId(topicId));
      transferClient.send(address, request, this::onResponse);
    }

    private void onResponse(TransferResponse response) {
      pulling = false;
      if (!response.hasPage()) {
        return;
      }
      ProducerStatePage page = cursor.advance(response.getPage());
      state.importPage(page);
      if (page.getIsLast()) {
        copyCount++;
      } else {
        partialPageCount++;
      }
      if (!page.getIsLast()) {
        requestPage();
      } else if (pullAgain) {
        pull();
      }
    }
  }
}
