package io.rangelog.broker.dataplane.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PendingSequencesTest {
  @Test
  void piggybackedSpansOfOneSectionEnterOnlyOneBlock() {
    SpanSet acknowledged = new SpanSet();
    for (int i = 0; i < 1000; i++) {
      acknowledged.add(3L * i, 3 * i + 1);
    }
    ProducerSummary section = new ProducerSummary(new ProducerId(1, 2), 2, acknowledged);
    PendingSequences pending = new PendingSequences(1);

    assertThat(pending.add(section, 5000)).isTrue();
    assertThat(finishBlock(pending))
        .extracting(each -> each.sequences().toString())
        .containsExactly("[5000..5000]", acknowledged.toString());

    assertThat(pending.add(section, 5001)).isTrue();
    assertThat(pending.getNextBlockSummaryBytes()).isLessThan(100);
    ProducerSummary summary = finishBlock(pending).getFirst();
    assertThat(summary.sequences()).hasToString("[5001..5001]");
    assertThat(summary.lowestUnresolvedSequence()).isEqualTo(2);
  }

  /** A leader adds the duplicate of a pending sequence to its newest uncommitted block. */
  @Test
  void noSequenceIsPendingAfterTheLastCommitAlthoughAReportWaits() {
    ProducerId producerId = new ProducerId(1, 2);
    ProducerSummary section = new ProducerSummary(producerId, 0, new SpanSet());
    SpanSet reported = new SpanSet();
    reported.add(0);
    PendingSequences pending = new PendingSequences(1);
    for (long sequence = 0; sequence < 2; sequence++) {
      pending.add(section, sequence);
      finishBlock(pending);
    }
    pending.releaseBlock();
    pending.addReport(new ProducerSummary(producerId, 1, reported));

    pending.releaseBlock();

    assertThat(pending.contains(producerId, 1)).isFalse();
    assertThat(finishBlock(pending).getLast().producerId()).isEqualTo(producerId);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesOneMapPerBlock(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<ProducerId> producerIds =
        IntStream.range(0, 1 << (seed % 10))
            .mapToObj(i -> i % 3 == 2 ? ProducerId.createAutomatic(random) : new ProducerId(1, i))
            .toList();
    PendingSequences pending = new PendingSequences(seed);
    // The last one is the next block.
    Deque<Map<ProducerId, ModelEntry>> blocks = new ArrayDeque<>(List.of(new LinkedHashMap<>()));
    int sectionsPerBlock = 1;
    for (int step = 0; step < 5000; step++) {
      sectionsPerBlock = step % 500 == 0 ? 1 << random.nextInt(8) : sectionsPerBlock;
      ProducerId producerId = producerIds.get(random.nextInt(producerIds.size()));
      assertThat(pending.containsProducer(producerId))
          .isEqualTo(blocks.stream().anyMatch(block -> block.containsKey(producerId)));
      addSection(pending, blocks, createSection(producerId, random), random);
      if (random.nextInt(sectionsPerBlock) == 0) {
        List<ProducerSummary> expected = new ArrayList<>();
        blocks.getLast().forEach((id, entry) -> entry.addSummaries(id, expected));
        assertThat(finishBlock(pending)).isEqualTo(expected);
        blocks.add(new LinkedHashMap<>());
      }
      while (blocks.size() > 1 && random.nextInt(sectionsPerBlock + 1) == 0) {
        blocks.removeFirst();
        pending.releaseBlock();
      }
    }
  }

  private static ProducerSummary createSection(ProducerId producerId, SplittableRandom random) {
    SpanSet spans = new SpanSet();
    for (int spanCount = random.nextInt(3); spanCount > 0; spanCount--) {
      long first = random.nextInt(20);
      spans.add(first, first + random.nextInt(10));
    }
    SendTimes sendTimes = new SendTimes(random.nextInt(100), 100 + random.nextInt(100));
    return new ProducerSummary(
        producerId,
        random.nextInt(60),
        spans,
        producerId.isAutomatic() ? sendTimes : SendTimes.NONE);
  }

  private static void addSection(
      PendingSequences pending,
      Deque<Map<ProducerId, ModelEntry>> blocks,
      ProducerSummary section,
      SplittableRandom random) {
    ProducerId id = section.producerId();
    int recordCount = random.nextInt(4);
    if (recordCount == 0) {
      pending.addReport(section);
      blocks.getLast().computeIfAbsent(id, _ -> new ModelEntry(section)).addReport(section);
    }
    for (int index = 0; index < recordCount; index++) {
      long sequence = random.nextInt(1 << random.nextInt(8));
      boolean isPending =
          blocks.stream()
              .anyMatch(block -> block.containsKey(id) && block.get(id).own.contains(sequence));
      assertThat(pending.contains(id, sequence)).isEqualTo(isPending);
      assertThat(pending.add(section, sequence)).isEqualTo(!isPending);
      if (!isPending) {
        blocks
            .getLast()
            .computeIfAbsent(id, _ -> new ModelEntry(section))
            .addRecord(section, sequence);
      }
      if (random.nextInt(10) == 0) {
        pending.releaseUnusedMemory();
      }
    }
  }

  private static List<ProducerSummary> finishBlock(PendingSequences pending) {
    List<ProducerSummary> summaries = new ArrayList<>();
    WireReader reader = new WireReader(pending.finishBlock().toByteArray());
    while (reader.hasRemaining()) {
      summaries.add(ProducerSummary.read(reader));
    }
    return summaries;
  }

  /** What one block says about one producer. */
  private static final class ModelEntry {
    final SpanSet own = new SpanSet();
    final SpanSet reported = new SpanSet();
    long lowestSequence = Long.MAX_VALUE;
    SendTimes sendTimes;

    ModelEntry(ProducerSummary firstSection) {
      sendTimes = firstSection.sendTimes();
    }

    void addReport(ProducerSummary section) {
      reported.addAll(section.sequences());
      lowestSequence = Math.min(lowestSequence, section.lowestUnresolvedSequence());
    }

    void addRecord(ProducerSummary section, long sequence) {
      addReport(section);
      own.add(sequence);
      sendTimes =
          new SendTimes(
              Math.min(sendTimes.minSeconds(), section.sendTimes().minSeconds()),
              Math.max(sendTimes.maxSeconds(), section.sendTimes().maxSeconds()));
    }

    void addSummaries(ProducerId id, List<ProducerSummary> summaries) {
      SpanSet sequences = new SpanSet(own);
      summaries.add(new ProducerSummary(id, lowestSequence, sequences, sendTimes));
      if (reported.getEnd() <= lowestSequence) {
        sequences.addAll(reported);
      } else {
        summaries.add(new ProducerSummary(id, lowestSequence, reported, sendTimes));
      }
    }
  }
}
