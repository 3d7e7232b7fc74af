package io.rangelog.simulated;

import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A network with TCP semantics: a connection delivers a prefix of its frames, in order. A partition
 * holds frames and delivers them late when it heals, unless the connection was reset meanwhile.
 */
public final class SimulatedNetwork {
  private static final int WRITE_SPLIT_ODDS = 16;

  record Listener(SimulatedLoop loop, Function<Hello, Network.Admission> acceptor) {}

  private final Scheduler scheduler;
  private final Map<String, Long> dialCountsByAddress = new HashMap<>();
  private final NetworkConfig config;
  private final RandomGenerator random;
  private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
  private final Map<String, Listener> listeners = new LinkedHashMap<>();
  private final Set<SimulatedSocket> sockets = new LinkedHashSet<>();
  private final Set<Pipe> stalledPipes = new LinkedHashSet<>();
  private final List<FrameObserver> observers = new ArrayList<>();
  private @Nullable FrameInterceptor interceptor;
  private long nextConnectionId = 1;
  private int bandwidthVersion;

  public SimulatedNetwork(Scheduler scheduler) {
    this(scheduler, NetworkConfig.createDefault());
  }

  public SimulatedNetwork(Scheduler scheduler, NetworkConfig config) {
    this.scheduler = scheduler;
    this.config = config;
    this.random = scheduler.splitRandom();
  }

  /** Powers on the host of {@code process}, and returns that process's view of the network. */
  public Network attach(SimulatedProcess process) {
    getHost(process.getHost()).setPowered(true);
    releaseHeldFrames();
    process.addTerminationListener(powerLost -> detach(process, powerLost));
    return new ProcessNetwork(process);
  }

  /** Limits the sum of what {@code host} sends on the connections that open after this call. */
  public void setBandwidth(String host, long bytesPerSecond) {
    getHost(host).setUplink(new Uplink(scheduler, bytesPerSecond));
  }

  /** Like {@link #setBandwidth}, for what {@code host} receives from hosts without a limit. */
  public void setIncomingBandwidth(String host, long bytesPerSecond) {
    getHost(host).setDownlink(new Uplink(scheduler, bytesPerSecond));
  }

  /** Limits what one host sends to another, in place of their own limits, on all connections. */
  public void setPathBandwidth(String sourceHost, String destinationHost, long bytesPerSecond) {
    getHost(sourceHost)
        .getPathsByDestination()
        .put(destinationHost, new Uplink(scheduler, bytesPerSecond));
    applyBandwidthsToOpenConnections();
  }

  public void removePathBandwidth(String sourceHost, String destinationHost) {
    getHost(sourceHost).getPathsByDestination().remove(destinationHost);
    applyBandwidthsToOpenConnections();
  }

  /** Makes each open connection use the present limits, once it has transmitted its backlog. */
  public void applyBandwidthsToOpenConnections() {
    bandwidthVersion++;
  }

  int getBandwidthVersion() {
    return bandwidthVersion;
  }

  /** Delays each later packet from or to {@code host} by a further {@code latencyNanos}. */
  public void setExtraLatency(String host, long latencyNanos) {
    getHost(host).setExtraLatencyNanos(latencyNanos);
  }

  /** Returns the count of connection attempts to {@code address}, also of the failed ones. */
  public long getDialCount(String address) {
    return dialCountsByAddress.getOrDefault(address, 0L);
  }

  public void addObserver(FrameObserver observer) {
    observers.add(observer);
  }

  /** Replaces the interceptor, or removes it if null. Held frames are offered to the new one. */
  public void setInterceptor(@Nullable FrameInterceptor interceptor) {
    this.interceptor = interceptor;
    releaseHeldFrames();
  }

  /** Retries every held frame. It is held again if its partition or interceptor still applies. */
  public void releaseHeldFrames() {
    for (Pipe pipe : stalledPipes) {
      pipe.scheduleArrival(random.nextLong(config.maxSpikeNanos() + 1));
    }
    stalledPipes.clear();
  }

  /** Holds the traffic from {@code sourceHost} to {@code destinationHost}, one way. */
  public void blockLink(String sourceHost, String destinationHost) {
    getHost(sourceHost).getBlockedDestinations().add(destinationHost);
  }

  public void unblockLink(String sourceHost, String destinationHost) {
    getHost(sourceHost).getBlockedDestinations().remove(destinationHost);
    releaseHeldFrames();
  }

