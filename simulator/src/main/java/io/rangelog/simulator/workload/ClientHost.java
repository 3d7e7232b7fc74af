package io.rangelog.simulator.workload;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.RangelogClient;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;

/** A machine that runs one client process at a time, with a fixed set of applications. */
public final class ClientHost {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final String host;
  private final ClientConfig.Builder config;
  private final List<Application> applications = new ArrayList<>();
  private SimulatedProcess process;
  private ClientSession session;

  public ClientHost(
      Scheduler scheduler, SimulatedNetwork network, String host, ClientConfig.Builder config) {
    this.scheduler = scheduler;
    this.network = network;
    this.host = host;
    this.config = config;
    this.process = scheduler.createProcess(host);
    this.session = createSession(network, process, config.build());
  }

  public String getHost() {
    return host;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public ClientSession getSession() {
    return session;
  }

  /** Binds the later processes to one cluster. */
  public void setClusterId(String clusterId) {
    config.setClusterId(clusterId);
  }

  /** Makes this and all later processes act as the release with that highest wire version. */
  public void setMaxWireVersion(int version) {
    process.setMaxWireVersion(version);
  }

  /** Gives the later processes another token. */
  void setSecurity(ClientSecurity security) {
    config.setSecurity(security);
  }

  /** Starts a new process and all applications. The previous process must have ended. */
  public void restart() {
    int wireVersion = process.getMaxWireVersion();
    process = scheduler.createProcess(host);
    process.setMaxWireVersion(wireVersion);
    session = createSession(network, process, config.build());
    applications.forEach(this::startApplication);
  }

  public void addApplication(Application application) {
    applications.add(application);
    startApplication(application);
  }

  private void startApplication(Application application) {
    ClientSession currentSession = session;
    currentSession.loop().execute(() -> application.start(currentSession));
  }

  private static ClientSession createSession(
      SimulatedNetwork network, SimulatedProcess process, ClientConfig config) {
    process.setMaxPassDelayNanos(20_000);
    EventLoop loop = process.createLoop("io");
    Network attached = network.attach(process);
    // TLS lengthens a client's handshake timeout, so only a client with a token claims it.
    Network clientNetwork = config.security().tls() ? new TrustedNetwork(attached) : attached;
    return new ClientSession(
        process.getScheduler(), loop, RangelogClient.create(config, loop, clientNetwork));
  }
}
