package io.rangelog.simulator.fault;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.RunningBroker;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Impairment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Logs when I8 keeps a restarted broker out of service: while another broker is down, and for at
 * most the witness timeout.
 */
public final class WitnessWaitSampler {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Start(RunningBroker broker, long nanos) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final History history;
  private final long witnessTimeoutNanos;
  private final Map<Integer, Start> startsByBrokerId = new HashMap<>();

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
    boolean witnessDown = cluster.getBrokers().stream().anyMatch(host -> host.getProcess() == null);
    for (BrokerHost host : cluster.getBrokers()) {
      RunningBroker running = host.getRunningBroker();
      if (running == null || host.getMemberStatus() != null) {
        continue;
      }
      Start start = startsByBrokerId.get(host.getBrokerId());
      if (start == null || !start.broker().equals(running)) {
        start = new Start(running, nowNanos);
        startsByBrokerId.put(host.getBrokerId(), start);
      }
      if (witnessDown && nowNanos - start.nanos() < witnessTimeoutNanos) {
        history.addWitnessWait(
            new Impairment("WITNESS_WAIT", List.of(host.getHost()), List.of(), nowNanos, nowNanos));
      }
    }
  }
}
