package io.rangelog.simulator.cluster;

import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The object store that the brokers of one run share, and what a test can see of it. */
public final class SimulatedArchive {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long BACKUP_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ArchivePlan plan;
  private final SimulatedObjectStore store;
  private final Map<Integer, ObjectStore> viewsByBrokerId = new HashMap<>();
  private final Set<Integer> hungBrokerIds = new HashSet<>();
  private final Map<String, ObjectStore> sourcesByUri = new HashMap<>();
  private final Map<Integer, ObjectStore> sourceViewsByBrokerId = new HashMap<>();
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
    viewsByBrokerId.clear();
    hungBrokerIds.clear();
  }

  /** Shows {@code view} to one broker instead of the shared store, until {@link #endFaults}. */
  public void setView(int brokerId, ObjectStore view) {
    viewsByBrokerId.put(brokerId, view);
  }

  /** Lets a restore read {@code source} at {@code uri}. Every other URI names the shared store. */
  public void addSource(String uri, ObjectStore source) {
    sourcesByUri.put(uri, source);
  }

  /** Shows {@code view} to one broker instead of each source, that it has not opened yet. */
  public void setSourceView(int brokerId, ObjectStore view) {
    sourceViewsByBrokerId.put(brokerId, view);
  }

  /** Returns the store at {@code uri}, as that broker sees it now. */
  private ObjectStore selectSource(int brokerId, String uri) {
    return sourceViewsByBrokerId.getOrDefault(brokerId, sourcesByUri.getOrDefault(uri, store));
  }

  /** The requests that one broker submits until {@link #endFaults} never end. */
  public void hangRequests(int brokerId) {
    hungBrokerIds.add(brokerId);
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

  /** Brokers that start later have the archive setting again. */
  public void addSetting() {
    configured = true;
  }

  boolean isConfigured() {
    return configured;
  }

  ArchiveRuntime createRuntime(int brokerId, SimulatedProcess process) {
    ObjectStoreQueue queue =
        new ObjectStoreQueue() {
          @Override
          public <T> CompletableFuture<T> submit(
              EventLoop loop, ObjectStoreQueue.Request<T> request) {
            return hungBrokerIds.contains(brokerId)
                ? new CompletableFuture<>()
                : store
                    .createQueue()
                    .submit(
                        loop,
                        shared -> request.run(viewsByBrokerId.getOrDefault(brokerId, shared)));
          }
        };
    ArchiveStore archiveStore = new ArchiveStore(queue, uri -> selectSource(brokerId, uri));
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
