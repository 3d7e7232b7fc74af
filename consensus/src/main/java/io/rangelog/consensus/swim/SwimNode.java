package io.rangelog.consensus.swim;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.MemberUpdate;
import io.rangelog.consensus.proto.PingAck;
import io.rangelog.consensus.proto.SwimMessage;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of the SWIM protocol, used on one thread. It needs no durable state. The host adds the
 * members, calls {@link #tick} periodically, and calls {@link #receive} for each message.
 *
 * <p>Urgent changes (suspicions, refutations, urgent payloads) are forwarded once to each neighbor,
 * and reach all members within a few ticks. Routine payloads ride on probes at a fixed cost, so
 * their age grows with the member count instead of the traffic.
 */
public final class SwimNode {
  /** The largest payload. Every ping carries the sender's, so it should be far smaller. */
  public static final int MAX_PAYLOAD_BYTES = 64 << 10;

  private final PauseTolerantClock clock;
  private final SwimConfig config;
  private final SwimHost host;
  private final LocalHealth health;
  private final MemberTable table;
  private final AntiEntropy antiEntropy;
  private final NeighborProber detector;
  private long nextForwardNanos;

  /** Creates a member that knows only itself. It does not call {@code host} yet. */
  public SwimNode(
      SwimConfig config,
      int brokerId,
      byte[] payload,
      LongSupplier monotonicNanos,
      RandomGenerator random,
      SwimHost host) {
    this.config = config;
    this.host = host;
    clock = new PauseTolerantClock(monotonicNanos, 2 * config.tickIntervalNanos());
    health = new LocalHealth(config.maxHealthMultiplier());
    table = new MemberTable(config, brokerId, clock, random, host, health);
    antiEntropy = new AntiEntropy(config, table);
    detector = new NeighborProber(config, clock, random, table, antiEntropy, health, this::send);
    updatePayload(payload, true);
  }

  /** Adds a member in state UNKNOWN, unless it is known. Updates about others are ignored. */
  public void addMember(int brokerId) {
    table.addMember(brokerId);
  }

  /** Forgets another member, without a callback. */
  public void removeMember(int brokerId) {
    table.removeMember(brokerId);
  }

  /** Returns what is known about a member, this one included, or null if it was never added. */
  public @Nullable SwimMember getMember(int brokerId) {
    MemberRecord record = table.getRecord(brokerId);
    return record == null ? null : record.toMember();
  }

  /**
   * Replaces this member's payload.
   *
   * @param urgent whether to push it to all members now. That costs every member a message per
   *     neighbor, so it is for events such as a change of leadership, not for periodic updates
   */
  public void updatePayload(byte[] payload, boolean urgent) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload of " + payload.length + " bytes exceeds " + MAX_PAYLOAD_BYTES);
    }
    table.updateOwnPayload(ByteString.copyFrom(payload), urgent);
  }

  /**
   * Suspects another member at once, for example after a connection reset. All members hear of it,
   * and the member refutes it if it runs. Repeating the hint does nothing until then.
   *
   * <p>The hint is ignored, and later probes decide, if this member is degraded itself or the other
   * has just returned.
   */
  public void suspect(int brokerId) {
    clock.updateTime();
    MemberRecord record = table.getRecord(brokerId);
    if (record != null && brokerId != table.getSelf().brokerId && !health.isDegraded()) {
      table.suspect(brokerId, record.generation);
    }
  }

  /** Drives all timeouts. A gap between calls counts as at most two tick intervals. */
  public void tick() {
    clock.updateTime();
    detector.tick(host.getTimeoutExtensionNanos());
    // An old suspicion stops spreading at members that already hold it, and might not reach its
    // subject in time for a refutation.
    table.adoptDueVerdicts().forEach(id -> detector.sendPing(id, NeighborProber.NO_PROBE));
    table.expireSuspicions();
    forwardUrgentUpdates();
  }

  /** Handles a message. Its sender need not have been added yet. */
  public void receive(SwimMessage message) {
    clock.updateTime();
    int senderId = message.getSenderId();
    boolean senderDead = table.isRecentlyDead(senderId);
    boolean urgent = false;
    for (MemberUpdate update : message.getUpdatesList()) {
      urgent |= table.merge(update, message.hasAck(), senderDead);
    }
    switch (message.getBodyCase()) {
      case PING ->
          send(
              senderId,
              SwimMessage.newBuilder()
                  .setAck(PingAck.newBuilder().setSequence(message.getPing().getSequence()))
                  .addAllUpdates(antiEntropy.findNewerUpdates(message.getPing().getDigest())));
      case ACK -> {
        detector.onAck(message.getAck().getSequence());
        // Having missed urgent changes suggests a restart or a partition: pull on while it pays.
        if (urgent) {
          detector.sendPing(senderId, NeighborProber.NO_PROBE);
        }
      }
      case PING_REQUEST -> detector.onPingRequest(senderId, message.getPingRequest());
      case NACK -> detector.onNack(message.getNack().getSequence());
      case BODY_NOT_SET -> {}
    }
  }

  private void forwardUrgentUpdates() {
    List<Integer> neighborIds = table.getOverlay().neighborIds();
    if (clock.getNanos() < nextForwardNanos || neighborIds.isEmpty()) {
      return;
    }
    List<MemberUpdate> updates = table.takeUrgentUpdates();
    if (!updates.isEmpty()) {
      // Slightly less than the interval, so that a tick that is a little early still counts.
      long tickNanos = config.tickIntervalNanos();
      nextForwardNanos = clock.getNanos() + table.getSizeFactor() * tickNanos - tickNanos / 4;
      SwimMessage.Builder message = SwimMessage.newBuilder().addAllUpdates(updates);
      neighborIds.forEach(neighborId -> send(neighborId, message));
    }
  }

  private void send(int brokerId, SwimMessage.Builder message) {
    host.send(brokerId, message.setSenderId(table.getSelf().brokerId).build());
  }
}
