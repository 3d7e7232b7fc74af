package io.rangelog.simulator.fault;

import io.rangelog.protocol.ClusterIds;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.CpuModel;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedCpu;
import io.rangelog.simulated.SimulatedLoop;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.FaultKind;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies single faults. Each undoes itself after its duration, and faults may overlap. */
public final class Faults {
  private static final long MAX_CLOCK_STEP_MILLIS = TimeUnit.HOURS.toMillis(6);

  private record Link(String sourceHost, String destinationHost) {}

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SimulatedCluster cluster;
  private final List<ClientHost> clients;
  private final History history;
  private final RandomGenerator random;
  private final Holds holds;
  private final LossBudget budget;
  private final DiskFaults diskFaults;
  private final Set<Long> stalledConnectionIds = new HashSet<>();
  private @Nullable ForeignCluster foreignCluster;
  private boolean clientsBound;

  public Faults(
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster,
      List<ClientHost> clients,
      History history,
      LossBudget budget) {
    this.scheduler = scheduler;
    this.network = network;
    this.cluster = cluster;
    this.clients = clients;
    this.history = history;
    this.budget = budget;
    this.holds = new Holds(scheduler);
    this.diskFaults = new DiskFaults(scheduler, cluster, holds, budget);
    this.random = scheduler.splitRandom();
    network.setInterceptor(
        frame ->
            !stalledConnectionIds.isEmpty()
                    && stalledConnectionIds.contains(frame.connection().id())
                ? FrameInterceptor.Action.HOLD
                : FrameInterceptor.Action.DELIVER);
  }

  /** Takes the backups that {@link FaultKind#OLD_DISK} restores, until {@code endNanos}. */
  void takeBackups(long endNanos) {
    diskFaults.takeBackups(endNanos);
  }

  /** Injects a rolling restart that lasts {@code durationNanos}. */
  public void restartBrokers(long durationNanos) {
    var _ = injectFault(FaultKind.ROLLING_RESTART, cluster.getBroker(0), durationNanos);
  }

  /** Kills {@code broker}, and starts it again at once. */
  public void restartBroker(BrokerHost broker) {
    var _ = injectFault(FaultKind.CRASH, broker, 1);
  }

  void prepareRestore(BrokerHost broker) {
    diskFaults.prepareRestore(broker);
  }

  /**
   * Applies a fault to {@code target}, or to hosts around it, and returns its log entry. The {@link
   * LossBudget} may move a loss to another broker, or refuse it, in which case the result is null.
   */
  @Nullable Impairment injectFault(FaultKind kind, BrokerHost target, long durationNanos) {
    // The probe host has bound itself to the cluster by the time that it has created a record.
    if (kind == FaultKind.ADDRESS_REUSE
        && (foreignCluster != null
            || cluster.getBrokers().size() == 1
            || cluster.findClusterId() == 0
            || history.getRecords().isEmpty())) {
      return null;
    }
    // Founders must run at their seed addresses.
    if (kind == FaultKind.ADDRESS_CHANGE && history.getRecords().isEmpty()) {
      return null;
    }
    if (!kind.destroysData()) {
      return logFault(kind, applyFault(kind, target, durationNanos), durationNanos);
    }
    BrokerHost broker = budget.selectTarget(kind, target);
    if (broker == null) {
      return null;
    }
    Impairment impairment = logFault(kind, new Scope(broker.getHost()), durationNanos);
    budget.addLoss(broker, impairment);
    diskFaults.destroyData(kind, broker, durationNanos);
    return impairment;
  }

  private Impairment logFault(FaultKind kind, Scope scope, long durationNanos) {
    long nowNanos = scheduler.getNowNanos();
    Impairment impairment =
        new Impairment(
            kind.name(), scope.hosts(), scope.peerHosts(), nowNanos, nowNanos + durationNanos);
    history.addImpairment(impairment);
    return impairment;
  }

  /** The hosts of an {@link Impairment}. */
  private record Scope(List<String> hosts, List<String> peerHosts) {
    Scope(String host) {
      this(List.of(host), List.of());
    }
  }

