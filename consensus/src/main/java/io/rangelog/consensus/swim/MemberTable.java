package io.rangelog.consensus.swim;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.MemberUpdate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The records of all members: merging, refutation, suspicion timeouts and the urgent queue. */
final class MemberTable {
  /**
   * The low bits of a generation are random per process. Two processes of one broker therefore do
   * not share a generation, and the running one can always tell the other's and exceed it.
   */
  private static final int PROCESS_NONCE_BITS = 24;

  private final SwimConfig config;
  private final PauseTolerantClock clock;
  private final SwimHost host;
  private final LocalHealth health;
  private final long processNonce;
  private final MemberRecord self;
  private final TreeMap<Integer, MemberRecord> records = new TreeMap<>();

  /** The members that have neither been heard from nor suspected. */
  private final Set<MemberRecord> unknownRecords = new LinkedHashSet<>();

  /** The members whose suspicion has not timed out yet. */
  private final Set<MemberRecord> suspectedRecords = new LinkedHashSet<>();

  /** The records with an urgent change to forward, and whether it includes the payload. */
  private final LinkedHashMap<MemberRecord, Boolean> urgentQueue = new LinkedHashMap<>();

  private final DeferredVerdicts deferredVerdicts = new DeferredVerdicts();

  private @Nullable Overlay overlay;

  MemberTable(
      SwimConfig config,
      int brokerId,
      PauseTolerantClock clock,
      RandomGenerator random,
      SwimHost host,
      LocalHealth health) {
    this.config = config;
    this.clock = clock;
    this.host = host;
    this.health = health;
    this.processNonce = random.nextLong(1L << PROCESS_NONCE_BITS);
    this.self = new MemberRecord(brokerId);
    records.put(brokerId, self);
    raiseOwnGeneration(0);
  }

  MemberRecord getSelf() {
    return self;
  }

  @Nullable MemberRecord getRecord(int brokerId) {
    return records.get(brokerId);
  }

  NavigableMap<Integer, MemberRecord> getRecords() {
    return records;
  }

  Collection<MemberRecord> getUnknownRecords() {
    return unknownRecords;
  }

  /** Returns whether a member is dead or has just returned, so that its messages may be old. */
  boolean isRecentlyDead(int brokerId) {
    MemberRecord record = records.get(brokerId);
    return record != null && (record.dead || clock.getNanos() < record.recentlyDeadUntilNanos);
  }

  int getSizeFactor() {
    return SwimConfig.getSizeFactor(records.size());
  }

  DeferredVerdicts getDeferredVerdicts() {
    return deferredVerdicts;
  }

  Overlay getOverlay() {
    if (overlay == null) {
      overlay = Overlay.compute(records, self.brokerId);
    }
    return overlay;
  }

  void addMember(int brokerId) {
    if (!records.containsKey(brokerId)) {
      MemberRecord record = new MemberRecord(brokerId);
      records.put(brokerId, record);
      unknownRecords.add(record);
      overlay = null;
    }
  }

  void removeMember(int brokerId) {
    if (brokerId != self.brokerId) {
      MemberRecord record = records.remove(brokerId);
      unknownRecords.remove(record);
      suspectedRecords.remove(record);
      urgentQueue.remove(record);
      deferredVerdicts.remove(brokerId);
      overlay = null;
    }
  }

  void updateOwnPayload(ByteString payload, boolean urgent) {
    self.payload = payload;
    self.version++;
    if (urgent) {
      self.urgentVersion = self.version;
      urgentQueue.put(self, true);
    }
  }

  /**
   * Suspects one generation of another member. A later generation has already refuted it. A member
   * that has just returned is exempt, since its refutation arrives before most links have
   * redialled.
   */
  void suspect(int brokerId, long generation) {
    if (isRecentlyDead(brokerId)) {
      return;
    }
    merge(
        MemberUpdate.newBuilder()
            .setBrokerId(brokerId)
            .setGeneration(generation)
            .addSuspectorIds(self.brokerId)
            .build(),
        false);
  }

  /**
   * Merges an update, and returns whether it held an urgent change.
   *
   * @param pulled whether the update answers this member's digest
   */
  boolean merge(MemberUpdate update, boolean pulled) {
    return merge(update, pulled, false);
  }

