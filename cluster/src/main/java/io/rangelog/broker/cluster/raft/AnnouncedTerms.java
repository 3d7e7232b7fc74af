package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.RegistryPosition;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.StateLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The highest term of each group that a leader has announced to this broker, member or not. A
 * leader announces a term once it has committed an entry in it. A disk that knows a later term than
 * a group's logs therefore proves that they were restored without it. So does a disk that has not
 * been restored itself since it last heard of a leader, so the disk generation of that time is
 * stored too. So is the position of the registry, for the {@link RestoreEpochCheck}.
 */
final class AnnouncedTerms {
  private static final String LOG_NAME = "cluster-announced-terms-v1";

  private final StateLog log;
  private final Map<Integer, Long> termsByGroup = new TreeMap<>();
  private final Map<Integer, Long> diskGenerationIdsByGroup = new TreeMap<>();
  private final long diskGenerationId;
  private RegistryPosition registryPosition = RegistryPosition.getDefaultInstance();
  private boolean changed;
  private boolean writing;

  AnnouncedTerms(LocalBroker local) {
    this.log = local.getStorage().openStateLog(LOG_NAME, local.getLoop());
    this.diskGenerationId = local.getStorage().getDiskGeneration().getId();
    List<byte[]> entries = log.takeRecoveredEntries();
    if (!entries.isEmpty()) {
      decodeValues(entries.getFirst(), termsByGroup);
    }
    if (entries.size() > 1) {
      decodeValues(entries.get(1), diskGenerationIdsByGroup);
    }
    if (entries.size() > 2) {
      registryPosition = Messages.parse(RegistryPosition.parser(), entries.get(2));
    }
  }

  /** Returns the last registry that the disk held while its history was confirmed. */
  RegistryPosition getRegistryPosition() {
    return registryPosition;
  }

  void setRegistryPosition(RegistryPosition position) {
    changed |= !position.equals(registryPosition);
    registryPosition = position;
  }

  long getTerm(int group) {
    return termsByGroup.getOrDefault(group, 0L);
  }

  /** Returns the local disk generation that last heard of a leader of the group, or 0. */
  long getDiskGenerationId(int group) {
    return diskGenerationIdsByGroup.getOrDefault(group, 0L);
  }

  /** {@code term} is the highest that has been announced to this process, or 0. */
  void raiseTerm(int group, long term) {
    if (term > getTerm(group)) {
      termsByGroup.put(group, term);
      changed = true;
    }
    if (term > 0 && getDiskGenerationId(group) != diskGenerationId) {
      diskGenerationIdsByGroup.put(group, diskGenerationId);
      changed = true;
    }
  }

  /** Writes the raised terms, now or after the write in flight. */
  void writeChanges() {
    if (writing || !changed) {
      return;
    }
    writing = true;
    changed = false;
    log.replace(
        List.of(
            encodeValues(termsByGroup),
            encodeValues(diskGenerationIdsByGroup),
            registryPosition.toByteArray()),
        () -> {
          writing = false;
          writeChanges();
        });
  }

  private static byte[] encodeValues(Map<Integer, Long> valuesByGroup) {
    WireWriter writer = new WireWriter();
    valuesByGroup.forEach((group, value) -> writer.writeInt(group).writeLong(value));
    return writer.toByteArray();
  }

  private static void decodeValues(byte[] entry, Map<Integer, Long> valuesByGroup) {
    WireReader reader = new WireReader(entry);
    while (reader.hasRemaining()) {
      valuesByGroup.put(reader.readInt(), reader.readLong());
    }
  }
}
