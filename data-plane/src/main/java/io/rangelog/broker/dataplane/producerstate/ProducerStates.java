package io.rangelog.broker.dataplane.producerstate;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.dataplane.common.ArchivedBlockReader;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.producerstate.loss.LostStateSearch;
import io.rangelog.broker.dataplane.producerstate.loss.ProducerSnapshots;
import io.rangelog.broker.dataplane.producerstate.loss.ScopeRebuilder;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.producerstate.table.ProducerLookup;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.table.RowReconciler;
import io.rangelog.broker.dataplane.producerstate.transfer.CoverageFetcher;
import io.rangelog.broker.dataplane.producerstate.transfer.CoverageRepair;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.storage.StateLog;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The producer state of each topic of which this broker holds a stream. */
public final class ProducerStates {
  private static final String LOG_NAME_PREFIX = "producers-";
  private static final long CHECKPOINT_TICK_COUNT = 5_000_000_000L / DataPlaneConfig.TICK_NANOS;

  private final DataContext context;
  private final TransferClient transferClient;
  private final Map<Long, CoverageFetcher> fetchersByTopicId = new LinkedHashMap<>();
  private final Map<Long, RowReconciler> reconcilersByTopicId = new LinkedHashMap<>();
  private final Map<Long, LostStateSearch> searchesByTopicId = new LinkedHashMap<>();
  private final ProducerBudget budget;
  private final ProducerLookup lookup;
  private ArchivedBlockReader archive;
  private long tickCount;

  public ProducerStates(DataContext context, TransferClient transferClient) {
    this.context = context;
    this.transferClient = transferClient;
    this.budget = new ProducerBudget(context.config(), context.sharedHeap());
    this.archive = (_, _, _, callback) -> context.loop().execute(() -> callback.accept(List.of()));
    this.lookup = new ProducerLookup(context.loop(), transferClient);
  }

  public void setArchive(ArchivedBlockReader reader) {
    archive = reader;
  }

  public void setBrokers(List<BrokerInfo> brokers) {
    lookup.setPeers(
        brokers.stream().filter(broker -> broker.getBrokerId() != context.getBrokerId()).toList());
  }

  /** Returns the topic's fetcher, after loading or creating its state if needed. */
  public CoverageFetcher openTopic(long topicId) {
    CoverageFetcher fetcher = fetchersByTopicId.get(topicId);
    if (fetcher == null) {
      fetcher = new CoverageFetcher(context, transferClient, budget, topicId, openLog(topicId));
      fetchersByTopicId.put(topicId, fetcher);
      fetcher.getState().setLookup(lookup);
      reconcilersByTopicId.put(
          topicId,
          new RowReconciler(context.loop(), lookup, budget.getSpanBudget(), fetcher.getState()));
      searchesByTopicId.put(topicId, new LostStateSearch(transferClient, lookup, fetcher));
    }
    return fetcher;
  }

  public ScopeRebuilder createScopeRebuilder(long topicId) {
    CoverageFetcher fetcher = openTopic(topicId);
    return new ScopeRebuilder(
        transferClient,
        archive,
        lookup,
        fetcher,
        new CoverageRepair(context.loop(), transferClient, budget, fetcher, topicId));
  }

  public @Nullable ProducerState findState(long topicId) {
    CoverageFetcher fetcher = fetchersByTopicId.get(topicId);
    return fetcher == null ? null : fetcher.getState();
  }

  public Optional<ProducerSnapshots> createSnapshots(long topicId) {
    return Optional.ofNullable(fetchersByTopicId.get(topicId)).map(ProducerSnapshots::new);
  }

  public void deleteTopic(long topicId) {
    CoverageFetcher fetcher = fetchersByTopicId.remove(topicId);
    if (fetcher != null) {
      Objects.requireNonNull(reconcilersByTopicId.remove(topicId)).stop();
      searchesByTopicId.remove(topicId);
      fetcher.getWriter().delete();
      fetcher.getState().getTable().releaseBudget();
    }
  }

  /** Deletes the stored state that a crash left behind after the topic's last stream. */
  public void deleteStoredTopicsExcept(Set<Long> topicIds) {
    for (String name : context.storage().getRecoveredStateLogNames()) {
      if (name.startsWith(LOG_NAME_PREFIX)) {
        long topicId = HexFormat.fromHexDigitsToLong(name.substring(LOG_NAME_PREFIX.length()));
        if (!topicIds.contains(topicId)) {
          openLog(topicId).delete();
        }
      }
    }
  }

  public ProducerBudget getBudget() {
    return budget;
  }

  public void onTick() {
    reconcilersByTopicId.values().forEach(RowReconciler::onTick);
    searchesByTopicId.values().forEach(LostStateSearch::onTick);
    long phase = ++tickCount;
    boolean hasDiskSpace = context.storage().getDiskSpace().getNumber() < DiskSpace.FULL_VALUE;
    for (CoverageFetcher fetcher : fetchersByTopicId.values()) {
      fetcher.getState().removeIdleProducers();
      fetcher.getState().getTable().publishAdmission();
      // Topics take turns, so that hundreds of them do not share one loop pass.
      if (phase++ % CHECKPOINT_TICK_COUNT == 0) {
        fetcher.getWriter().checkpoint(/* mayCompact= */ hasDiskSpace);
      }
    }
  }

  private StateLog openLog(long topicId) {
    String name = LOG_NAME_PREFIX + HexFormat.of().toHexDigits(topicId);
    return context.storage().openStateLog(name, context.loop());
  }
}
