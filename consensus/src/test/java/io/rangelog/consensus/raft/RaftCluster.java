package io.rangelog.consensus.raft;

import static io.rangelog.consensus.VirtualScheduler.NANOS_PER_MILLI;

import io.rangelog.consensus.VirtualScheduler;
import io.rangelog.consensus.proto.RaftMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A Raft group in virtual time. Tests set the mutable fields to shape its environment. */
final class RaftCluster {
  final VirtualScheduler scheduler = new VirtualScheduler();
  final RaftChecker checker = new RaftChecker();
  final List<SimulatedMember> members = new ArrayList<>();
  final Map<String, Long> eventCounts = new TreeMap<>();
  final RaftConfig config;
  final SplittableRandom random;
  final List<MemberId> founders;

  Predicate<RaftMessage> dropFilter = message -> false;
  IntSupplier copyCount = () -> 1;
  LongSupplier messageDelayNanos = () -> NANOS_PER_MILLI;
  LongSupplier writeDelayNanos = () -> 2 * NANOS_PER_MILLI;
  LongSupplier flushDelayNanos = () -> 0;
  BiConsumer<SimulatedMember, RaftStatus> statusListener = (member, status) -> {};
  List<MemberId> witnesses = List.of();
  int snapshotPaddingBytes;
  long lastCommandId;

  /** Starts the founders, with broker IDs from 0. */
  RaftCluster(RaftConfig config, long seed, int founderCount) {
    this.config = config;
    this.random = new SplittableRandom(seed);
    this.founders = IntStream.range(0, founderCount).mapToObj(id -> new MemberId(id, 1)).toList();
    founders.forEach(this::startMember);
  }

  /** Returns a group whose member 0 leads, and whose members have all applied its first entry. */
  static RaftCluster createWithLeader(RaftConfig config, int founderCount) {
    RaftCluster cluster = new RaftCluster(config, 1, founderCount);
    cluster.getMember(0).node.campaign();
    cluster.runForMillis(50);
    RaftChecker.check(cluster.getMember(0).leading, "member 0 does not lead");
    return cluster;
  }

  static RaftCluster createWithLeader(int founderCount) {
    return createWithLeader(RaftConfig.createDefault(), founderCount);
  }

  /** Matches the messages that cross the boundary of a set of brokers. */
  static Predicate<RaftMessage> createPartitionFilter(Integer... brokerIds) {
    List<Integer> side = Arrays.asList(brokerIds);
    return message ->
        side.contains(message.getSender().getBrokerId())
            != side.contains(message.getRecipient().getBrokerId());
  }

  SimulatedMember startMember(MemberId id) {
    SimulatedMember member = new SimulatedMember(id, this);
    members.add(member);
    member.start();
    return member;
  }

  SimulatedMember getMember(int index) {
    return members.get(index);
  }

  /** Returns the leading member with the highest term. */
  Optional<SimulatedMember> findLeader() {
    return members.stream()
        .filter(member -> member.leading)
        .max(Comparator.comparingLong(member -> member.getStatus().term()));
  }

  void heal() {
    dropFilter = message -> false;
  }

  void runForMillis(long durationMillis) {
    scheduler.runForMillis(durationMillis);
  }

  long waitUntil(String description, BooleanSupplier condition) {
    return scheduler.runUntil(description, 30_000, 1, condition);
  }

  void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  /** Delivers by broker ID, as a real host does: the member itself must check the disk ID. */
  void send(SimulatedMember sender, MemberId recipient, RaftMessage message) {
    checker.onStatus(sender.id, sender.getStatus());
    if (dropFilter.test(message)) {
      return;
    }
    if (message.hasSnapshotChunk() || message.hasTimeoutNow() || message.hasRemovalNotice()) {
      countEvent(message.getBodyCase().name());
    }
    for (int copy = copyCount.getAsInt(); copy > 0; copy--) {
      scheduler.schedule(messageDelayNanos.getAsLong(), () -> deliver(recipient, message));
    }
  }

  private void deliver(MemberId recipient, RaftMessage message) {
    for (SimulatedMember member : members) {
      if (member.id.brokerId() == recipient.brokerId()) {
        member.schedule(0, () -> member.node.receive(message));
      }
    }
  }
}
