package io.rangelog.consensus.swim;

import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.MemberUpdate;
import io.rangelog.consensus.proto.PingAck;
import io.rangelog.consensus.proto.PingNack;
import io.rangelog.consensus.proto.PingRequest;
import io.rangelog.consensus.proto.SwimMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Probes the neighbors in turn, directly and then through others, and suspects the silent. */
final class NeighborProber {
  /** The sequence of a ping whose ack no probe waits for. */
  static final long NO_PROBE = 0;

  private static final int PROBES_PER_DEAD_MEMBER_PING = 4;
  private static final int MAX_RELAYS = 256;

  private static final class Probe {
    final int targetId;
    final long generation;
    long deadlineNanos;
    boolean indirect;

    /** Whether other members were asked and none has answered, which points at this member. */
    boolean nackMissing;

    Probe(int targetId, long generation, long deadlineNanos) {
      this.targetId = targetId;
      this.generation = generation;
      this.deadlineNanos = deadlineNanos;
    }
  }

  /** A ping that was sent on behalf of another member. */
  private record Relay(int requesterId, long requesterSequence, long deadlineNanos) {}

  private final SwimConfig config;
  private final PauseTolerantClock clock;
  private final RandomGenerator random;
  private final MemberTable table;
  private final AntiEntropy antiEntropy;
  private final LocalHealth health;
  private final BiConsumer<Integer, SwimMessage.Builder> sender;
  private final Map<Long, Probe> probes = new LinkedHashMap<>();
  private final Map<Long, Relay> relays = new LinkedHashMap<>();

  private long lastSequence;
  private long probeCount;
  private long nextProbeNanos;

  NeighborProber(
      SwimConfig config,
      PauseTolerantClock clock,
      RandomGenerator random,
      MemberTable table,
      AntiEntropy antiEntropy,
      LocalHealth health,
      BiConsumer<Integer, SwimMessage.Builder> sender) {
    this.config = config;
    this.clock = clock;
    this.random = random;
    this.table = table;
    this.antiEntropy = antiEntropy;
    this.health = health;
    this.sender = sender;
    // If all members began with their first neighbor, each would be probed by all at once.
    this.probeCount = random.nextInt(1 << 16);
  }

  void tick(long timeoutExtensionNanos) {
    expireProbes(timeoutExtensionNanos);
    expireRelays();
    if (clock.getNanos() >= nextProbeNanos) {
      nextProbeNanos = clock.getNanos() + health.scale(config.probeIntervalNanos());
      startProbe();
      notifyVerdictSubject();
    }
  }

  void onAck(long sequence) {
    if (probes.remove(sequence) != null) {
      health.recordSuccess();
    }
    Relay relay = relays.remove(sequence);
    if (relay != null) {
      PingAck.Builder ack = PingAck.newBuilder().setSequence(relay.requesterSequence());
      sender.accept(relay.requesterId(), SwimMessage.newBuilder().setAck(ack));
    }
  }

  void onNack(long sequence) {
    Probe probe = probes.get(sequence);
    if (probe != null) {
      probe.nackMissing = false;
    }
  }

  void onPingRequest(int requesterId, PingRequest request) {
    if (relays.size() < MAX_RELAYS && table.getRecord(request.getTargetId()) != null) {
      long deadlineNanos = clock.getNanos() + config.probeTimeoutNanos();
      relays.put(++lastSequence, new Relay(requesterId, request.getSequence(), deadlineNanos));
      sendPing(request.getTargetId(), lastSequence);
    }
  }

  void sendPing(int targetId, long sequence) {
    sender.accept(targetId, antiEntropy.createPing(targetId, sequence));
  }

  private void startProbe() {
    List<Integer> neighborIds = table.getOverlay().neighborIds();
    List<Integer> skippedIds = table.getOverlay().skippedIds();
    probeCount++;
    if (!neighborIds.isEmpty()) {
      int targetId = neighborIds.get((int) (probeCount % neighborIds.size()));
      MemberRecord target = table.getRecord(targetId);
      long deadlineNanos = clock.getNanos() + health.scale(config.probeTimeoutNanos());
      if (target != null) {
        probes.put(++lastSequence, new Probe(targetId, target.generation, deadlineNanos));
        sendPing(targetId, lastSequence);
      }
    }
    // After a partition each side holds the other dead, and only these pings reconnect them.
    if (!skippedIds.isEmpty()
        && (neighborIds.isEmpty() || probeCount % PROBES_PER_DEAD_MEMBER_PING == 0)) {
      sendPing(skippedIds.get(random.nextInt(skippedIds.size())), NO_PROBE);
    }
  }

  /** One per probe interval, since the subject is rarely a neighbor and needs a new connection. */
  private void notifyVerdictSubject() {
    MemberUpdate verdict = table.getDeferredVerdicts().takeNotification(clock.getNanos());
    if (verdict != null) {
      int subjectId = verdict.getBrokerId();
      sender.accept(subjectId, antiEntropy.createPing(subjectId, NO_PROBE).addUpdates(verdict));
    }
  }

  private void expireProbes(long timeoutExtensionNanos) {
    Iterator<Map.Entry<Long, Probe>> entries = probes.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Long, Probe> entry = entries.next();
      Probe probe = entry.getValue();
      if (clock.getNanos() < probe.deadlineNanos + timeoutExtensionNanos) {
        continue;
      }
      if (!probe.indirect) {
        startIndirectProbe(entry.getKey(), probe);
        continue;
      }
      entries.remove();
      if (probe.nackMissing) {
        health.recordFailure();
      }
      table.suspect(probe.targetId, probe.generation);
    }
  }

  private void startIndirectProbe(long sequence, Probe probe) {
    List<Integer> relayIds = new ArrayList<>(table.getOverlay().neighborIds());
    relayIds.remove(Integer.valueOf(probe.targetId));
    Collections.shuffle(relayIds, random);
    PingRequest request =
        PingRequest.newBuilder().setSequence(sequence).setTargetId(probe.targetId).build();
    relayIds.stream()
        .limit(config.indirectProbeCount())
        .forEach(id -> sender.accept(id, SwimMessage.newBuilder().setPingRequest(request)));
    probe.indirect = true;
    probe.nackMissing = !relayIds.isEmpty();
    probe.deadlineNanos = clock.getNanos() + health.scale(2 * config.probeTimeoutNanos());
  }

  private void expireRelays() {
    Iterator<Relay> iterator = relays.values().iterator();
    while (iterator.hasNext()) {
      Relay relay = iterator.next();
      if (clock.getNanos() >= relay.deadlineNanos()) {
        iterator.remove();
        PingNack.Builder nack = PingNack.newBuilder().setSequence(relay.requesterSequence());
        sender.accept(relay.requesterId(), SwimMessage.newBuilder().setNack(nack));
      }
    }
  }
}
