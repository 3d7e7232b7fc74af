package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sequences in a stream's uncommitted blocks and in its next block. They are not facts yet, so
 * they never enter the producer table from here, and they end with the leader.
 *
 * <p>Producers are held in two generations, each of which is dropped whole once its blocks are
 * committed. A committed sequence may thus still look pending, but only while a block is
 * uncommitted.
 *
 * <p>A block also passes on the spans that producers report as acknowledged. Those that reach a
 * producer's lowest unresolved sequence go into a second summary, so that the block's own sequences
 * can be told apart after a data loss.
 */
final class PendingSequences {
  /** An upper bound of the encoded size of one span. */
  private static final int SPAN_BYTES = 20;

  private Map<ProducerId, Producer> producers = new HashMap<>();
  private Map<ProducerId, Producer> olderProducers = new HashMap<>();
  private int uncommittedBlockCount;

  // How many of the uncommitted blocks belong to olderProducers.
  private int olderBlockCount;
  private final List<Producer> nextBlockProducers = new ArrayList<>();
  private int nextBlockSummaryBytes;

  // Consecutive records mostly come from one request section.
  private @Nullable ProducerSummary cachedSection;
  private @Nullable Producer cachedProducer;

  // A section's spans go into one block only. They can fill a block by themselves, so repeating
  // them would cut a block, with a copy of them, for each record of the section.
  private @Nullable ProducerSummary mergedSection;

  private static final class Producer {
    final ProducerId producerId;
    @Nullable SpanSet earlierSequences;
    @Nullable SpanSet nextBlockSequences;
    @Nullable SpanSet reportedSequences;

    /** The same producer in the previous generation. */
    @Nullable Producer older;

    long lowestUnresolvedSequence;
    long highestSequence = -1;
    SendTimes sendTimes = SendTimes.NONE;

    Producer(ProducerId producerId) {
      this.producerId = producerId;
    }

    void addReportedSpans(SpanSet spans) {
      SpanSet previous = reportedSequences;
      // The first set still belongs to its section.
      reportedSequences = previous == null ? spans : new SpanSet(spans);
      if (previous != null) {
        reportedSequences.addAll(previous);
      }
    }

    void finishBlock(List<ProducerSummary> summaries) {
      SpanSet sequences = Objects.requireNonNull(nextBlockSequences);
      long lowestSequence = lowestUnresolvedSequence;
      summaries.add(new ProducerSummary(producerId, lowestSequence, sequences, sendTimes));
      if (reportedSequences != null && reportedSequences.getEnd() <= lowestSequence) {
        sequences.addAll(reportedSequences);
      } else if (reportedSequences != null) {
        summaries.add(
            new ProducerSummary(producerId, lowestSequence, reportedSequences, sendTimes));
      }
      if (earlierSequences == null) {
        earlierSequences = sequences;
      } else {
        earlierSequences.addAll(sequences);
      }
      nextBlockSequences = null;
      reportedSequences = null;
    }

    boolean contains(long sequence) {
      return sequence <= highestSequence
          && ((nextBlockSequences != null && nextBlockSequences.contains(sequence))
              || (earlierSequences != null && earlierSequences.contains(sequence)));
    }
  }

  boolean containsProducer(ProducerId producerId) {
    return producers.containsKey(producerId) || olderProducers.containsKey(producerId);
  }

  boolean contains(ProducerId producerId, long sequence) {
    return containsSequence(producers.get(producerId), sequence)
        || containsSequence(olderProducers.get(producerId), sequence);
  }

  /** Adds {@code sequence} to the next block, or returns false if it is pending already. */
  @SuppressWarnings("ReferenceEquality") // The cache is per section, not per equal summary.
  boolean add(ProducerSummary section, long sequence) {
    Producer producer = cachedProducer;
    boolean isNewSection = section != cachedSection;
    if (producer == null || isNewSection) {
      producer = getOrAddProducer(section.producerId());
    }
    if (producer.contains(sequence) || containsSequence(producer.older, sequence)) {
      return false;
    }
    SpanSet sequences = getNextBlockSequences(producer, section);
    if (isNewSection) {
      producer.sendTimes = producer.sendTimes.union(section.sendTimes());
      // Followers see only blocks, and need both facts to keep their tables small.
      if (section != mergedSection) {
        mergedSection = section;
        producer.addReportedSpans(section.sequences());
        nextBlockSummaryBytes += section.sequences().getSpanCount() * SPAN_BYTES;
      }
      producer.lowestUnresolvedSequence =
          Math.min(producer.lowestUnresolvedSequence, section.lowestUnresolvedSequence());
      nextBlockSummaryBytes += SPAN_BYTES;
      cachedSection = section;
      cachedProducer = producer;
    }
    sequences.add(sequence);
    producer.highestSequence = Math.max(producer.highestSequence, sequence);
    return true;
  }

  /** Adds the acknowledged spans of a section without records to the next block. */
  void addReport(ProducerSummary report) {
    Producer producer = getOrAddProducer(report.producerId());
    getNextBlockSequences(producer, report);
    producer.addReportedSpans(report.sequences());
    producer.lowestUnresolvedSequence =
        Math.min(producer.lowestUnresolvedSequence, report.lowestUnresolvedSequence());
    nextBlockSummaryBytes += (report.sequences().getSpanCount() + 1) * SPAN_BYTES;
  }

  /** Returns an upper bound of what the sections add to the next block. */
  int getNextBlockSummaryBytes() {
    return nextBlockSummaryBytes;
  }

  /** Returns the summaries of the next block, which are valid until the next call. */
  List<ProducerSummary> finishBlock() {
    List<ProducerSummary> summaries = new ArrayList<>(nextBlockProducers.size());
    for (Producer producer : nextBlockProducers) {
      producer.finishBlock(summaries);
    }
    nextBlockProducers.clear();
    nextBlockSummaryBytes = 0;
    cachedSection = null;
    uncommittedBlockCount++;
    if (olderBlockCount == 0) {
      Map<ProducerId, Producer> emptyProducers = olderProducers;
      olderProducers = producers;
      producers = emptyProducers;
      olderBlockCount = uncommittedBlockCount;
    }
    return summaries;
  }

  /** Releases the oldest uncommitted block, whose sequences the producer table now has. */
  void releaseBlock() {
    uncommittedBlockCount--;
    if (olderBlockCount > 0) {
      if (--olderBlockCount == 0) {
        olderProducers.clear();
      }
    } else if (uncommittedBlockCount == 0) {
      producers.clear();
      // Reports alone start no block, so these producers can stay for any time.
      for (Producer producer : nextBlockProducers) {
        producer.earlierSequences = null;
        producer.older = null;
        producers.put(producer.producerId, producer);
      }
    }
  }

  private Producer getOrAddProducer(ProducerId producerId) {
    Producer producer = producers.computeIfAbsent(producerId, Producer::new);
    producer.older = olderBlockCount == 0 ? null : olderProducers.get(producerId);
    if (producer.older != null) {
      producer.older.older = null;
    }
    return producer;
  }

  private static boolean containsSequence(@Nullable Producer producer, long sequence) {
    return producer != null && producer.contains(sequence);
  }

  private SpanSet getNextBlockSequences(Producer producer, ProducerSummary section) {
    SpanSet sequences = producer.nextBlockSequences;
    if (sequences == null) {
      sequences = new SpanSet();
      producer.nextBlockSequences = sequences;
      producer.lowestUnresolvedSequence = Long.MAX_VALUE;
      producer.sendTimes = section.sendTimes();
      nextBlockProducers.add(producer);
    }
    return sequences;
  }
}
