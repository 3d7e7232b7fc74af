package io.rangelog.simulator.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One application's pass over a topic, across all its restarts and all slices of its cursor. A
 * restart from a saved cursor rewinds the application's state to the time of the save, so each
 * {@link Step} names the record that precedes it in that state.
 */
public final class Read {
  /** Where the read began. */
  public sealed interface Start {}

  public record Earliest() implements Start {}

  public record Latest() implements Start {}

  /** Starts with the records whose append time is at or after {@code unixNanos}. */
  public record AtTime(long unixNanos) implements Start {}

  /**
   * One received record.
   *
   * @param position the append time that the client reported
   * @param previous the application's last record of the same key, if any
   */
  public record Step(SentRecord record, long position, @Nullable SentRecord previous, long nanos) {}

  /**
   * The client reported that the application has every record acknowledged before {@code
   * requestedNanos}.
   */
  public record End(long requestedNanos, long reachedNanos, Map<String, SentRecord> lastByKey) {}

  private final HistoryTopic topic;
  private final String name;
  private final Start start;
  private final long startedNanos;
  private final List<Step> steps = new ArrayList<>();
  private final List<End> ends = new ArrayList<>();
  private final BitSet receivedIds = new BitSet();
  private ReadFilter filter = ReadFilter.ALL;
  private long resolvedNanos = History.NEVER;
  private long expiredNanos = History.NEVER;

  Read(HistoryTopic topic, String name, Start start, long startedNanos) {
    this.topic = topic;
    this.name = name;
    this.start = start;
    this.startedNanos = startedNanos;
  }

  /** Records that the start has become a cursor. Only the first call counts. */
  public void markResolved(long nowNanos) {
    resolvedNanos = Math.min(resolvedNanos, nowNanos);
  }

  /** Must precede the first step. */
  public void setFilter(ReadFilter filter) {
    this.filter = filter;
  }

  public ReadFilter getFilter() {
    return filter;
  }

  public void addStep(Step step) {
    steps.add(step);
    receivedIds.set(step.record().getId());
  }

  public void addEnd(End end) {
    ends.add(end);
  }

  public void markExpired(long nowNanos) {
    expiredNanos = nowNanos;
  }

  public boolean hasReceived(SentRecord record) {
    return receivedIds.get(record.getId());
  }

  /** Returns whether the start may be above {@code record}, judged at {@code nowNanos}. */
  public boolean mayStartAfter(SentRecord record, long position, long nowNanos) {
    return switch (start) {
      case Earliest _ -> record.mayBeExpired(nowNanos);
      case Latest _ -> record.getFirstSendNanos() <= resolvedNanos;
      case AtTime time -> position < time.unixNanos();
    };
  }

  public HistoryTopic getTopic() {
    return topic;
  }

  public Start getStart() {
    return start;
  }

  public long getStartedNanos() {
    return startedNanos;
  }

  public long getResolvedNanos() {
    return resolvedNanos;
  }

  public List<Step> getSteps() {
    return steps;
  }

  public List<End> getEnds() {
    return ends;
  }

  public long getExpiredNanos() {
    return expiredNanos;
  }

  @Override
  public String toString() {
    return "read %s (%s at %d ns, filter %s)".formatted(name, start, startedNanos, filter);
  }
}
