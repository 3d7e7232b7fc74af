package io.rangelog.bench.load;

import io.rangelog.bench.check.Lane;
import io.rangelog.bench.check.Stamp;
import io.rangelog.bench.check.TopicLedger;
import io.rangelog.bench.driver.DriverProducer;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.LoadSpec;
import io.rangelog.bench.scenario.TopicSpec;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Builds, stamps and sends one thread's records of one topic. */
final class TopicLoadSender {
  /** A producer ID, and the receiver of its client's outcomes. */
  record Sender(DriverProducer producer, SendTracker tracker) {}

  private static final int SENDER_COUNT_LIMIT = LoadSpec.MAX_PRODUCER_ID_COUNT;

  private final GeneratorShare share;
  // Counted over all generator processes.
  private final int threadIndex;
  private final TopicLedger ledger;
  private final ToLongFunction<byte[]> keyHasher;
  private final List<Sender> senders;
  // A key's state is (its last sequence + 1) * SENDER_COUNT_LIMIT + the index of that sender.
  private final List<KeySource> keySources;
  private final WeightedChoice keySourceChoice;
  private final PayloadFactory payloads;
  private final Stamp stamp;

  TopicLoadSender(
      TopicSpec topic,
      GeneratorShare share,
      int threadIndex,
      TopicLedger ledger,
      ToLongFunction<byte[]> keyHasher,
      List<Sender> senders,
      List<KeySource> keySources) {
    this.share = share;
    this.threadIndex = threadIndex;
    this.ledger = ledger;
    this.keyHasher = keyHasher;
    this.senders = senders;
    this.keySources = keySources;
    keySourceChoice =
        new WeightedChoice(keySources.size(), index -> topic.keys().get(index).weight());
    payloads = new PayloadFactory(topic);
    stamp = new Stamp(topic.valueFormat());
  }

  /** Sends one record, and returns the size of its key and value. */
  int sendRecord(long scheduledNanos, RandomGenerator random) {
    int sourceIndex = keySourceChoice.drawIndex(random);
    KeySource source = keySources.get(sourceIndex);
    long keyNumber = source.drawKeyNumber(random);
    long globalKeyNumber =
        source.isSharedByProcesses() ? keyNumber : keyNumber * share.count() + share.index();
    byte[] key = payloads.buildKey(sourceIndex, globalKeyNumber);
    byte[] value = payloads.buildValue(scheduledNanos, random);
    long keyHash = keyHasher.applyAsLong(key);
    Lane lane = ledger.findLane(threadIndex, keyHash);

    long state = source.getState(keyNumber);
    long predecessor = state == 0 ? Stamp.NO_PREDECESSOR : state / SENDER_COUNT_LIMIT - 1;
    int senderIndex = random.nextInt(senders.size());
    // Across producer IDs, order is promised only after an acknowledgement. A key therefore stays
    // with its producer while any of its records may be in flight.
    // The lane's outcomes are in another core's cache, so they are read only if they matter.
    if (senders.size() > 1 && predecessor >= lane.getResolvedPrefixLength()) {
      senderIndex = (int) (state % SENDER_COUNT_LIMIT);
    }
    long sequence = lane.allocateSequence();
    source.setState(keyNumber, (sequence + 1) * SENDER_COUNT_LIMIT + senderIndex);

    stamp.setFields(lane.getId(), sequence, predecessor, keyHash, scheduledNanos);
    stamp.write(key, value);
    Sender sender = senders.get(senderIndex);
    sender.producer().send(key, value, sender.tracker().trackSend(lane, sequence, scheduledNanos));
    return key.length + value.length;
  }
}