  /** Blocks both directions between the two groups. Hosts in neither group reach both. */
  public void partition(Collection<String> firstHosts, Collection<String> secondHosts) {
    for (String first : firstHosts) {
      for (String second : secondHosts) {
        blockLink(first, second);
        blockLink(second, first);
      }
    }
  }

  /** Unblocks all links. */
  public void heal() {
    hosts.values().forEach(host -> host.getBlockedDestinations().clear());
    releaseHeldFrames();
  }

  /** Returns the connections with at least one open end, in a deterministic order. */
  public List<ConnectionInfo> listConnections() {
    return sockets.stream().map(SimulatedSocket::getInfo).distinct().toList();
  }

  /** Resets each open connection that matches {@code filter}, and drops its frames in transit. */
  public void resetConnections(Predicate<ConnectionInfo> filter) {
    Set<Long> visitedIds = new LinkedHashSet<>();
    for (SimulatedSocket socket : List.copyOf(sockets)) {
      if (visitedIds.add(socket.getInfo().id()) && filter.test(socket.getInfo())) {
        socket.reset();
      }
    }
  }

  private void detach(SimulatedProcess process, boolean powerLost) {
    listeners.values().removeIf(listener -> listener.loop().getProcess().equals(process));
    for (SimulatedSocket socket : List.copyOf(sockets)) {
      if (socket.belongsTo(process)) {
        socket.abandon(powerLost);
      }
    }
    if (powerLost) {
      getHost(process.getHost()).setPowered(false);
    }
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  NetworkConfig getConfig() {
    return config;
  }

  RandomGenerator getRandom() {
    return random;
  }

  SimulatedHost getHost(String name) {
    return hosts.computeIfAbsent(name, SimulatedHost::new);
  }

  @Nullable Listener findListener(String address) {
    return listeners.get(address);
  }

  void addSocket(SimulatedSocket socket) {
    sockets.add(socket);
  }

  void removeSocket(SimulatedSocket socket) {
    sockets.remove(socket);
  }

  void addStalledPipe(Pipe pipe) {
    stalledPipes.add(pipe);
  }

  void notifyObservers(Consumer<FrameObserver> notification) {
    for (int i = 0; i < observers.size(); i++) {
      notification.accept(observers.get(i));
    }
  }

  FrameInterceptor.Action interceptFrame(Frame frame) {
    return interceptor == null
        ? FrameInterceptor.Action.DELIVER
        : interceptor.interceptFrame(frame);
  }

  long drawLatencyNanos() {
    long latencyNanos = random.nextLong(config.minLatencyNanos(), config.maxLatencyNanos() + 1);
    boolean spike =
        config.spikeProbability() > 0 && random.nextDouble() < config.spikeProbability();
    return spike ? latencyNanos + random.nextLong(config.maxSpikeNanos() + 1) : latencyNanos;
  }

  /** Returns whether a write is split at a frame boundary, as TCP segmentation can do. */
  boolean drawWriteSplit() {
    return random.nextInt(WRITE_SPLIT_ODDS) == 0;
  }

  private static String parseHost(String address) {
    int separatorIndex = address.lastIndexOf(':');
    if (separatorIndex < 0) {
      throw new IllegalArgumentException("address \"" + address + "\" is not HOST:PORT");
    }
    return address.substring(0, separatorIndex);
  }

  private final class ProcessNetwork implements Network {
    private final SimulatedProcess process;

    ProcessNetwork(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public Connection connect(
        EventLoop loop, String address, Hello hello, ConnectionHandler handler) {
      SimulatedLoop simulatedLoop = (SimulatedLoop) loop;
      simulatedLoop.checkAccess();
      dialCountsByAddress.merge(address, 1L, Long::sum);
      ConnectionInfo info =
          new ConnectionInfo(
              nextConnectionId++,
              process.getHost(),
              parseHost(address),
              WireVersion.addOffer(hello, getMaxWireVersion()));
      return SimulatedSocket.connect(SimulatedNetwork.this, info, address, simulatedLoop, handler);
    }

    @Override
    public int getMaxWireVersion() {
      return process.getMaxWireVersion();
    }

    @Override
    public void listen(String address, Function<Hello, Admission> acceptor) {
      if (!parseHost(address).equals(process.getHost()) || listeners.containsKey(address)) {
        throw new UncheckedIOException(
            new BindException("host " + process.getHost() + " cannot bind address " + address));
      }
      if (process.isAlive()) {
        listeners.put(address, new Listener(process.createLoop("acceptor"), acceptor));
      }
    }
  }
}
