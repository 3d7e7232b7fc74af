package io.rangelog.simulator.cluster;

import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The object store that the brokers of one run share, and what a test can see of it. */
public final class SimulatedArchive {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long BACKUP_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ArchivePlan plan;
  private final SimulatedObjectStore store;
  private boolean configured = true;

  SimulatedArchive(Scheduler scheduler, ArchivePlan plan) {
    this.plan = plan;
    store = new SimulatedObjectStore(scheduler, scheduler.splitRandom());
    endFaults();
  }

  public SimulatedObjectStore getStore() {
    return store;
  }

  /** Lets all further requests succeed, with their usual delay. */
  public void endFaults() {
    store.setDelayNanos(0, plan.maxDelayNanos());
    store.setFailureProbability(0);
  }

  /** Returns the keys of the manifests and data objects of all streams. */
  public List<String> listStreamKeys() {
    return store.listKeys("").stream().filter(SimulatedArchive::isStreamKey).toList();
  }

  public static boolean isStreamKey(String key) {
    return key.contains("/manifests/") || key.contains("/topics/");
  }

  /** Returns the keys of all uploads of one stream. */
  public List<String> listKeys(long streamId) {
    String name = "/%016x-".formatted(streamId);
    return store.listKeys("").stream().filter(key -> key.contains(name)).toList();
  }

  /** Brokers that start later lack the archive setting. */
  public void removeSetting() {
    configured = false;
  }

  boolean isConfigured() {
    return configured;
  }

  ArchiveRuntime createRuntime(SimulatedProcess process) {
    ArchiveStore archiveStore = new ArchiveStore(store.createQueue(), _ -> store);
    return new ArchiveRuntime(
        archiveStore,
        process.createLoop("upload"),
        new Backups(
            archiveStore, process.createLoop("backup"), plan.sizes(), BACKUP_RETENTION_NANOS),
        List.of(process.createLoop("archive0"), process.createLoop("archive1")),
        plan.sizes(),
        PROBE_INTERVAL_NANOS);
  }
}