  private Scope applyFault(FaultKind kind, BrokerHost target, long durationNanos) {
    String host = target.getHost();
    List<String> otherHosts = listHosts().stream().filter(other -> !other.equals(host)).toList();
    return switch (kind) {
      case CRASH -> stopBrokers(List.of(target), false, durationNanos);
      case POWER_LOSS -> stopBrokers(List.of(target), true, durationNanos);
      case LONG_OUTAGE -> stopBrokers(List.of(target), random.nextBoolean(), durationNanos);
      case RACK_POWER_LOSS -> stopBrokers(findRack(target), true, durationNanos);
      case CLUSTER_POWER_LOSS -> stopBrokers(cluster.getBrokers(), true, durationNanos);
      case CLUSTER_CRASH -> stopBrokers(cluster.getBrokers(), false, durationNanos);
      case CLUSTER_BIT_FLIP -> {
        Scope scope = stopBrokers(cluster.getBrokers(), random.nextBoolean(), durationNanos);
        cluster.getBrokers().forEach(diskFaults::flipCorrectableBit);
        yield scope;
      }
      case REPEATED_RESTART -> impairHost(host, () -> restartRepeatedly(target, durationNanos));
      case PAUSE -> pauseProcess(host, target.getProcess(), durationNanos);
      case HUNG_LOOP -> impairHost(host, () -> hangLoop(target.getProcess(), durationNanos));
      case ISOLATION -> {
        partitionHosts(List.of(host), otherHosts, durationNanos);
        yield new Scope(host);
      }
      case PEER_ISOLATION -> {
        partitionHosts(
            List.of(host), otherHosts.stream().filter(Hosts::isBrokerHost).toList(), durationNanos);
        yield new Scope(host);
      }
      case PARTITION -> splitHosts(host, otherHosts, durationNanos);
      case BROKER_PARTITION ->
          splitHosts(host, otherHosts.stream().filter(Hosts::isBrokerHost).toList(), durationNanos);
      case PARTIAL_PARTITION ->
          partitionHosts(List.of(host), Draws.drawSubset(random, otherHosts), durationNanos);
      case ONE_WAY_PARTITION -> {
        List<String> peers = Draws.drawSubset(random, otherHosts);
        yield random.nextBoolean()
            ? blockLinks(List.of(host), peers, durationNanos)
            : blockLinks(peers, List.of(host), durationNanos);
      }
      case CONNECTION_RESET -> {
        double probability = random.nextDouble();
        network.resetConnections(
            connection -> connection.involvesHost(host) && Draws.drawChance(random, probability));
        yield new Scope(host);
      }
      case CONNECTION_STALL -> stallConnection(host, durationNanos);
      case SLOW_PATH -> limitClientPaths(host, durationNanos);
      case GRACEFUL_STOP -> impairHost(host, () -> stopGracefully(target, durationNanos));
      case ROLLING_RESTART -> restartInTurn(durationNanos);
      case SLOW_CPU -> impairHost(host, () -> limitCpu(target.getProcess(), durationNanos));
      case SLOW_DISK, HUNG_DISK ->
          impairHost(
              host,
              () -> diskFaults.delayWrites(target, kind == FaultKind.HUNG_DISK, durationNanos));
      case FULL_DISK -> impairHost(host, () -> diskFaults.fillDisk(target, durationNanos));
      case CLUSTER_FULL_DISK -> {
        cluster.getBrokers().forEach(broker -> diskFaults.fillDisk(broker, durationNanos));
        yield new Scope(cluster.getBrokers().stream().map(BrokerHost::getHost).toList(), List.of());
      }
      case ADDRESS_REUSE -> impairHost(host, () -> reuseAddress(target, durationNanos));
      case ADDRESS_CHANGE -> impairHost(host, () -> changeAddress(target, durationNanos));
      case TORN_TAIL -> impairHost(host, () -> diskFaults.tearTail(target, durationNanos));
      case FAILED_WRITE, FAILED_FSYNC ->
          impairHost(
              host,
              () ->
                  diskFaults.failOperation(target, kind == FaultKind.FAILED_FSYNC, durationNanos));
      case EMPTY_DISK, OLD_DISK, BIT_FLIP, TRUNCATED_FILE, BROKER_LOSS ->
          throw new IllegalArgumentException(kind + " destroys data");
      case CLOCK_STEP -> stepClock(target, durationNanos);
      case CLIENT_CRASH -> stopClient(Draws.drawElement(random, clients), durationNanos);
      case CLIENT_PAUSE -> {
        ClientHost client = Draws.drawElement(random, clients);
        yield pauseProcess(client.getHost(), client.getProcess(), durationNanos);
      }
    };
  }

