package io.rangelog.bench.run;

import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.DriverConsumer;
import io.rangelog.bench.driver.DriverProducer;
import io.rangelog.bench.driver.KeySlice;
import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.bench.driver.SendOutcome;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.KeyHeader;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * An in-memory log with one planted fault. Like the real one it reorders different keys: blocks are
 * sorted by key hash, and the upper half of the hash space commits later than the lower half.
 */
final class FakeDriver implements Driver {
  enum Fault {
    NONE,
    DROP,
    DROP_LAST_RECORD,
    DUPLICATE,
    SWAP_WITHIN_KEY,
    CORRUPT_VALUE,
    CORRUPT_KEY,
    RESUME_EARLY,
    RESUME_LATE,
    MID_BATCH_CURSOR_AT_BATCH_END,
    LATEST_STARTS_AT_EARLIEST,
    TIME_STARTS_AT_LATEST,
    IGNORE_SLICE,
    IGNORE_FILTER,
    FILTER_PASSES_NOTHING,
    OVERLAPPING_SLICES,
    POLL_ERROR,
    NEVER_ACKNOWLEDGE,
    /** Delivers every record correctly, but only one per block interval. */
    SLOW_DELIVERY,
    /** Legal under a quorum loss: sends fail, and each outcome is truthful. */
    TRUTHFUL_FAILURES,
    STORE_REFUSED,
    UNKNOWN_STORED_TWICE,
    UNKNOWN_HIDDEN_FROM_ONE_CLIENT
  }

  private record Pending(
      ByteBuffer key,
      ByteBuffer value,
      long hash,
      int producerId,
      DriverProducer.Callback callback) {}

  private record Stored(
      ByteBuffer key, ByteBuffer value, long hash, long epochNanos, boolean isHidden) {}

  /** A fault that affects one record affects the one with this number. */
  private static final int FAULTY_RECORD_NUMBER = 100;

  private final Fault fault;
  private final ScheduledExecutorService committer = Executors.newSingleThreadScheduledExecutor();

  FakeDriver(Fault fault) {
    this.fault = fault;
  }

  @Override
  public Topic createTopic(TopicSpec spec) {
    FakeTopic topic = new FakeTopic(spec.header());
    var _ = committer.scheduleWithFixedDelay(topic::commitBlock, 2, 2, TimeUnit.MILLISECONDS);
    return topic;
  }

  @Override
  public long hashKey(byte[] key) {
    return Hashes.hashKey(key);
  }

  @Override
  public int getBrokerCount() {
    return 1;
  }

  @Override
  public void close() {
    committer.shutdownNow();
  }

  private final class FakeTopic implements Topic {
    private final List<Pending> pending = new ArrayList<>();
    private final List<Stored> log = new ArrayList<>();
    private final List<Runnable> readyCallbacks = new ArrayList<>();
    private final List<Seal> seals = new ArrayList<>();
    private int producerCount;
    private int blockCount;
    private int recordCount;
    private boolean hasSwapped;
    private final KeyHeader header;

    FakeTopic(KeyHeader header) {
      this.header = header;
    }

    @Override
    public synchronized DriverProducer createProducer(int clientIndex) {
      int producerId = producerCount++;
      return (key, value, callback) -> {
        synchronized (this) {
          pending.add(
              new Pending(
                  ByteBuffer.wrap(key.clone()),
                  ByteBuffer.wrap(value.clone()),
                  hashKey(key),
                  producerId,
                  callback));
        }
      };
    }

    @Override
    public IntervalSet getKeyHashes(KeySlice slice) {
      int count = slice.sliceCount() * slice.workerCount();
      int index = slice.sliceIndex() * slice.workerCount() + slice.workerIndex();
      long size = Long.divideUnsigned(-1, count);
      long overlap = fault == Fault.OVERLAPPING_SLICES ? 1 : 0;
      return IntervalSet.of(
          new HashInterval(
              index * size, index == count - 1 ? -1 : (index + 1) * size - 1 + overlap));
    }

    @Override
    public synchronized DriverConsumer openConsumer(
        int clientIndex, KeySlice slice, StartPoint start, int prefetchBytes) {
      long logIndex =
          switch (start) {
            case StartPoint.Earliest _ -> 0;
            case StartPoint.Latest _ -> fault == Fault.LATEST_STARTS_AT_EARLIEST ? 0 : log.size();
            case StartPoint.AtTime(long epochNanos) ->
                fault == Fault.TIME_STARTS_AT_LATEST
                    ? log.size()
                    : log.stream().filter(record -> record.epochNanos() < epochNanos).count();
            case StartPoint.AfterCursor(String text) ->
                Long.parseLong(text)
                    + (fault == Fault.RESUME_LATE ? 1 : 0)
                    - (fault == Fault.RESUME_EARLY ? 1 : 0);
          };
      IntervalSet keyHashes = fault == Fault.IGNORE_SLICE ? IntervalSet.ALL : getKeyHashes(slice);
      LongPredicate isSelected = keyHashes::contains;
      if (!slice.filterValues().isEmpty() && fault != Fault.IGNORE_FILTER) {
        List<Integer> values =
            fault == Fault.FILTER_PASSES_NOTHING ? List.of() : slice.filterValues();
        isSelected = isSelected.and(hash -> values.contains(header.findValueIndex(hash)));
      }
      return new FakeConsumer(clientIndex, isSelected, (int) Math.max(0, logIndex));
    }

    @Override
    public synchronized void forceOperations(Event.Operation operation, int count) {
      for (int i = 0; i < count; i++) {
        seals.add(new Seal(seals.size() + 1, HashInterval.ALL, RunClock.getEpochNanos()));
      }
    }

