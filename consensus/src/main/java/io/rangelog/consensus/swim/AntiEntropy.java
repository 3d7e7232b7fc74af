package io.rangelog.consensus.swim;

import io.rangelog.consensus.proto.MemberDigest;
import io.rangelog.consensus.proto.MemberUpdate;
import io.rangelog.consensus.proto.Ping;
import io.rangelog.consensus.proto.SwimMessage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Piggybacks a pull on every ping: the ping summarizes a window of the table, which rotates, and
 * the ack carries what is newer. This spreads routine payloads at a constant cost per member, and
 * repairs any urgent update that was lost.
 */
final class AntiEntropy {
  private final SwimConfig config;
  private final MemberTable table;
  private int lastWindowId;

  AntiEntropy(SwimConfig config, MemberTable table) {
    this.config = config;
    this.table = table;
    this.lastWindowId = table.getSelf().brokerId;
  }

  SwimMessage.Builder createPing(int targetId, long sequence) {
    SwimMessage.Builder message = SwimMessage.newBuilder();
    message.addUpdates(table.getSelf().toUpdate(true));
    // The own entry reveals a suspicion of this member, or a record of its previous process.
    Set<MemberRecord> window = new LinkedHashSet<>(List.of(table.getSelf()));
    MemberRecord target = table.getRecord(targetId);
    if (target != null) {
      window.add(target);
      // Lifeguard's buddy system: the target learns at once what it has to refute.
      message.addUpdates(target.toUpdate(false));
    }
    Iterator<MemberRecord> unknownRecords = table.getUnknownRecords().iterator();
    while (unknownRecords.hasNext() && window.size() < config.digestSize() / 2) {
      window.add(unknownRecords.next());
    }
    while (window.size() < Math.min(config.digestSize(), table.getRecords().size())) {
      Map.Entry<Integer, MemberRecord> next = table.getRecords().higherEntry(lastWindowId);
      MemberRecord record = (next != null ? next : table.getRecords().firstEntry()).getValue();
      lastWindowId = record.brokerId;
      window.add(record);
    }
    MemberDigest.Builder digest = MemberDigest.newBuilder();
    for (MemberRecord record : window) {
      digest
          .addBrokerIds(record.brokerId)
          .addGenerations(record.generation)
          .addVersions(record.version)
          .addSuspectorCounts(record.suspectorIds.size());
    }
    return message.setPing(Ping.newBuilder().setSequence(sequence).setDigest(digest));
  }

  /** Returns the updates that the digest's sender lacks, as far as they fit in one message. */
  List<MemberUpdate> findNewerUpdates(MemberDigest digest) {
    List<MemberUpdate> updates = new ArrayList<>();
    int count = digest.getBrokerIdsCount();
    if (digest.getGenerationsCount() != count
        || digest.getVersionsCount() != count
        || digest.getSuspectorCountsCount() != count) {
      return updates;
    }
    int sizeBytes = 0;
    for (int index = 0; index < count && sizeBytes < config.maxUpdateBytes(); index++) {
      MemberRecord record = table.getRecord(digest.getBrokerIds(index));
      if (record == null) {
        continue;
      }
      long generation = digest.getGenerations(index);
      boolean newerPayload = record.hasNewerPayloadThan(generation, digest.getVersions(index));
      if (newerPayload
          || (record.generation == generation
              && record.suspectorIds.size() > digest.getSuspectorCounts(index))) {
        updates.add(record.toUpdate(newerPayload));
        sizeBytes += updates.getLast().getSerializedSize();
      }
    }
    return updates;
  }
}
