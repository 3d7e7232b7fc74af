package io.rangelog.simulator.fault;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.RunningBroker;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Impairment;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Logs when I8 keeps a restarted broker out of service: while another broker is down, until the
 * running brokers have observed that for the witness timeout, and for at most the witness timeout.
 */
public final class WitnessWaitSampler {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Covers the detection of a silent peer, and the interval at which witnesses are asked again. */
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The latest start of a process, or its end if {@code broker} is null. */
  private record Change(@Nullable RunningBroker broker, long nanos) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final History history;
  private final long witnessTimeoutNanos;
  private final Map<Integer, Change> changesByBrokerId = new HashMap<>();

  public WitnessWaitSampler(
      Scheduler scheduler, SimulatedCluster cluster, History history, long witnessTimeoutNanos) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.history = history;
    this.witnessTimeoutNanos = witnessTimeoutNanos;
  }

  public void start() {
    scheduler.schedule(INTERVAL_NANOS, this::sampleBrokers);
  }

  private void sampleBrokers() {
    scheduler.schedule(INTERVAL_NANOS, this::sampleBrokers);
    long nowNanos = scheduler.getNowNanos();
    for (BrokerHost host : cluster.getBrokers()) {
      Change change = changesByBrokerId.get(host.getBrokerId());
      if (change == null || !Objects.equals(change.broker(), host.getRunningBroker())) {
        changesByBrokerId.put(host.getBrokerId(), new Change(host.getRunningBroker(), nowNanos));
      }
    }
    boolean witnessDown = cluster.getBrokers().stream().anyMatch(host -> host.getProcess() == null);
    for (BrokerHost host : cluster.getBrokers()) {
      if (witnessDown
          && host.getProcess() != null
          && host.getMemberStatus() == null
          && nowNanos - getChangeNanos(host) < witnessTimeoutNanos
          && !hasSilenceBeenObserved(host, nowNanos)) {
        history.addWitnessWait(
            new Impairment("WITNESS_WAIT", List.of(host.getHost()), List.of(), nowNanos, nowNanos));
      }
    }
  }

  /** Returns whether the other brokers have been down, or have run unimpaired, for the timeout. */
  private boolean hasSilenceBeenObserved(BrokerHost waitingHost, long nowNanos) {
    long sinceNanos = nowNanos - witnessTimeoutNanos - REPORT_DELAY_NANOS;
    List<BrokerHost> peers =
        cluster.getBrokers().stream().filter(host -> !host.equals(waitingHost)).toList();
    List<String> runningHosts =
        peers.stream().filter(host -> host.getProcess() != null).map(BrokerHost::getHost).toList();
    return !runningHosts.isEmpty()
        && peers.stream().allMatch(host -> getChangeNanos(host) < sinceNanos)
        && history.getImpairments().stream()
            .filter(impairment -> impairment.overlaps(sinceNanos, nowNanos))
            .allMatch(impairment -> Collections.disjoint(impairment.hosts(), runningHosts));
  }

  private long getChangeNanos(BrokerHost host) {
    return Objects.requireNonNull(changesByBrokerId.get(host.getBrokerId())).nanos();
  }
}