  private List<String> listHosts() {
    List<String> hosts = new ArrayList<>(List.of(Workload.PROBE_HOST));
    cluster.getBrokers().forEach(broker -> hosts.add(broker.getHost()));
    clients.forEach(client -> hosts.add(client.getHost()));
    return hosts;
  }

  private List<BrokerHost> findRack(BrokerHost member) {
    return cluster.getBrokers().stream()
        .filter(broker -> broker.getRack().equals(member.getRack()))
        .toList();
  }

  private Scope stopBrokers(List<BrokerHost> brokers, boolean powerLost, long durationNanos) {
    for (BrokerHost broker : brokers) {
      if (powerLost) {
        broker.losePower();
      } else {
        broker.crash();
      }
      // Brokers that lost power together return one by one.
      long downNanos = brokers.size() == 1 ? durationNanos : random.nextLong(durationNanos + 1);
      holds.holdBroker(broker, downNanos);
    }
    return new Scope(brokers.stream().map(BrokerHost::getHost).toList(), List.of());
  }

  private Scope stopClient(ClientHost client, long durationNanos) {
    if (random.nextBoolean()) {
      client.getProcess().crash();
    } else {
      client.getProcess().losePower();
    }
    holds.holdResource(client, durationNanos, client::restart);
    return new Scope(client.getHost());
  }

  private Scope pauseProcess(String host, @Nullable SimulatedProcess process, long durationNanos) {
    if (process != null) {
      process.pause();
      holds.holdResource(process, durationNanos, process::resume);
    }
    return new Scope(host);
  }

  private void hangLoop(@Nullable SimulatedProcess process, long durationNanos) {
    if (process != null) {
      SimulatedLoop loop =
          Draws.drawElement(
              random,
              process.getLoops().stream()
                  .filter(each -> each.getName().matches("data|io\\d+|compress0"))
                  .toList());
      loop.setHung(true);
      holds.holdResource(loop, durationNanos, () -> loop.setHung(false));
    }
  }

  private void limitCpu(@Nullable SimulatedProcess process, long durationNanos) {
    if (process != null) {
      SimulatedCpu cpu = process.getCpu();
      if (random.nextBoolean()) {
        cpu.setModel(BrokerCosts.createModel(1, BrokerCosts.TUNNEL_WRITE_NANOS, 1));
        cpu.setSpeed(Draws.drawElement(random, List.of(1.0, 0.25, 0.02, 0.002)));
      } else {
        // Records of 24 to 240 ms saturate a leader, while a second core keeps it in the cluster.
        int recordWeight = (int) Draws.drawLogUniform(random, 30_000, 300_000);
        cpu.setModel(BrokerCosts.createModel(2, BrokerCosts.TUNNEL_WRITE_NANOS, recordWeight));
      }
      holds.holdResource(
          cpu,
          durationNanos,
          () -> {
            cpu.setModel(CpuModel.UNLIMITED);
            cpu.setSpeed(1);
          });
    }
  }

  /** Cuts some of {@code otherHosts} off from the rest of them and from {@code host}. */
  private Scope splitHosts(String host, List<String> otherHosts, long durationNanos) {
    if (otherHosts.isEmpty()) {
      return new Scope(List.of(), List.of());
    }
    List<String> side = Draws.drawSubset(random, otherHosts);
    List<String> rest =
        Stream.concat(Stream.of(host), otherHosts.stream())
            .filter(other -> !side.contains(other))
            .toList();
    return partitionHosts(side, rest, durationNanos);
  }

  private Scope partitionHosts(List<String> first, List<String> second, long durationNanos) {
    blockLinks(second, first, durationNanos);
    return blockLinks(first, second, durationNanos);
  }

  /** Blocks links. When they heal, their connections either deliver late or break. */
  private Scope blockLinks(List<String> sources, List<String> destinations, long durationNanos) {
    boolean breaksConnections = Draws.drawChance(random, 0.2);
    for (String source : sources) {
      for (String destination : destinations) {
        network.blockLink(source, destination);
        holds.holdResource(
            new Link(source, destination),
            durationNanos,
            () -> {
              if (breaksConnections) {
                network.resetConnections(
                    connection ->
                        connection.involvesHost(source) && connection.involvesHost(destination));
              }
              network.unblockLink(source, destination);
            });
      }
    }
    return new Scope(sources, destinations);
  }

