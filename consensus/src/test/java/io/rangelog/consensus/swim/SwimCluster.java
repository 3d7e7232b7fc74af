package io.rangelog.consensus.swim;

import static io.rangelog.consensus.VirtualScheduler.NANOS_PER_MILLI;

import io.rangelog.consensus.VirtualScheduler;
import io.rangelog.consensus.proto.MemberUpdate;
import io.rangelog.consensus.proto.SwimMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** SWIM members in virtual time. Each payload holds the time at which its member published it. */
final class SwimCluster {
  private static final SwimConfig CONFIG = SwimConfig.createDefault(500 * NANOS_PER_MILLI);
  private static final int PAYLOAD_BYTES = 80;
  private static final long PAYLOAD_INTERVAL_NANOS = 1000 * NANOS_PER_MILLI;

  /** One broker across its processes. Its view is built only from the node's callbacks. */
  final class Broker implements SwimHost {
    final int brokerId;
    final BitSet contactedIds = new BitSet();
    SwimNode node;
    MemberState[] states;
    long[] payloadNanos;
    long resumeNanos;

    /** The latest own generation that this broker has sent. */
    long generation;

    private long nextPayloadNanos;

    Broker(int brokerId) {
      this.brokerId = brokerId;
    }

    void start() {
      states = new MemberState[brokerCount];
      payloadNanos = new long[brokerCount];
      node = new SwimNode(CONFIG, brokerId, createPayload(), scheduler::getNanos, random, this);
      for (int id = 0; id < brokerCount; id++) {
        node.addMember(id);
      }
      nextPayloadNanos = scheduler.getNanos() + random.nextLong(PAYLOAD_INTERVAL_NANOS);
      schedule(random.nextLong(CONFIG.tickIntervalNanos()), this::tick);
    }

    void crash() {
      node = null;
    }

    byte[] createPayload() {
      return ByteBuffer.allocate(PAYLOAD_BYTES).putLong(scheduler.getNanos()).array();
    }

    @Override
    public void send(int recipientId, SwimMessage message) {
      sentBytes += message.getSerializedSize();
      sentMessageCount++;
      contactedIds.set(recipientId);
      for (MemberUpdate update : message.getUpdatesList()) {
        if (update.getBrokerId() == brokerId) {
          generation = update.getGeneration();
        }
      }
      if (!linkCut.test(brokerId, recipientId) && random.nextDouble() >= lossProbability) {
        Broker recipient = brokers.get(recipientId);
        recipient.schedule(
            random.nextLong(maxDelayMillis * NANOS_PER_MILLI),
            () -> recipient.node.receive(message));
      }
    }

    @Override
    public void onMemberChanged(SwimMember member, boolean urgent) {
      int id = member.brokerId();
      if (member.state() == MemberState.DEAD && states[id] != MemberState.DEAD) {
        reportedDeadIds.set(id);
      }
      if (member.state() == MemberState.SUSPECT) {
        suspectedIds.set(id);
      }
      states[id] = member.state();
      if (!member.payload().isEmpty()) {
        payloadNanos[id] = member.payload().asReadOnlyByteBuffer().getLong();
      }
    }

    private void tick() {
      if (scheduler.getNanos() >= nextPayloadNanos) {
        nextPayloadNanos = scheduler.getNanos() + PAYLOAD_INTERVAL_NANOS;
        node.updatePayload(createPayload(), false);
      }
      node.tick();
      schedule(CONFIG.tickIntervalNanos(), this::tick);
    }

    private void schedule(long delayNanos, Runnable action) {
      SwimNode process = node;
      scheduler.schedule(
          Math.max(delayNanos, resumeNanos - scheduler.getNanos()),
          () -> {
            if (process != null && process.equals(node)) {
              action.run();
            }
          });
    }
  }

  final VirtualScheduler scheduler = new VirtualScheduler();
  final List<Broker> brokers = new ArrayList<>();
  final SplittableRandom random;
  final int brokerCount;

  /** The brokers that any member has reported as dead, or as suspect. */
  final BitSet reportedDeadIds = new BitSet();

  final BitSet suspectedIds = new BitSet();

  BiPredicate<Integer, Integer> linkCut = (from, to) -> false;
  double lossProbability;
  long maxDelayMillis = 4;
  long sentBytes;
  long sentMessageCount;

  SwimCluster(long seed, int brokerCount) {
    this.random = new SplittableRandom(seed);
    this.brokerCount = brokerCount;
    for (int id = 0; id < brokerCount; id++) {
      brokers.add(new Broker(id));
    }
    brokers.forEach(Broker::start);
  }

  static SwimCluster createConverged(long seed, int brokerCount) {
    SwimCluster cluster = new SwimCluster(seed, brokerCount);
    cluster.waitUntilAccurate();
    return cluster;
  }

  void partition(IntPredicate side) {
    linkCut = (from, to) -> side.test(from) != side.test(to);
  }

  void heal() {
    linkCut = (from, to) -> false;
  }

  /** Restores each cut link at its own time within durationMillis, as periodic redials do. */
  void healGradually(int durationMillis) {
    BiPredicate<Integer, Integer> wasCut = linkCut;
    long startNanos = scheduler.getNanos();
    int[] delaysMillis = random.ints((long) brokerCount * brokerCount, 0, durationMillis).toArray();
    linkCut =
        (from, to) ->
            wasCut.test(from, to)
                && scheduler.getNanos() - startNanos
                    < delaysMillis[from * brokerCount + to] * NANOS_PER_MILLI;
    scheduler.runForMillis(durationMillis);
    heal();
  }

  /** Waits until every running broker holds exactly the reachable, running ones alive. */
  long waitUntilAccurate() {
    return waitForAllViews(
        "accurate liveness",
        (observer, id) -> {
          boolean reachable = brokers.get(id).node != null && !linkCut.test(observer.brokerId, id);
          return observer.states[id] == (reachable ? MemberState.ALIVE : MemberState.DEAD);
        });
  }

  /** Waits until every running broker has a payload of brokerId from sinceNanos or later. */
  long waitForPayload(int brokerId, long sinceNanos) {
    return waitForAllViews(
        "a payload of broker " + brokerId,
        (observer, id) -> id != brokerId || observer.payloadNanos[id] >= sinceNanos);
  }

  long getMeanPayloadAgeMillis() {
    long totalMillis = 0;
    for (Broker observer : brokers) {
      for (int id = 0; id < brokerCount; id++) {
        if (id != observer.brokerId) {
          totalMillis += (scheduler.getNanos() - observer.payloadNanos[id]) / NANOS_PER_MILLI;
        }
      }
    }
    return totalMillis / ((long) brokerCount * (brokerCount - 1));
  }

  /** Runs for durationSeconds, and returns the bytes sent per broker and second. */
  long measureTraffic(int durationSeconds) {
    sentBytes = 0;
    scheduler.runForMillis(durationSeconds * 1000L);
    return sentBytes / durationSeconds / brokerCount;
  }

  private long waitForAllViews(String description, BiPredicate<Broker, Integer> condition) {
    return scheduler.runUntil(
        description,
        120_000,
        50,
        () -> {
          for (Broker observer : brokers) {
            for (int id = 0; id < brokerCount && observer.node != null; id++) {
              if (id != observer.brokerId && !condition.test(observer, id)) {
                return false;
              }
            }
          }
          return true;
        });
  }
}
