package io.rangelog.broker.cluster.group;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.StateLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The highest term of each group that a leader has announced to this broker, member or not. A
 * leader announces a term once it has committed an entry in it. A disk that knows a later term than
 * a group's logs therefore proves that they were restored without it.
 */
final class AnnouncedTerms {
  private static final String LOG_NAME = "cluster-announced-terms-v1";

  private final StateLog log;
  private final Map<Integer, Long> termsByGroup = new TreeMap<>();
  private boolean changed;
  private boolean writing;

  AnnouncedTerms(LocalBroker local) {
    this.log = local.getStorage().openStateLog(LOG_NAME, local.getLoop());
    for (byte[] entry : log.takeRecoveredEntries()) {
      WireReader reader = new WireReader(entry);
      while (reader.hasRemaining()) {
        termsByGroup.put(reader.readInt(), reader.readLong());
      }
    }
  }

  long getTerm(int group) {
    return termsByGroup.getOrDefault(group, 0L);
  }

  void raiseTerm(int group, long term) {
    if (term > getTerm(group)) {
      termsByGroup.put(group, term);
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
    WireWriter writer = new WireWriter();
    termsByGroup.forEach((group, term) -> writer.writeInt(group).writeLong(term));
    log.replace(
        List.of(writer.toByteArray()),
        () -> {
          writing = false;
          writeChanges();
        });
  }
}
