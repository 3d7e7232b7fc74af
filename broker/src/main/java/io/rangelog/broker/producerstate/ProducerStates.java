package io.rangelog.broker.producerstate;

import io.rangelog.broker.data.DataContext;
import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.broker.data.TransferClient;
import io.rangelog.storage.StateLog;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The producer state of each topic of which this broker holds a stream. */
public final class ProducerStates {
  private static final String LOG_NAME_PREFIX = "producers-";
  private static final long CHECKPOINT_INTERVAL_NANOS = 5_000_000_000L;

  private final DataContext context;
  private final TransferClient transferClient;
  private final Map<Long, CoverageFetcher> fetchersByTopicId = new LinkedHashMap<>();
  private long nanosSinceCheckpoint;
  private long producerCount;

  public ProducerStates(DataContext context, TransferClient transferClient) {
    this.context = context;
    this.transferClient = transferClient;
  }

  /** Returns the topic's fetcher, after loading or creating its state if needed. */
  public CoverageFetcher openTopic(long topicId) {
    return fetchersByTopicId.computeIfAbsent(
        topicId, _ -> new CoverageFetcher(context, transferClient, topicId, openLog(topicId)));
  }

  public @Nullable ProducerState findState(long topicId) {
    CoverageFetcher fetcher = fetchersByTopicId.get(topicId);
    return fetcher == null ? null : fetcher.getState();
  }

  public void deleteTopic(long topicId) {
    CoverageFetcher fetcher = fetchersByTopicId.remove(topicId);
    if (fetcher != null) {
      fetcher.getWriter().delete();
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

  /** Returns whether the tables, as of the last tick, have room for another producer ID. */
  public boolean hasRoomForProducer() {
    return producerCount < context.config().maxProducerCount();
  }

  public void onTick() {
    nanosSinceCheckpoint += DataPlaneConfig.TICK_NANOS;
    boolean checkpointDue = nanosSinceCheckpoint >= CHECKPOINT_INTERVAL_NANOS;
    if (checkpointDue) {
      nanosSinceCheckpoint = 0;
    }
    producerCount = 0;
    for (CoverageFetcher fetcher : fetchersByTopicId.values()) {
      if (checkpointDue) {
        fetcher.getState().removeIdleProducers();
        fetcher.getWriter().checkpoint();
      }
      producerCount += fetcher.getState().getTable().getProducerCount();
    }
  }

  private StateLog openLog(long topicId) {
    String name = LOG_NAME_PREFIX + HexFormat.of().toHexDigits(topicId);
    return context.storage().openStateLog(name, context.loop());
  }
}
