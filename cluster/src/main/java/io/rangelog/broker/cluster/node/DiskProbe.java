package io.rangelog.broker.cluster.node;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.storage.StateLog;
import java.util.List;

/** Writes once a second, so that an idle broker notices a hung disk too. */
final class DiskProbe {
  /** The first write empties the log of this name that version 1 of the disk format has. */
  private static final String LOG_NAME = "cluster-sync-counters";

  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final LocalBroker local;
  private final StateLog log;
  private boolean writing;

  DiskProbe(LocalBroker local) {
    this.local = local;
    this.log = local.getStorage().openStateLog(LOG_NAME, local.getLoop());
  }

  void tick() {
    if (!writing && local.isIntervalDue(INTERVAL_NANOS)) {
      writing = true;
      log.replace(List.of(), () -> writing = false);
    }
  }
}
