package io.rangelog.broker.leader;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The sequences in a stream's uncommitted blocks and in its next block. They are not facts yet, so
 * they never enter the producer table from here, and they end with the leader.
 *
 * <p>A block also passes on the spans that producers report as acknowledged. Those that reach a
 * producer's lowest unresolved sequence go into a second summary, so that the block's own sequences
 * can be told apart after a data loss.
 */
final class PendingSequences {
  /** An upper bound of the encoded size of one span. */
  private static final int SPAN_BYTES = 20;

  private final Map<ProducerId, Producer> producers = new HashMap<>();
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
    final Queue<SpanSet> uncommittedSequences = new ArrayDeque<>(1);
    @Nullable SpanSet nextBlockSequences;
    @Nullable SpanSet reportedSequences;
    long lowestUnresolvedSequence;
    long highestSequence = -1;
    SendTimes sendTimes = SendTimes.NONE;

    Producer(ProducerId producerId) {
      this.producerId = producerId;
    }

    void addReportedSpans(SpanSet spans) {
      if (reportedSequences == null) {
        reportedSequences = new SpanSet(spans);
      } else {
        reportedSequences.addAll(spans);
      }
    }

    void finishBlock(List<ProducerSummary> summaries) {
      SpanSet sequences = Objects.requireNonNull(nextBlockSequences);
      // A report alone says nothing about unresolved sequences, so it must not raise the floor.
      long lowestSequence = sequences.isEmpty() ? 0 : lowestUnresolvedSequence;
      summaries.add(new ProducerSummary(producerId, lowestSequence, sequences, sendTimes));
      uncommittedSequences.add(sequences);
      if (reportedSequences != null && reportedSequences.getEnd() <= lowestSequence) {
        sequences.addAll(reportedSequences);
      } else if (reportedSequences != null) {
        summaries.add(
            new ProducerSummary(producerId, lowestSequence, reportedSequences, sendTimes));
        uncommittedSequences.add(reportedSequences);
      }
      nextBlockSequences = null;
      reportedSequences = null;
    }

    boolean contains(long sequence) {
      return sequence <= highestSequence
          && ((nextBlockSequences != null && nextBlockSequences.contains(sequence))
              || uncommittedSequences.stream().anyMatch(set -> set.contains(sequence)));
    }
  }

  boolean containsProducer(ProducerId producerId) {
    return producers.containsKey(producerId);
  }

  boolean contains(ProducerId producerId, long sequence) {
    Producer producer = producers.get(producerId);
    return producer != null && producer.contains(sequence);
  }

  /** Adds {@code sequence} to the next block, or returns false if it is pending already. */
  @SuppressWarnings("ReferenceEquality") // The cache is per section, not per equal summary.
  boolean add(ProducerSummary section, long sequence) {
    Producer producer = cachedProducer;
    boolean isNewSection = section != cachedSection;
    if (producer == null || isNewSection) {
      producer = producers.computeIfAbsent(section.producerId(), Producer::new);
    }
    if (producer.contains(sequence)) {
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
    Producer producer = producers.computeIfAbsent(report.producerId(), Producer::new);
    getNextBlockSequences(producer, report);
    producer.addReportedSpans(report.sequences());
    nextBlockSummaryBytes += (report.sequences().getSpanCount() + 1) * SPAN_BYTES;
  }

  /** Returns an upper bound of what the sections add to the next block. */
  int getNextBlockSummaryBytes() {
    return nextBlockSummaryBytes;
  }

  /** Returns the summaries of the next block, which stay pending until they are released. */
  List<ProducerSummary> finishBlock() {
    List<ProducerSummary> summaries = new ArrayList<>(nextBlockProducers.size());
    for (Producer producer : nextBlockProducers) {
      producer.finishBlock(summaries);
    }
    nextBlockProducers.clear();
    nextBlockSummaryBytes = 0;
    cachedSection = null;
    return summaries;
  }

  /** Releases the oldest uncommitted block, whose sequences the producer table now has. */
  void release(List<ProducerSummary> summaries) {
    for (ProducerSummary summary : summaries) {
      Producer producer = Objects.requireNonNull(producers.get(summary.producerId()));
      producer.uncommittedSequences.remove();
      if (producer.uncommittedSequences.isEmpty() && producer.nextBlockSequences == null) {
        producers.remove(producer.producerId);
      }
    }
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
