package io.rangelog.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.check.Violations.Kind;
import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.bench.driver.SendOutcome;
import io.rangelog.bench.scenario.KeyHeader;
import io.rangelog.bench.scenario.TopicSpec.ValueFormat;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Compares the checker with a model that keeps the whole history and state for every key. */
class DeliveryCheckerTest {
  private static final int KEY_COUNT = 8;

  private record Sent(int key, long sequence, long predecessor, SendOutcome outcome) {}

  @Test
  void agreesWithPerKeyModelOnRandomHistories() {
    Set<Set<Kind>> verdicts = new HashSet<>();
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      List<Sent> sent = generateSends(random);
      List<Sent> delivered = generateDeliveries(sent, random);
      Set<Kind> expected = runModel(sent, delivered);

      assertThat(runChecker(sent, delivered)).as("seed %d", seed).isEqualTo(expected);
      verdicts.add(expected);
    }
    assertThat(verdicts)
        .contains(
            Set.of(),
            Set.of(Kind.LOST),
            Set.of(Kind.DUPLICATE),
            Set.of(Kind.OUT_OF_ORDER),
            Set.of(Kind.REFUSED_RECORD_DELIVERED));
  }

  @Test
  void detectsInversionAcrossRecordThatWasNotStored() {
    Sent first = new Sent(0, 0, Stamp.NO_PREDECESSOR, SendOutcome.ACKNOWLEDGED);
    Sent refused = new Sent(0, 1, 0, SendOutcome.NOT_STORED);
    Sent last = new Sent(0, 2, 1, SendOutcome.ACKNOWLEDGED);

    assertThat(runChecker(List.of(first, refused, last), List.of(last, first)))
        .containsExactly(Kind.OUT_OF_ORDER);
  }

  @Test
  void acceptsTimedOutRecordAfterItsSuccessor() {
    Sent timedOut = new Sent(0, 0, Stamp.NO_PREDECESSOR, SendOutcome.UNKNOWN);
    Sent next = new Sent(0, 1, 0, SendOutcome.ACKNOWLEDGED);

    assertThat(runChecker(List.of(timedOut, next), List.of(next, timedOut))).isEmpty();
  }

  private static List<Sent> generateSends(Random random) {
    long[] lastSequences = new long[KEY_COUNT];
    Arrays.fill(lastSequences, Stamp.NO_PREDECESSOR);
    List<Sent> sent = new ArrayList<>();
    for (int sequence = 0; sequence < 150; sequence++) {
      int key = random.nextInt(KEY_COUNT);
      SendOutcome outcome =
          random.nextInt(4) > 0
              ? SendOutcome.ACKNOWLEDGED
              : (random.nextBoolean() ? SendOutcome.NOT_STORED : SendOutcome.UNKNOWN);
      sent.add(new Sent(key, sequence, lastSequences[key], outcome));
      lastSequences[key] = sequence;
    }
    return sent;
  }

  /** Starts from a correct history, and makes up to two edits that may or may not be legal. */
  private static List<Sent> generateDeliveries(List<Sent> sent, Random random) {
    List<Sent> delivered = new ArrayList<>(sent);
    delivered.removeIf(
        record ->
            record.outcome() == SendOutcome.NOT_STORED
                || (record.outcome() == SendOutcome.UNKNOWN && random.nextBoolean()));
    for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
      int index = random.nextInt(delivered.size());
      switch (random.nextInt(4)) {
        case 0 -> delivered.remove(index);
        case 1 -> delivered.add(index, sent.get(index));
        default -> {
          Sent moved = delivered.remove(index);
          delivered.add(Math.clamp(index + random.nextInt(-12, 13), 0, delivered.size()), moved);
        }
      }
    }
    return delivered;
  }

  private static Set<Kind> runModel(List<Sent> sent, List<Sent> delivered) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    Set<Sent> seen = new HashSet<>();
    long[] highestSequences = new long[KEY_COUNT];
    for (Sent record : delivered) {
      if (!seen.add(record)) {
        kinds.add(Kind.DUPLICATE);
      } else if (record.outcome() == SendOutcome.NOT_STORED) {
        kinds.add(Kind.REFUSED_RECORD_DELIVERED);
      } else if (record.outcome() == SendOutcome.ACKNOWLEDGED
          && record.sequence() < highestSequences[record.key()]) {
        kinds.add(Kind.OUT_OF_ORDER);
      }
      highestSequences[record.key()] = Math.max(highestSequences[record.key()], record.sequence());
    }
    if (sent.stream().anyMatch(r -> r.outcome() == SendOutcome.ACKNOWLEDGED && !seen.contains(r))) {
      kinds.add(Kind.LOST);
    }
    return kinds;
  }

  @Test
  void permitsOnlyRedeliveriesThatRefusedCommitsExplain() {
    Sent record = new Sent(0, 0, Stamp.NO_PREDECESSOR, SendOutcome.ACKNOWLEDGED);
    Consumer<DeliveryChecker> refuseOneCommit =
        checker -> {
          checker.deferDuplicateCheck();
          checker.permitRedelivery(/* laneId= */ 0, record.sequence());
        };

    assertThat(runChecker(List.of(record), List.of(record, record), refuseOneCommit)).isEmpty();
    assertThat(runChecker(List.of(record), List.of(record, record, record), refuseOneCommit))
        .containsExactly(Kind.DUPLICATE);
    Sent other = new Sent(1, 1, Stamp.NO_PREDECESSOR, SendOutcome.ACKNOWLEDGED);
    assertThat(runChecker(List.of(record, other), List.of(record, other, other), refuseOneCommit))
        .containsExactly(Kind.DUPLICATE);
  }

  private static Set<Kind> runChecker(List<Sent> sent, List<Sent> delivered) {
    return runChecker(sent, delivered, _ -> {});
  }

  private static Set<Kind> runChecker(
      List<Sent> sent, List<Sent> delivered, Consumer<DeliveryChecker> setup) {
    Violations violations = new Violations(_ -> {});
    TopicLedger ledger = new TopicLedger(0, 1, KeyHeader.ABSENT, List.of());
    Lane lane = ledger.findLane(0, 0);
    DeliveryChecker checker =
        new DeliveryChecker(
            "worker",
            ledger,
            IntervalSet.ALL,
            List.of(),
            StartBounds.createEarliest(ledger),
            violations);
    RunVerifier verifier = new RunVerifier(List.of(ledger), violations);
    setup.accept(checker);
    verifier.addChecker(checker);
    Stamp stamp = new Stamp(ValueFormat.RANDOM);
    RecordBytes view = new RecordBytes();
    for (Sent record : delivered) {
      byte[] key = ("key-" + record.key()).getBytes(US_ASCII);
      view.setKey(key, 0, key.length);
      stamp.setFields(lane.getId(), record.sequence(), record.predecessor(), 0, 0);
      checker.checkDelivery(stamp, view);
    }
    // Deliveries may overtake outcomes, so a suspicion has to outlive this call.
    verifier.resolveSuspicions();
    sent.forEach(record -> lane.recordOutcome(lane.allocateSequence(), record.outcome()));
    verifier.resolveSuspicions();
    verifier.reportOmissions();
    verifier.reportRefusedDeliveries();
    verifier.checkRedeliveries();
    return violations.getCounts().keySet();
  }
}