  /**
   * Like {@link #merge(MemberUpdate, boolean)}, for an update from another member.
   *
   * @param senderDead whether {@link #isRecentlyDead} holds for the sender
   */
  boolean merge(MemberUpdate update, boolean pulled, boolean senderDead) {
    MemberRecord record = records.get(update.getBrokerId());
    if (record == null) {
      return false;
    }
    if (record.brokerId == self.brokerId) {
      return refuteIfNeeded(update);
    }
    MemberState previousState = record.getState();
    long previousGeneration = record.generation;
    boolean firstContact = previousGeneration == 0 && update.getGeneration() > 0;
    boolean newPayload =
        update.getVersion() > 0
            && record.hasOlderPayloadThan(update.getGeneration(), update.getVersion());
    boolean urgentPayload = newPayload && adoptPayload(record, update);
    if (newPayload && update.getGeneration() > previousGeneration) {
      deferredVerdicts.remove(record.brokerId);
    }
    boolean newSuspector = false;
    if ((update.getDead() || (senderDead && update.getSuspectorIdsCount() > 0))
        && !firstContact
        && record.getState() == MemberState.ALIVE
        && update.getGeneration() == record.generation) {
      deferredVerdicts.add(update, clock.getNanos(), 2 * getMinSuspicionNanos());
    } else if (update.getGeneration() == record.generation) {
      for (int suspectorId : update.getSuspectorIdsList()) {
        newSuspector |= record.addSuspector(suspectorId, clock.getNanos());
      }
      // A starting member takes the verdict as it is, so that it never reports the dead as alive.
      record.dead |= firstContact && update.getDead();
    }
    boolean urgent = urgentPayload || newSuspector;
    if (urgent) {
      updateIndexes(record, previousState);
      // What a starting member pulls is news only to itself.
      if (!(pulled && firstContact)) {
        urgentQueue.merge(record, urgentPayload, Boolean::logicalOr);
      }
    }
    boolean stateChanged = record.getState() != previousState;
    if (newPayload || stateChanged) {
      host.onMemberChanged(record.toMember(), urgentPayload || stateChanged);
    }
    return urgent;
  }

  /** Turns the deferred verdicts that were not refuted into suspicions, and returns their IDs. */
  List<Integer> adoptDueVerdicts() {
    List<Integer> brokerIds = new ArrayList<>();
    for (MemberUpdate update : deferredVerdicts.takeDueSuspicions(clock.getNanos())) {
      if (merge(update, false)) {
        brokerIds.add(update.getBrokerId());
      }
    }
    return brokerIds;
  }

  void expireSuspicions() {
    for (MemberRecord record : List.copyOf(suspectedRecords)) {
      if (clock.getNanos() - record.suspicionStartNanos >= getSuspicionTimeoutNanos(record)) {
        MemberState previousState = record.getState();
        record.dead = true;
        updateIndexes(record, previousState);
        host.onMemberChanged(record.toMember(), true);
      }
    }
  }

  /** Removes and returns the oldest urgent changes that fit in one message. */
  List<MemberUpdate> takeUrgentUpdates() {
    List<MemberUpdate> updates = new ArrayList<>();
    int sizeBytes = 0;
    while (!urgentQueue.isEmpty() && sizeBytes < getSizeFactor() * config.maxUpdateBytes()) {
      Map.Entry<MemberRecord, Boolean> entry = urgentQueue.pollFirstEntry();
      updates.add(entry.getKey().toUpdate(entry.getValue()));
      sizeBytes += updates.getLast().getSerializedSize();
    }
    return updates;
  }

  /** Returns whether the payload includes an urgent change. */
  private static boolean adoptPayload(MemberRecord record, MemberUpdate update) {
    boolean newGeneration = update.getGeneration() > record.generation;
    boolean urgent = newGeneration || update.getUrgentVersion() > record.urgentVersion;
    if (newGeneration) {
      record.generation = update.getGeneration();
      record.suspectorIds = List.of();
      record.dead = false;
    }
    record.version = update.getVersion();
    record.urgentVersion = update.getUrgentVersion();
    record.payload = update.getPayload();
    return urgent;
  }

  private boolean refuteIfNeeded(MemberUpdate update) {
    boolean suspected =
        update.getGeneration() == self.generation && update.getSuspectorIdsCount() > 0;
    boolean fromEarlierProcess =
        self.hasOlderPayloadThan(update.getGeneration(), update.getVersion());
    if (suspected) {
      health.recordFailure();
    }
    if (suspected || fromEarlierProcess) {
      raiseOwnGeneration(update.getGeneration());
    }
    return suspected || fromEarlierProcess;
  }

  private void raiseOwnGeneration(long exceededGeneration) {
    long counter = (exceededGeneration >> PROCESS_NONCE_BITS) + 1;
    self.generation = (counter << PROCESS_NONCE_BITS) | processNonce;
    // A refutation has a deadline, so it goes before everything that is queued.
    urgentQueue.putFirst(self, true);
  }

  private void updateIndexes(MemberRecord record, MemberState previousState) {
    unknownRecords.remove(record);
    if (record.isSuspected() && !record.dead) {
      suspectedRecords.add(record);
    } else {
      suspectedRecords.remove(record);
    }
    if (record.dead != (previousState == MemberState.DEAD)) {
      record.recentlyDeadUntilNanos = clock.getNanos() + getMinSuspicionNanos();
      overlay = null;
    }
  }

  /** Lifeguard's timeout, which falls logarithmically with the independent suspectors. */
  private long getSuspicionTimeoutNanos(MemberRecord record) {
    int possibleSuspectors = Math.min(MemberRecord.MAX_SUSPECTORS, records.size() - 1);
    if (record.suspectorIds.size() >= possibleSuspectors) {
      return getMinSuspicionNanos();
    }
    double fraction =
        StrictMath.log(record.suspectorIds.size()) / StrictMath.log(possibleSuspectors);
    long spanNanos = config.maxSuspicionNanos() - config.minSuspicionNanos();
    return getSizeFactor() * (config.maxSuspicionNanos() - (long) (spanNanos * fraction));
  }

  private long getMinSuspicionNanos() {
    return getSizeFactor() * config.minSuspicionNanos();
  }
}
