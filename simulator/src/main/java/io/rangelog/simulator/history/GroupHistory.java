package io.rangelog.simulator.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the workers of one consumer group polled and committed, in the order of occurrence. */
public final class GroupHistory {
  /** A record with the append time that the client reported. */
  public record Delivery(SentRecord record, long position) {}

  /**
   * A polled batch, or a prefix of it.
   *
   * @param worker differs after each join and each rewind
   * @param number increases with each poll of the group
   */
  public record Batch(String worker, int number, long generation, List<Delivery> deliveries) {
    @Override
    public String toString() {
      return "batch %d of %s in generation %d".formatted(number, worker, generation);
    }
  }

  /** One step of the history. */
  public sealed interface Event {}

  public record Poll(Batch batch, long nanos) implements Event {}

  /** The application has asked the cluster to commit. The outcome may stay unknown. */
  public record CommitStart(Batch batch) implements Event {}

  /** That commit has returned true. */
  public record CommitSuccess(Batch batch) implements Event {}

  /** The checkpoint store has applied the batch's transaction. */
  public record Output(Batch batch, long nanos) implements Event {}

  /** An operator's call. Until its result is known, it may cover every record that it could. */
  public static final class Skip {
    private final String key;
    private final @Nullable SentRecord onlyRecord;
    private long afterPosition;
    private long lastPosition = Long.MAX_VALUE;
    private long endNanos = Long.MAX_VALUE;

    private Skip(String key, @Nullable SentRecord onlyRecord) {
      this.key = key;
      this.onlyRecord = onlyRecord;
    }

    public void markEnded(long nowNanos) {
      endNanos = nowNanos;
    }

    public void setResult(long newAfterPosition, long newLastPosition) {
      afterPosition = newAfterPosition;
      lastPosition = newLastPosition;
    }

    private boolean mayCover(SentRecord record) {
      return onlyRecord != null
          ? onlyRecord.equals(record)
          : record.getKey().equals(key) && record.getFirstSendNanos() <= endNanos;
    }
  }

  private final String name;
  private final boolean usesStore;
  private final List<Event> events = new ArrayList<>();
  private final BitSet processedIds = new BitSet();
  private final List<Skip> skips = new ArrayList<>();
  private Read read;
  private int batchCount;

  GroupHistory(
      HistoryTopic topic, String name, boolean usesStore, Read.Start start, long nowNanos) {
    this.name = name;
    this.usesStore = usesStore;
    this.read = new Read(topic, "group " + name, start, nowNanos);
  }

  /** Records that the application has changed the start of a group that does not exist yet. */
  public void changeStartToEarliest(long nowNanos) {
    ReadFilter filter = read.getFilter();
    read = new Read(read.getTopic(), "group " + name, new Read.Earliest(), nowNanos);
    read.setFilter(filter);
  }

  public Batch addPoll(String worker, long generation, List<Delivery> deliveries, long nowNanos) {
    Batch batch = new Batch(worker, batchCount++, generation, deliveries);
    events.add(new Poll(batch, nowNanos));
    if (!usesStore) {
      markProcessed(batch);
    }
    return batch;
  }

  public void addCommitStart(Batch batch) {
    events.add(new CommitStart(batch));
  }

  public void addCommitSuccess(Batch batch) {
    events.add(new CommitSuccess(batch));
  }

  public void addOutput(Batch batch, long nowNanos) {
    events.add(new Output(batch, nowNanos));
    markProcessed(batch);
  }

  /** Records a call that skips {@code record}, or else the backlog of its key. */
  public Skip addSkip(SentRecord record, boolean isBacklog) {
    skips.add(new Skip(record.getKey(), isBacklog ? null : record));
    return skips.getLast();
  }

  public void removeRefusedSkip(Skip skip) {
    skips.remove(skip);
  }

  public boolean maySkip(SentRecord record) {
    return skips.stream().anyMatch(skip -> skip.mayCover(record));
  }

  public boolean maySkip(SentRecord record, long position) {
    return skips.stream()
        .anyMatch(
            skip ->
                skip.mayCover(record)
                    && skip.afterPosition < position
                    && position <= skip.lastPosition);
  }

  public boolean hasProcessed(SentRecord record) {
    return processedIds.get(record.getId());
  }

  public String getName() {
    return name;
  }

  public boolean usesStore() {
    return usesStore;
  }

  /** Returns the topic, the start and the expiry of the group. It has no steps. */
  public Read getRead() {
    return read;
  }

  public List<Event> getEvents() {
    return events;
  }

  private void markProcessed(Batch batch) {
    batch.deliveries().forEach(delivery -> processedIds.set(delivery.record().getId()));
  }

  @Override
  public String toString() {
    return "group %s of %s".formatted(name, read.getTopic().name());
  }
}
