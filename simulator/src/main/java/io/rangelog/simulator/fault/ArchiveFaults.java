package io.rangelog.simulator.fault;

import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedArchive;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.TopicView;
import io.rangelog.simulator.scenario.Draws;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Makes the object store slow, unreliable or unreachable, shows one broker a hung store, an empty
 * one or a copy, and loses or damages the objects of uploads. It also checks that no stream's
 * copies are released without an intact archive.
 */
public final class ArchiveFaults implements ClusterListener {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final SimulatedArchive archive;
  private final Consumer<String> counter;
  private final RandomGenerator random;
  private final Set<String> damagedKeys = new HashSet<>();
  private final Set<String> recordedKeys = new HashSet<>();
  private final Map<Long, String> namesByStreamId = new HashMap<>();
  private long endNanos;
  private Predicate<String> isDamageable =
      key -> SimulatedArchive.isStreamKey(key) && !recordedKeys.contains(key);

  /** {@code counter} receives the name of each event. */
  public ArchiveFaults(Scheduler scheduler, SimulatedCluster cluster, Consumer<String> counter) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.archive = cluster.findArchive().orElseThrow();
    this.counter = counter;
    this.random = scheduler.splitRandom();
    // A repeated or late write repairs an object.
    archive
        .getStore()
        .setPutListener(
            key -> {
              damagedKeys.remove(key);
              archive.getStore().setUnreadable(key, false);
            });
  }

  /** Replaces the default, which is the objects of the uploads that no metadata has recorded. */
  public void setDamageableKeys(Predicate<String> filter) {
    isDamageable = filter;
  }

  /** Returns whether a fault has damaged an object that has not been written again. */
  public boolean hasDamagedObjects() {
    return !damagedKeys.isEmpty();
  }

  /** Returns whether the metadata names an upload that a fault has damaged. */
  public boolean hasDamagedArchives() {
    return namesByStreamId.values().stream()
        .anyMatch(name -> damagedKeys.stream().anyMatch(key -> key.contains(name)));
  }

  public void start(long durationNanos) {
    endNanos = scheduler.getNowNanos() + durationNanos;
    startNextPhase();
  }

  @Override
  public void onStreamChange(StreamModel stream, TopicView.Stream previous) {
    TopicView.Stream current = stream.getMetadata();
    if (!current.isArchived() || stream.isRemoved()) {
      namesByStreamId.remove(current.streamId());
      return;
    }
    String name = new ArchiveRef(current.streamId(), current.archiveId()).toString();
    namesByStreamId.put(current.streamId(), name);
    List<String> keys =
        archive.listKeys(current.streamId()).stream().filter(key -> key.contains(name)).toList();
    boolean isDamaged = damagedKeys.stream().anyMatch(key -> key.contains(name));
    if (!isDamaged && keys.stream().noneMatch(key -> key.endsWith(name))) {
      throw new Violation(Property.P1, "%s is recorded as archived without a manifest", stream);
    }
    if (current.replicas().isEmpty() && !previous.replicas().isEmpty()) {
      counter.accept("streams released");
      if (isDamaged) {
        throw new Violation(Property.P1, "%s is released, but its archive is damaged", stream);
      }
    }
    if (current.archiveId() != previous.archiveId()) {
      counter.accept(previous.isArchived() ? "streams archived again" : "streams archived");
      recordedKeys.addAll(keys);
      if (scheduler.getNowNanos() < endNanos && Draws.drawChance(random, 0.1)) {
        damageObject(keys);
      }
    }
  }

  private void startNextPhase() {
    archive.endFaults();
    long remainingNanos = endNanos - scheduler.getNowNanos();
    if (remainingNanos <= 0) {
      return;
    }
    switch (random.nextInt(8)) {
      case 0 -> startFailures("fault STORE_OUTAGE", 1);
      case 1, 2 -> startFailures("fault STORE_TIMEOUTS", random.nextDouble(0.6));
      case 3 -> {
        counter.accept("fault SLOW_STORE");
        archive.getStore().setDelayNanos(0, Draws.drawNanos(random, 100, 15_000));
      }
      // Later damage to a recorded archive could follow its last check, and would then be a loss.
      case 4 ->
          damageObject(archive.getStore().listKeys("").stream().filter(isDamageable).toList());
      case 5 -> startBrokerFault();
      default -> {}
    }
    scheduler.schedule(
        Math.min(remainingNanos, Draws.drawNanos(random, 200, 15_000)), this::startNextPhase);
  }

  /** Affects a minority. Whatever a cluster's only broker sees is that cluster's store. */
  private void startBrokerFault() {
    List<BrokerHost> brokers =
        cluster.getBrokers().stream().filter(broker -> broker.getRunningBroker() != null).toList();
    if (brokers.size() < 3) {
      return;
    }
    int brokerId = Draws.drawElement(random, brokers).getBrokerId();
    switch (random.nextInt(3)) {
      case 0 -> {
        counter.accept("fault UNMOUNTED_STORE");
        archive.setView(brokerId, archive.getStore().createEmptyStore());
      }
      case 1 -> {
        counter.accept("fault COPIED_STORE");
        archive.setView(brokerId, archive.getStore().createCopy());
      }
      default -> {
        counter.accept("fault HUNG_STORE");
        archive.hangRequests(brokerId);
      }
    }
  }

  private void startFailures(String name, double probability) {
    counter.accept(name);
    archive.getStore().setFailureProbability(probability);
  }

  private void damageObject(List<String> keys) {
    List<String> intactKeys = keys.stream().filter(key -> !damagedKeys.contains(key)).toList();
    if (intactKeys.isEmpty()) {
      return;
    }
    counter.accept("fault DAMAGED_OBJECT");
    String key = Draws.drawElement(random, intactKeys);
    damagedKeys.add(key);
    if (key.endsWith(".parquet") && Draws.drawChance(random, 0.3)) {
      counter.accept("fault UNREADABLE_OBJECT");
      archive.getStore().setUnreadable(key, true);
    } else if (random.nextBoolean()) {
      archive.getStore().deleteObject(key);
    } else {
      archive.getStore().damageObject(key, random.nextInt());
    }
  }
}