  private Scope limitClientPaths(String host, long durationNanos) {
    List<String> clientHosts = clients.stream().map(ClientHost::getHost).toList();
    long bytesPerSecond = Draws.drawLogUniform(random, 500, 50_000);
    for (String clientHost : clientHosts) {
      network.setPathBandwidth(clientHost, host, bytesPerSecond);
      holds.holdResource(
          List.of(FaultKind.SLOW_PATH, clientHost, host),
          durationNanos,
          () -> network.removePathBandwidth(clientHost, host));
    }
    return new Scope(clientHosts, List.of(host));
  }

  private Scope stallConnection(String host, long durationNanos) {
    List<ConnectionInfo> connections =
        network.listConnections().stream().filter(each -> each.involvesHost(host)).toList();
    if (connections.isEmpty()) {
      return new Scope(host);
    }
    ConnectionInfo connection = Draws.drawElement(random, connections);
    stalledConnectionIds.add(connection.id());
    holds.holdResource(
        connection,
        durationNanos,
        () -> {
          stalledConnectionIds.remove(connection.id());
          network.releaseHeldFrames();
        });
    return new Scope(List.of(connection.clientHost()), List.of(connection.serverHost()));
  }

  /** Sends SIGTERM, and SIGKILL if the process still runs when the broker is due to restart. */
  private void stopGracefully(BrokerHost broker, long durationNanos) {
    broker.stopGracefully();
    scheduler.schedule(durationNanos, broker::crash);
    holds.holdBroker(broker, durationNanos);
  }

  private void reuseAddress(BrokerHost target, long durationNanos) {
    // A new client process binds itself to the first cluster that answers, unless it has the ID.
    if (!clientsBound) {
      clientsBound = true;
      for (ClientHost client : clients) {
        client.setClusterId(ClusterIds.formatId(cluster.findClusterId()));
        stopClient(client, 0);
      }
    }
    target.crash();
    ForeignCluster started =
        new ForeignCluster(
            scheduler, network, cluster, target, random.nextBoolean() ? 0 : target.getBrokerId());
    foreignCluster = started;
    scheduler.schedule(
        durationNanos,
        () -> {
          started.stopProcesses();
          foreignCluster = null;
        });
    holds.holdBroker(target, durationNanos);
  }

  /** Streams that are created meanwhile keep an address at which no broker will listen again. */
  private void changeAddress(BrokerHost broker, long durationNanos) {
    broker.assignNewAddress();
    stopBrokers(List.of(broker), random.nextBoolean(), random.nextLong(durationNanos / 4 + 1));
    scheduler.schedule(
        durationNanos,
        () -> {
          broker.assignInitialAddress();
          stopBrokers(List.of(broker), random.nextBoolean(), 0);
        });
  }

  /** Kills or reboots the broker up to six times, often before its start-up has finished. */
  private void restartRepeatedly(BrokerHost broker, long durationNanos) {
    long offsetNanos = 0;
    for (int count = random.nextInt(2, 7); count > 0 && offsetNanos <= durationNanos; count--) {
      long downNanos = Math.min(durationNanos - offsetNanos, Draws.drawNanos(random, 1, 1_000));
      scheduler.schedule(
          offsetNanos, () -> stopBrokers(List.of(broker), random.nextBoolean(), downNanos));
      offsetNanos += downNanos + Draws.drawNanos(random, 1, 3_000);
    }
  }

  private Scope restartInTurn(long durationNanos) {
    List<BrokerHost> brokers = List.copyOf(cluster.getBrokers());
    long turnNanos = durationNanos / brokers.size();
    for (int index = 0; index < brokers.size(); index++) {
      BrokerHost broker = brokers.get(index);
      long downNanos = (long) (turnNanos * random.nextDouble(0.3, 1));
      scheduler.schedule(index * turnNanos, () -> stopGracefully(broker, downNanos));
    }
    return new Scope(brokers.stream().map(BrokerHost::getHost).toList(), List.of());
  }

  private static Scope impairHost(String host, Runnable fault) {
    fault.run();
    return new Scope(host);
  }

  private Scope stepClock(BrokerHost target, long durationNanos) {
    long stepNanos =
        Draws.drawNanos(random, 10, MAX_CLOCK_STEP_MILLIS) * (random.nextBoolean() ? 1 : -1);
    history.addClockStep(stepNanos, scheduler.getNowNanos() + durationNanos);
    target.stepClock(stepNanos);
    scheduler.schedule(durationNanos, () -> target.stepClock(-stepNanos));
    // A wrong wall clock excuses no delay.
    return new Scope(List.of(), List.of());
  }
}
