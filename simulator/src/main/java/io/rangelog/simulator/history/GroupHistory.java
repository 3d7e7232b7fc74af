package io.rangelog.simulator.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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

  private final String name;
  private final boolean usesStore;
  private final List<Event> events = new ArrayList<>();
  private final BitSet processedIds = new BitSet();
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