    @Override
    public synchronized TopicCounts getCounts() {
      return new TopicCounts(1 + seals.size(), 1, seals.size(), 0, 0, 0);
    }

    @Override
    public synchronized List<Seal> listSeals(long afterSealNumber) {
      return List.copyOf(seals.subList((int) afterSealNumber, seals.size()));
    }

    synchronized void commitBlock() {
      boolean includesUpperHalf = ++blockCount % 5 == 0;
      List<Pending> block = new ArrayList<>(pending);
      block.removeIf(record -> record.hash() < 0 && !includesUpperHalf);
      pending.removeAll(block);
      block.sort(Comparator.comparing(Pending::hash, Long::compareUnsigned));
      for (int i = 1; i < block.size() && fault == Fault.SWAP_WITHIN_KEY && !hasSwapped; i++) {
        // Concurrent records of different producers have no promised order.
        hasSwapped =
            block.get(i - 1).key().equals(block.get(i).key())
                && block.get(i - 1).producerId() == block.get(i).producerId();
        if (hasSwapped) {
          Collections.swap(block, i - 1, i);
        }
      }
      block.forEach(this::commitRecord);
      if (!block.isEmpty() || fault == Fault.SLOW_DELIVERY) {
        readyCallbacks.forEach(Runnable::run);
        readyCallbacks.clear();
      }
    }

    private void commitRecord(Pending record) {
      int copyCount = 1;
      SendOutcome outcome = SendOutcome.ACKNOWLEDGED;
      boolean isFaulty = ++recordCount == FAULTY_RECORD_NUMBER;
      if (fault == Fault.TRUTHFUL_FAILURES && recordCount % 5 == 0) {
        outcome = recordCount % 3 == 0 ? SendOutcome.NOT_STORED : SendOutcome.UNKNOWN;
        copyCount = recordCount % 3 == 1 ? 1 : 0;
      }
      switch (isFaulty ? fault : Fault.NONE) {
        case DROP -> copyCount = 0;
        case DUPLICATE -> copyCount = 2;
        case CORRUPT_VALUE -> record.value().array()[record.value().limit() - 1] ^= 1;
        case CORRUPT_KEY -> record.key().array()[0] ^= 1;
        case STORE_REFUSED -> outcome = SendOutcome.NOT_STORED;
        case UNKNOWN_HIDDEN_FROM_ONE_CLIENT -> outcome = SendOutcome.UNKNOWN;
        case UNKNOWN_STORED_TWICE -> {
          outcome = SendOutcome.UNKNOWN;
          copyCount = 2;
        }
        case NEVER_ACKNOWLEDGE -> {
          return;
        }
        default -> {}
      }
      boolean isHidden = isFaulty && fault == Fault.UNKNOWN_HIDDEN_FROM_ONE_CLIENT;
      Stored stored =
          new Stored(
              record.key(), record.value(), record.hash(), RunClock.getEpochNanos(), isHidden);
      log.addAll(Collections.nCopies(copyCount, stored));
      record.callback().handleOutcome(outcome, null);
    }

    /** Its cursor is the log index of the next record. */
    private final class FakeConsumer implements DriverConsumer {
      private final int clientIndex;
      private final LongPredicate isSelected;
      private final List<Stored> batch = new ArrayList<>();
      private final List<Integer> batchLogIndexes = new ArrayList<>();
      private int logIndex;

      FakeConsumer(int clientIndex, LongPredicate isSelected, int logIndex) {
        this.clientIndex = clientIndex;
        this.isSelected = isSelected;
        this.logIndex = logIndex;
      }

      @Override
      public int poll(int maxRecordCount) {
        if (fault == Fault.POLL_ERROR && logIndex > FAULTY_RECORD_NUMBER) {
          throw new IllegalStateException("planted poll error");
        }
        batch.clear();
        batchLogIndexes.clear();
        synchronized (FakeTopic.this) {
          for (; logIndex < getVisibleCount() && batch.size() < maxRecordCount; logIndex++) {
            Stored record = log.get(logIndex);
            if (isSelected.test(record.hash()) && !(record.isHidden() && clientIndex == 0)) {
              batch.add(record);
              batchLogIndexes.add(logIndex);
            }
          }
        }
        return batch.size();
      }

      @Override
      public void readRecords(int count, Consumer<RecordBytes> handler) {
        RecordBytes view = new RecordBytes();
        for (Stored record : batch.subList(0, count)) {
          view.setKey(record.key().array(), 0, record.key().limit());
          view.setValue(record.value().array(), 0, record.value().limit());
          handler.accept(view);
        }
      }

      @Override
      public SavedCursor saveCursor(int count) {
        boolean isAtEnd = count == batch.size() || fault == Fault.MID_BATCH_CURSOR_AT_BATCH_END;
        String text = Integer.toString(isAtEnd ? logIndex : batchLogIndexes.get(count));
        return new SavedCursor(text, text.length());
      }

      @Override
      public void notifyWhenReady(Runnable callback) {
        synchronized (FakeTopic.this) {
          if (logIndex < getVisibleCount()) {
            callback.run();
          } else {
            readyCallbacks.add(callback);
          }
        }
      }

      @Override
      public void close() {}

      private int getVisibleCount() {
        return switch (fault) {
          case DROP_LAST_RECORD -> log.size() - 1;
          case SLOW_DELIVERY -> Math.min(log.size(), blockCount);
          default -> log.size();
        };
      }
    }
  }
}
