package io.rangelog.bench.driver;

import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** The clients of one system under test. Thread-safe; calls block and throw unchecked errors. */
public interface Driver extends AutoCloseable {
  /** Creates a new, empty topic. */
  Topic createTopic(TopicSpec spec);

  /** Returns the hash that decides which slice and which range hold {@code key}. */
  long hashKey(byte[] key);

  /** Returns the count of brokers that are alive. */
  int getBrokerCount();

  /** Returns how many metadata elections the cluster has held, if it tells. */
  default OptionalLong countElections() {
    return OptionalLong.empty();
  }

  @Override
  void close();

  /** A topic that the run created. */
  interface Topic {
    /** Creates a producer with its own ID on the given producer client. */
    DriverProducer createProducer(int clientIndex);

    /** Returns the key hashes that a consumer of {@code slice} receives. */
    IntervalSet getKeyHashes(KeySlice slice);

    /** Opens a consumer, and returns when its start position is fixed. */
    DriverConsumer openConsumer(
        int clientIndex, KeySlice slice, StartPoint start, int prefetchBytes);

    /** Adds a worker to a consumer group, which starts at the earliest record. */
    default DriverConsumer joinGroup(
        int clientIndex, KeySlice slice, GroupMember member, int prefetchBytes) {
      throw new UnsupportedOperationException("this driver has no consumer groups");
    }

    /** Returns when {@code count} operations have completed. */
    void forceOperations(Event.Operation operation, int count);

    TopicCounts getCounts();

    /** Returns the retained seals after a seal number, oldest first. */
    List<Seal> listSeals(long afterSealNumber);
  }

  /**
   * One worker of a consumer group.
   *
   * @param workerName empty for the client's default
   * @param refusalHandlers is asked after each read for what to run if the commit of its records is
   *     refused, after which the group may deliver them again
   */
  record GroupMember(
      String groupName,
      String workerName,
      Duration commitInterval,
      Supplier<Runnable> refusalHandlers) {}

  /** Where a consumer starts. */
  sealed interface StartPoint {
    /** At the first record. */
    record Earliest() implements StartPoint {}

    /** After the records acknowledged so far. */
    record Latest() implements StartPoint {}

    /** At the records appended from a Unix time on. */
    record AtTime(long epochNanos) implements StartPoint {}

    /** After a result of {@link DriverConsumer#saveCursor}. */
    record AfterCursor(String text) implements StartPoint {}
  }

  /**
   * The current range and open stream counts, and the counts of operations since the topic's
   * creation.
   */
  record TopicCounts(
      int rangeCount,
      int openStreamCount,
      long splitCount,
      long mergeCount,
      long handoffCount,
      long recoveryCount) {
    public static final TopicCounts ZERO = new TopicCounts(0, 0, 0, 0, 0, 0);

    public TopicCounts add(TopicCounts other) {
      return new TopicCounts(
          rangeCount + other.rangeCount,
          openStreamCount + other.openStreamCount,
          splitCount + other.splitCount,
          mergeCount + other.mergeCount,
          handoffCount + other.handoffCount,
          recoveryCount + other.recoveryCount);
    }
  }

  /** A seal of the ranges in {@code interval}. Numbers are consecutive per topic, from 1. */
  record Seal(long number, HashInterval interval, long epochNanos) {}
}
